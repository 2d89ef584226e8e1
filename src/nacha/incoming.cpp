#include "nacha/incoming.hpp"

#include "client/text_forms.hpp"
#include "nacha/ascii.hpp"
#include "nacha/payments.hpp"
#include "nacha/writer.hpp"

namespace keelhold::nacha {
namespace {

// As for the feed's own checks of returns.
constexpr std::size_t max_searches = 32;
constexpr std::string_view modifiers = "ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789";

struct WindowEnd {
  SequenceNumber sequence = 0;  // of the member's event
  Time time;
};

// It is at the start of the feed if the window is not the member's.
Outcome<WindowEnd> end_of(Session& session, WindowNumber window) {
  const auto readings = session.read({ReadWindow{window}});
  if (!readings) return tl::unexpected(readings.error());
  const auto* reading = std::get_if<WindowReading>(&readings->reads.front());
  if (reading == nullptr) return WindowEnd();
  if (reading->state == WindowState::open)
    return refuse("window {} is still open: a NACHA file is made of a closed one", window);
  ActingGateway& acting = session.acting();
  const auto event = acting.await<PageEntry>(
      [&](auto done) { acting.gateway.entry_at(reading->entry, session.deadline(), std::move(done)); });
  if (!event) return session.unread(ReadError::unavailable);
  return WindowEnd{event->view.sequence_of(acting.gateway.member().value_or(0)), event->view.head.time};
}

std::string header_for(const Listing& own, WindowNumber window, Time closed) {
  std::string header = blank_record('1');
  const std::string routing = ' ' + format_routing(own.routing);
  std::string clock = format_time(closed).substr(std::string_view("2027-01-04T").size());
  std::erase(clock, ':');
  file_header::priority.put(header, "01");
  file_header::destination.put(header, routing);
  file_header::origin.put(header, routing);
  file_header::date.put(header, closed);
  file_header::time.put(header, clock);
  file_header::modifier.put(header, modifiers.substr((window - 1) % modifiers.size(), 1));
  file_header::format.put(header, "094101");
  file_header::destination_name.put(header, to_ascii(own.name));
  file_header::origin_name.put(header, "KEELHOLD");
  file_header::reference.put(header, window);
  return header;
}

class Export {
 public:
  explicit Export(Session& session) : session_(session) {}

  void take(SequenceNumber sequence, const PageEntry& event) {
    const EntryHead& head = event.view.head;
    if (head.format == entry_format_byte && head.type != static_cast<u8>(EntryType::return_payment)) return;
    auto entry = decode_view(event.view);
    if (!entry) return leave_out(event.position, head.amount, "only a later release can read it");
    if (session_.is_incoming(*entry)) {
      add(event.position, entry->amount, credit_for(*entry, sequence));
    } else if (entry->type() == EntryType::return_payment && entry->verdict == Verdict::ok &&
               entry->second_member == session_.own().member) {
      returns_.push_back({sequence, {event.position, std::move(*entry)}});
    }
  }

  // False if it was stopped.
  bool find_originals() {
    for (std::span rest(returns_); !rest.empty();) {
      const auto some = rest.first(std::min(rest.size(), max_searches));
      rest = rest.subspan(some.size());
      const auto originals = std::make_shared<std::map<SequenceNumber, ReadReply<PageEntry>>>();
      for (const auto& [sequence, line] : some) {
        session_.acting().gateway.entry_at(std::get<tail::Return>(line.entry.tail).details.original,
                                           session_.deadline(),
                                           [originals, at = sequence](ReadReply<PageEntry> found) {
                                             originals->emplace(at, std::move(found));
                                           });
      }
      // The searches end by their own deadlines, which are before this wait's.
      if (!session_.wait([&] { return originals->size() == some.size(); })) return false;
      for (const auto& [sequence, line] : some) take_return(sequence, line, originals->at(sequence));
    }
    return true;
  }

  Outcome<Incoming> finish(Record header) && {
    if (records_ > max_records)
      return refuse("the window has over {} NACHA records: read the feed", max_records);
    Writer writer(header);
    while (!batches_.empty()) {
      auto batch = batches_.extract(batches_.begin());
      std::ranges::sort(batch.mapped(), {}, &Row::order);
      for (const Row& row : batch.mapped()) writer.add(batch.key(), row.records);
    }
    incoming_.file = std::move(writer).finish();
    return std::move(incoming_);
  }

 private:
  struct Row {
    std::pair<Reference, u64> order;
    std::string records;
  };

  void leave_out(Position position, Amount amount, std::string why) {
    incoming_.left_out.push_back({position, amount, std::move(why)});
  }

  void add(Position position, Amount amount, Expected<NewEntry> entry) {
    if (entry && incoming_.sum + amount >= file_control::totals.credits.limit())
      entry = failure("the file's total would have over {} digits", file_control::totals.credits.width);
    if (!entry) return leave_out(position, amount, entry.error().message);
    records_ += entry->records.size() / record_size;
    if (records_ > max_records) return;
    ++incoming_.count;
    incoming_.sum += amount;
    batches_[std::move(entry->batch)].push_back({{entry->order, incoming_.count}, std::move(entry->records)});
  }

  Expected<NewEntry> credit_for(const Entry& entry, SequenceNumber sequence) {
    const ListingReading* payer = session_.of_member(entry.first_member.value_or(0));
    auto payment = payment_of(entry);
    KEELHOLD_ASSERT(payer != nullptr && payment);
    auto parties = session_.acting().payments.open(payer->member, *payment);
    if (!parties) return failure("its envelope does not open");
    return entry_for({std::move(*payment), std::move(*parties), payer->listing, entry.time, sequence});
  }

  // The return of anything but a payment by routing number concerns no customer of the file's.
  void take_return(SequenceNumber sequence, const StatementLine& line, const ReadReply<PageEntry>& found) {
    const Entry& back = line.entry;
    if (!found && found.error() != ReadError::not_found)
      return leave_out(line.position, back.amount, "its original could not be read in time");
    const auto original = found ? decode_view(found->view) : failure("it is not this member's");
    if (!original || original->route() == nullptr || !is_true_return(back, *original)) return;
    if (back.amount != original->amount)
      return leave_out(line.position, back.amount, "it returns only a part of its payment");
    const auto as_return = [&](const NewEntry& credit) {
      return return_of(credit.batch, credit.records, std::get<tail::Return>(back.tail).details.code,
                       sequence);
    };
    add(line.position, back.amount,
        credit_for(*original, found->view.sequence_of(session_.own().member)).map(as_return));
  }

  Session& session_;
  Incoming incoming_;
  std::size_t records_ = 0;
  std::map<std::string, std::vector<Row>> batches_;  // by header
  std::vector<std::pair<SequenceNumber, StatementLine>> returns_;
};

}  // namespace

Outcome<Incoming> read_incoming(Session& session, WindowNumber window) {
  const auto end = end_of(session, window);
  if (!end) return tl::unexpected(end.error());
  if (end->sequence == 0) return refuse("this member has no window {}", window);
  const auto begin = window > 1 ? end_of(session, window - 1) : WindowEnd();
  if (!begin) return tl::unexpected(begin.error());
  Export gathered(session);
  // Only now, so that they have every payer of the closed window.
  return session.read_listings()
      .and_then([&] {
        return session.read_feed(begin->sequence, end->sequence, std::bind_front(&Export::take, &gathered));
      })
      .and_then([&]() -> Outcome<Incoming> {
        if (!gathered.find_originals()) return session.unread(ReadError::unavailable);
        return std::move(gathered).finish(header_for(session.own().listing, window, end->time));
      });
}

}  // namespace keelhold::nacha
