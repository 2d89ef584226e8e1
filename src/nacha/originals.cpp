#include "nacha/originals.hpp"

#include <set>

#include "client/text_forms.hpp"
#include "nacha/payments.hpp"

namespace keelhold::nacha {
namespace {

constexpr u64 max_events_per_step = 64'000;

Time day_of(Time time) {
  return std::chrono::floor<std::chrono::days>(time);
}

struct Likeness {
  Amount amount = 0;
  std::string trace;
  RoutingNumber payer = 0;
  std::string account;

  auto operator<=>(const Likeness&) const = default;
};

// What tells equal payments apart. A return should repeat it, but not every core system does.
struct Marks {
  std::string company;
  char account_kind = 0;

  bool operator==(const Marks&) const = default;
};

Marks marks_of(Record batch, Record entry) {
  return {std::string(batch_header::company.text(batch)), detail::code.in(entry).front()};
}

struct Candidate {
  Position position = 0;
  Time time;
  AccountId debit = 0;
  Marks marks;
};

struct Wanted {
  std::vector<std::size_t> entries;
  std::vector<Candidate> candidates;
  std::vector<Candidate> renumbered;  // whose payers may have had the return's routing number then
};

class Search {
 public:
  Search(Session& session, const File& file, const Parts& parts, const ReturnsToPay& given)
      : session_(session),
        file_(file),
        parts_(parts),
        given_(given),
        horizon_(session.now() - limits::return_period) {
    for (std::size_t index = 0; index < file.entries().size(); ++index) {
      const FileEntry& entry = file.entries()[index];
      if (entry.kind != EntryKind::returned) continue;
      payers_[entry.amount()].insert(entry.routing());
      const Likeness likeness{entry.amount(), std::string(addenda::original_trace.in(entry.addenda())),
                              entry.routing(), std::string(detail::account.text(entry.records))};
      wanted_[likeness].entries.push_back(index);
      first_date_ = std::min(first_date_, date_of(index).value_or(never));
    }
  }

  // From the end of the feed, since most returns come within two days.
  Outcome<> read_back(SequenceNumber last) {
    Time reached = never;
    for (u64 step = PageQuery::max_entries; last > 0 && !wanted_.empty() && reached >= needed_from();
         step = std::min(2 * step, max_events_per_step)) {
      const SequenceNumber after = last - std::min(last, step);
      auto read = session_.read_feed(after, last, [&](SequenceNumber sequence, const PageEntry& event) {
        reached = std::min(reached, event.view.head.time);
        if (event.view.head.type == static_cast<u8>(EntryType::return_payment)) return take_return(event);
        if (payers_.contains(event.view.head.amount) && event.view.head.time >= horizon_)
          take_payment(sequence, event);
      });
      if (!read) return read;
      last = after;
    }
    return {};
  }

  Outcome<std::map<std::size_t, ReturnPayment>> choose() {
    for (auto& [likeness, wanted] : wanted_) {
      std::ranges::sort(wanted.candidates, std::greater(), &Candidate::position);
      // A return that is decided takes its turn too, unless the feed has it. So every run chooses alike.
      std::erase_if(wanted.entries, [&](std::size_t index) { return recorded_.contains(index); });
      for (std::span entries(wanted.entries); !entries.empty(); entries = entries.subspan(1)) {
        const auto chosen = choose_for(entries, likeness, wanted);
        if (!chosen && given_.is_open(entries.front())) return tl::unexpected(chosen.error());
      }
    }
    return std::move(returns_);
  }

 private:
  // For the first of `entries`.
  Outcome<> choose_for(std::span<const std::size_t> entries, const Likeness& likeness, const Wanted& wanted) {
    const std::size_t index = entries.front();
    const FileEntry& entry = file_.entries()[index];
    if (auto known = check_doubts(index, likeness, wanted); !known || wanted.candidates.empty()) return known;
    const auto date = batch_header::effective.date(entry.batch);
    const std::vector<Candidate> fitting = best_fits(index, wanted.candidates);
    // A return that comes twice must not take last week's equal payment. The ledger declines it.
    const auto is_of_day = [&](const Candidate& one) {
      return day_of(one.time) == day_of(fitting.front().time);
    };
    std::vector<Candidate> open = fitting;
    std::erase_if(open, [&](const Candidate& one) { return returned_.contains(one.position); });
    const bool is_left = !open.empty() && is_of_day(open.front());
    const Candidate& original = is_left ? open.front() : fitting.front();
    returned_.insert(original.position);
    if (given_.is_open(index)) {
      returns_[index] = {given_.debit, original.debit, likeness.amount, parts_.reference_of(index),
                         ReturnDetails{original.position, likeness.amount, original.time,
                                       code_of_reason(addenda::reason.in(entry.addenda()))}};
    }
    const auto rival = std::ranges::find_if(open, [&](const Candidate& one) {
      return one.debit != original.debit || one.marks != original.marks;
    });
    if (rival == open.end() || !is_left) return {};
    // It is no guess if the file returns them all.
    const auto is_alike = [&](std::size_t other) {
      const FileEntry& one = file_.entries()[other];
      return marks_of(one.batch, one.records) == marks_of(entry.batch, entry.records) &&
             batch_header::effective.date(one.batch) == date;
    };
    if (std::ranges::all_of(open, is_of_day) && std::ranges::count_if(entries, is_alike) >= std::ssize(open))
      return {};
    return refuse(
        "line {} fits the payments at journal positions {} and {}, whose originators differ. Take the line "
        "out, "
        "and return its payment by its position",
        entry.line, original.position, rival->position);
  }

  // The rest is for good, and the ACH operator would pay back what never came through it.
  Outcome<> check_doubts(std::size_t index, const Likeness& likeness, const Wanted& wanted) const {
    const std::size_t line = file_.entries()[index].line;
    const auto unread = unreadable_.find({likeness.amount, likeness.trace, likeness.payer});
    if (unread != unreadable_.end()) {
      return refuse(
          "line {} may return the payment at journal position {}, whose envelope does not open here. Add "
          "its envelope key, or take the line out and return that payment by its position",
          line, unread->second);
    }
    // Nothing here can tell whose number it was, and a guess could pay the wrong member.
    const auto doubtful = with_marks_of(index, wanted.candidates).empty()
                              ? wanted.renumbered
                              : with_marks_of(index, wanted.renumbered);
    if (!doubtful.empty()) {
      return refuse(
          "line {} may return the payment at journal position {}, whose payer does not have its routing "
          "number now. Take the line out. If that is its payment, return it by its position",
          line, doubtful.front().position);
    }
    if (!may_be_lost(index, likeness, wanted)) return {};
    return refuse(
        "line {} returns a payment that the recovery of {} may have lost. Pay this file once its payer has "
        "repeated it. If it came through ACH, take the line out, for your ACH operator",
        line, format_time(given_.lost_until));
  }

  // An equal payment of last week is no proof that this week's has survived.
  bool may_be_lost(std::size_t index, const Likeness& likeness, const Wanted& wanted) const {
    if (given_.lost_until < horizon_ || session_.of_routing(likeness.payer) == nullptr) return false;
    if (wanted.candidates.empty()) return true;
    const auto date = date_of(index);
    return date && *date <= given_.lost_until &&
           day_of(best_fits(index, wanted.candidates).front().time) < *date;
  }

  // Those with its company, then with its kind of account, and then of its day, wherever there are any.
  std::vector<Candidate> best_fits(std::size_t index, std::vector<Candidate> candidates) const {
    const FileEntry& entry = file_.entries()[index];
    const Marks marks = marks_of(entry.batch, entry.records);
    const auto date = batch_header::effective.date(entry.batch);
    const auto prefer = [&](auto fits) {
      if (std::ranges::any_of(candidates, fits)) std::erase_if(candidates, std::not_fn(fits));
    };
    prefer([&](const Candidate& one) { return one.marks.company == marks.company; });
    prefer([&](const Candidate& one) { return one.marks.account_kind == marks.account_kind; });
    prefer([&](const Candidate& one) { return day_of(one.time) == date; });
    return candidates;
  }

  // Its batch's, if a payment of that day may still be returned.
  std::optional<Time> date_of(std::size_t index) const {
    const auto dated = batch_header::effective.date(file_.entries()[index].batch);
    return dated && *dated >= day_of(horizon_) ? dated : std::nullopt;
  }

  std::vector<Candidate> with_marks_of(std::size_t index, std::vector<Candidate> candidates) const {
    const FileEntry& entry = file_.entries()[index];
    const Marks marks = marks_of(entry.batch, entry.records);
    std::erase_if(candidates, [&](const Candidate& one) { return one.marks != marks; });
    return candidates;
  }

  Time needed_from() const {
    Time from = first_date_;
    for (const auto& [likeness, wanted] : wanted_) {
      const bool is_member = session_.of_routing(likeness.payer) != nullptr;
      for (const std::size_t index : wanted.entries) {
        // Most returns to other banks have no original here, and must not each cost the whole period.
        if (!is_member && date_of(index)) continue;
        const std::vector<Candidate> marked = with_marks_of(index, wanted.candidates);
        if (marked.empty()) return horizon_;
        from = std::min(from, day_of(std::ranges::max(marked, {}, &Candidate::time).time));
      }
    }
    return std::max(from, horizon_);
  }

  // Of any amount: what is partly returned cannot be returned whole.
  void take_return(const PageEntry& event) {
    const auto entry = decode_view(event.view);
    if (!entry || entry->verdict != Verdict::ok || entry->first_member != session_.own().member) return;
    returned_.insert(std::get<tail::Return>(entry->tail).details.original);
    if (const auto index = parts_.entry_of(entry->reference); index && !given_.is_open(*index))
      recorded_.insert(*index);
  }

  void take_payment(SequenceNumber sequence, const PageEntry& event) {
    const auto entry = decode_view(event.view);
    if (!entry || !session_.is_incoming(*entry)) return;
    const ListingReading* payer = session_.of_member(entry->first_member.value_or(0));
    const auto payment = payment_of(*entry);
    if (payer == nullptr || !payment) return;
    const auto parties = session_.acting().payments.open(payer->member, *payment);
    for (const RoutingNumber routing : payers_.at(event.view.head.amount)) {
      // The ledger keeps no former routing number, so before the last change any payer may have had this one.
      const bool is_renumbered = routing != payer->listing.routing;
      if (is_renumbered && event.position > payer->changed_at) continue;
      // A release that knows only the first form may have exported it.
      for (const std::string& trace : std::set{trace_of(*payment, routing, sequence, Form::first),
                                               trace_of(*payment, routing, sequence, Form::second)}) {
        Likeness likeness{entry->amount, trace, routing};
        if (!parties) {
          unreadable_.emplace(std::move(likeness), event.position);
          continue;
        }
        likeness.account = parties->creditor.account;
        const auto found = wanted_.find(likeness);
        if (found == wanted_.end()) continue;
        const auto exported = entry_for({*payment, *parties, payer->listing, entry->time, sequence});
        if (!exported) continue;
        (is_renumbered ? found->second.renumbered : found->second.candidates)
            .push_back(
                {event.position, entry->time, entry->debit, marks_of(exported->batch, exported->records)});
      }
    }
  }

  Session& session_;
  const File& file_;
  const Parts& parts_;
  const ReturnsToPay& given_;
  Time horizon_;
  Time first_date_ = never;
  std::map<Amount, std::set<RoutingNumber>> payers_;  // as the returns name them
  std::map<Likeness, Wanted> wanted_;
  std::map<Likeness, Position> unreadable_;  // with no account
  std::set<Position> returned_;
  std::set<std::size_t> recorded_;  // this file's returns that the feed has
  std::map<std::size_t, ReturnPayment> returns_;
};

}  // namespace

Outcome<std::map<std::size_t, ReturnPayment>> find_originals(Session& session, const File& file,
                                                             const Parts& parts,
                                                             const ReturnsToPay& returns) {
  Search search(session, file, parts, returns);
  return search.read_back(returns.events).and_then([&] { return search.choose(); });
}

}  // namespace keelhold::nacha
