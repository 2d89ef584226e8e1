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
  Form form = Form::first;
  Position position = 0;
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
  const EntryHead& head = event->view.head;
  return WindowEnd{event->view.sequence_of(acting.gateway.member().value_or(0)), head.time,
                   head.amount >= 4 ? Form::second : Form::first, reading->entry};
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

// The form of the window in which an event is. It reads back only as far as it is asked.
class Forms {
 public:
  Forms(Session& session, WindowNumber window, const WindowEnd& begin, const WindowEnd& end)
      : session_(session), earliest_(window), ends_{end, begin} {}

  Form own() const { return ends_.front().form; }

  Outcome<Form> at(SequenceNumber sequence) {
    while (ends_.back().sequence >= sequence && ends_.back().form == Form::second) {
      --earliest_;
      const auto end = earliest_ > 1 ? end_of(session_, earliest_ - 1) : WindowEnd();
      if (!end) return tl::unexpected(end.error());
      ends_.push_back(*end);
    }
    return ends_.back().sequence >= sequence ? Form::first : own();
  }

 private:
  Session& session_;
  WindowNumber earliest_;        // whose beginning is known
  std::vector<WindowEnd> ends_;  // newest first
};

// What the member's listing was in one window. It reads the feed only if a listing has changed since.
class PastListing {
 public:
  PastListing(Session& session, const WindowEnd& begin, const WindowEnd& end)
      : session_(session), begin_(begin), end_(end) {}

  Outcome<std::optional<AccountId>> first_inbox() {
    if (is_unchanged()) return session_.own().listing.inbox;
    std::optional<AccountId> inbox;
    const auto take = [&](SequenceNumber /*sequence*/, const Entry& entry) {
      if (const auto* listed = std::get_if<tail::Listed>(&entry.tail)) inbox = listed->listing.inbox;
      if (session_.is_incoming(entry)) inbox = entry.credit;
      return inbox.has_value();
    };
    return read_back(begin_.sequence, take).map([&] { return inbox; });
  }

  // Whether another key was listed throughout the window. The ledger takes the former one with no end.
  Outcome<bool> had_replaced(const PublicKey& key) {
    const auto& own = session_.own();
    const bool was_listed_at_end = own.changed_at < end_.position || own.former_key == key;
    if (key == own.listing.envelope_key && was_listed_at_end) return false;
    if (is_unchanged()) return true;
    const auto take = [&](SequenceNumber sequence, const Entry& entry) {
      if (const auto* listed = std::get_if<tail::Listed>(&entry.tail))
        last_key_ = {sequence, listed->listing.envelope_key};
      return last_key_.has_value();
    };
    if (!last_key_) {
      if (auto read = read_back(end_.sequence, take); !read) return tl::unexpected(read.error());
    }
    const auto& [since, listed] = last_key_.emplace(last_key_.value_or(std::pair(end_.sequence, key)));
    return since <= begin_.sequence && listed != key;
  }

 private:
  bool is_unchanged() const { return session_.own().changed_at < begin_.position; }

  // Page by page, each from its oldest event on, until `take` has found something in one.
  Outcome<> read_back(SequenceNumber last, const std::function<bool(SequenceNumber, const Entry&)>& take) {
    for (bool is_found = false; last > 0 && !is_found;) {
      const SequenceNumber after = last - std::min<u64>(last, PageQuery::max_entries);
      auto read = session_.read_feed(after, last, [&](SequenceNumber sequence, const PageEntry& event) {
        const auto entry = decode_view(event.view);
        if (entry && entry->verdict == Verdict::ok) is_found = take(sequence, *entry);
      });
      if (!read) return read;
      last = after;
    }
    return {};
  }

  Session& session_;
  WindowEnd begin_;
  WindowEnd end_;
  std::optional<std::pair<SequenceNumber, PublicKey>> last_key_;
};

class Export {
 public:
  Export(Session& session, Forms forms, const PastListing& listing)
      : session_(session), forms_(std::move(forms)), listing_(listing) {}

  void take(SequenceNumber sequence, const PageEntry& event) {
    auto entry = decode_view(event.view);
    if (!entry) {
      outcome_ = refuse("only a later release can read journal position {}", event.position);
      return;
    }
    if (entry->verdict != Verdict::ok) return;
    if (const auto* listed = std::get_if<tail::Listed>(&entry->tail))
      inboxes_[event.position] = listed->listing.inbox;
    if (session_.is_incoming(*entry)) {
      if (inboxes_.empty()) inboxes_[0] = entry->credit;
      const auto routed =
          check_key(*entry).and_then([&] { return open(event.position, *entry, sequence, forms_.own()); });
      add(event.position, entry->amount, routed.and_then(entry_for));
    } else if (entry->type() == EntryType::return_payment && entry->second_member == session_.own().member) {
      returns_.push_back({sequence, {event.position, std::move(*entry)}});
    } else {
      take_other(event.position, *entry);
    }
  }

  Outcome<> find_originals() {
    for (std::span rest(returns_); !rest.empty() && outcome_;) {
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
      if (!session_.wait([&] { return originals->size() == some.size(); }))
        return session_.unread(ReadError::unavailable);
      for (const auto& [sequence, line] : some) {
        if (auto took = take_return(sequence, line, originals->at(sequence)); !took) return took;
      }
    }
    return outcome_;
  }

  Outcome<Incoming> finish(Record header) && {
    Writer writer(header);
    while (!batches_.empty()) {
      auto batch = batches_.extract(batches_.begin());
      std::ranges::sort(batch.mapped(), {}, &Row::order);
      for (const Row& row : batch.mapped()) writer.add(batch.key().first, row.records);
      writer.end_batch();
    }
    auto text = std::move(writer).finish();
    if (!text || records_ > max_records)
      return refuse("the window has over {} NACHA records: read the feed", max_records);
    if (const auto read = File::read(bytes_of(*text)); !read)
      return refuse("the window's file would be wrong, so read the feed: {}", read.error().message);
    incoming_.file = std::move(*text);
    for (const auto& [account, other] : others_) {
      if (inboxes_.empty() || other.first < inboxes_.begin()->first) {
        const auto first = listing_.first_inbox();
        if (!first) return tl::unexpected(first.error());
        inboxes_[0] = *first;
      }
      if (std::prev(inboxes_.upper_bound(other.first))->second == account)
        leave_out(other.first, other.second, "it is no payment by routing number");
    }
    std::ranges::sort(incoming_.left_out, {}, &LeftOut::position);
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

  // Money from another member that names no customer. The member has itself answered an offer.
  void take_other(Position position, const Entry& entry) {
    if (forms_.own() == Form::first) return;
    const auto* capture = std::get_if<tail::Capture>(&entry.tail);
    if (!entry.moves_money() || !entry.second_member || (capture != nullptr && capture->accepted_into))
      return;
    if ((entry.first_is_payee ? entry.second_member : entry.first_member) != session_.own().member)
      others_.emplace_back(entry.credit, std::pair(position, entry.amount));
  }

  void add(Position position, Amount amount, Expected<NewEntry> entry, bool is_apart = false) {
    if (entry && incoming_.sum + amount >= file_control::totals.credits.limit())
      entry = failure("the file's total would have over {} digits", file_control::totals.credits.width);
    if (!entry) return leave_out(position, amount, entry.error().message);
    records_ += entry->records.size() / record_size;
    if (records_ > max_records) return;
    ++incoming_.count;
    incoming_.sum += amount;
    batches_[{std::move(entry->batch), is_apart}].push_back(
        {{entry->order, incoming_.count}, std::move(entry->records)});
  }

  // Or any member could fail every export of one that has lost a key. The first form keeps what opens.
  Expected<> check_key(const Entry& entry) {
    const auto payment = payment_of(entry);
    KEELHOLD_ASSERT(payment);
    const PublicKey key = payee_key_of(payment->envelope);
    if (!outcome_ || (forms_.own() == Form::first && session_.acting().payments.has_key(key))) return {};
    const auto is_replaced = listing_.had_replaced(key);
    if (!is_replaced) outcome_ = tl::unexpected(is_replaced.error());
    if (!is_replaced.value_or(true)) return {};
    return failure("its envelope is for a key that was replaced before this window");
  }

  // An envelope that its payer has spoilt never opens. One whose key is missing may, so that fails the
  // export.
  Expected<RoutedPayment> open(Position position, const Entry& entry, SequenceNumber sequence, Form form) {
    const ListingReading* payer = session_.of_member(entry.first_member.value_or(0));
    auto payment = payment_of(entry);
    KEELHOLD_ASSERT(payer != nullptr && payment);
    Payments& payments = session_.acting().payments;
    auto parties = payments.open(payer->member, *payment);
    if (parties)
      return RoutedPayment{
          std::move(*payment), std::move(*parties), payer->listing, entry.time, sequence, form};
    const Envelope& envelope = payment->envelope;
    if (!payments.has_key(payer == &session_.own() ? payer_key_of(envelope) : payee_key_of(envelope))) {
      outcome_ = refuse(
          "this gateway lacks the envelope key of the payment at journal position {}. Add that key, or post "
          "the "
          "window from the feed",
          position);
    }
    return failure("its envelope does not open");
  }

  Outcome<> take_return(SequenceNumber sequence, const StatementLine& line,
                        const ReadReply<PageEntry>& found) {
    const Entry& back = line.entry;
    if (!found && found.error() != ReadError::not_found) return session_.unread(found.error());
    const auto original = found ? decode_view(found->view) : failure("it is not this member's");
    if (!original || original->route() == nullptr || !is_true_return(back, *original)) {
      take_other(line.position, back);
      return {};
    }
    if (back.amount != original->amount) {
      leave_out(line.position, back.amount, "it returns only a part of its payment");
      return {};
    }
    const SequenceNumber paid = found->view.sequence_of(session_.own().member);
    return forms_.at(paid).map([&](Form form) {
      const auto as_return = [&](const RoutedPayment& routed) {
        return return_for(routed, std::get<tail::Return>(back.tail).details.code, sequence, back.time,
                          forms_.own());
      };
      add(line.position, back.amount, open(found->position, *original, paid, form).and_then(as_return),
          forms_.own() == Form::second);
    });
  }

  Session& session_;
  Forms forms_;
  PastListing listing_;
  Outcome<> outcome_;
  Incoming incoming_;
  std::size_t records_ = 0;
  std::map<std::pair<std::string, bool>, std::vector<Row>> batches_;  // by header, and returns apart
  std::vector<std::pair<SequenceNumber, StatementLine>> returns_;
  std::map<Position, std::optional<AccountId>> inboxes_;  // by when each became the inbox
  std::vector<std::pair<AccountId, std::pair<Position, Amount>>> others_;
};

}  // namespace

Outcome<Incoming> read_incoming(Session& session, WindowNumber window) {
  const auto end = end_of(session, window);
  if (!end) return tl::unexpected(end.error());
  if (end->sequence == 0) return refuse("this member has no window {}", window);
  const auto begin = window > 1 ? end_of(session, window - 1) : WindowEnd();
  if (!begin) return tl::unexpected(begin.error());
  Export gathered(session, Forms(session, window, *begin, *end), PastListing(session, *begin, *end));
  // Only now, so that they have every payer of the closed window.
  return session.read_listings()
      .and_then([&] {
        return session.read_feed(begin->sequence, end->sequence, std::bind_front(&Export::take, &gathered));
      })
      .and_then([&] { return gathered.find_originals(); })
      .and_then(
          [&] { return std::move(gathered).finish(header_for(session.own().listing, window, end->time)); });
}

}  // namespace keelhold::nacha
