#include "nacha/originals.hpp"

#include <set>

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
  AccountId credit = 0;
  Marks marks;
};

struct Wanted {
  std::vector<std::size_t> entries;
  std::vector<Candidate> candidates;
  std::vector<Candidate> renumbered;  // whose payers may have had the return's routing number then
};

class Search {
 public:
  Search(Session& session, const File& file, const Parts& parts)
      : session_(session), file_(file), parts_(parts), horizon_(session.now() - limits::return_period) {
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
        if (payers_.contains(event.view.head.amount) && event.view.head.time >= horizon_)
          take(sequence, event);
      });
      if (!read) return read;
      last = after;
    }
    return {};
  }

  Outcome<std::map<std::size_t, ReturnPayment>> choose() {
    std::map<std::size_t, ReturnPayment> returns;
    for (auto& [likeness, wanted] : wanted_) {
      // The rest is for good, and the ACH operator would pay back what never came through it.
      const auto unread = unreadable_.find({likeness.amount, likeness.trace, likeness.payer});
      if (unread != unreadable_.end()) {
        return refuse(
            "line {} may return the payment at journal position {}, whose envelope does not open here. Add "
            "its envelope key, or take the line out and return that payment by its position",
            file_.entries()[wanted.entries.front()].line, unread->second);
      }
      std::ranges::sort(wanted.candidates, std::greater(), &Candidate::position);
      std::set<Position> taken;
      for (const std::size_t index : wanted.entries) {
        const FileEntry& entry = file_.entries()[index];
        const std::vector<Candidate> marked = with_marks_of(index, wanted.candidates);
        // Nothing here can tell whose number it was, and a guess could pay the wrong member.
        const auto doubtful = marked.empty() ? wanted.renumbered : with_marks_of(index, wanted.renumbered);
        if (!doubtful.empty()) {
          return refuse(
              "line {} may return the payment at journal position {}, whose payer does not have its routing "
              "number now. Take the line out. If that is its payment, return it by its position",
              entry.line, doubtful.front().position);
        }
        if (wanted.candidates.empty()) continue;
        const Candidate& original = best_of(marked.empty() ? wanted.candidates : marked,
                                            batch_header::effective.date(entry.batch), taken);
        taken.insert(original.position);
        returns[index] = {original.credit, original.debit, likeness.amount, parts_.reference_of(index),
                          ReturnDetails{original.position, likeness.amount, original.time,
                                        code_of_reason(addenda::reason.in(entry.addenda()))}};
      }
    }
    return returns;
  }

 private:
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

  void take(SequenceNumber sequence, const PageEntry& event) {
    const auto entry = decode_view(event.view);
    if (!entry || entry->verdict != Verdict::ok) return;
    // This file's own returns do not count, so that every run of it chooses alike.
    if (const auto* back = std::get_if<tail::Return>(&entry->tail)) {
      if (entry->first_member == session_.own().member && !parts_.entry_of(entry->reference))
        returned_.insert(back->details.original);
    }
    const ListingReading* payer = session_.of_member(entry->first_member.value_or(0));
    const auto payment = payment_of(*entry);
    if (!session_.is_incoming(*entry) || payer == nullptr || !payment) return;
    const auto parties = session_.acting().payments.open(payer->member, *payment);
    for (const RoutingNumber routing : payers_.at(event.view.head.amount)) {
      Likeness likeness{entry->amount, trace_of(*payment, routing, sequence), routing};
      // The ledger keeps no former routing number, so before the last change any payer may have had this one.
      const bool is_renumbered = routing != payer->listing.routing;
      if (is_renumbered && event.position > payer->changed_at) continue;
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
          .push_back({event.position, entry->time, entry->debit, entry->credit,
                      marks_of(exported->batch, exported->records)});
    }
  }

  // One of the day that the return names, or else of the newest one's. If all of that day's have been
  // returned, the ledger declines this: a return that comes twice must not take last week's equal payment.
  const Candidate& best_of(const std::vector<Candidate>& newest_first, std::optional<Time> date,
                           const std::set<Position>& taken) const {
    auto first =
        std::ranges::find_if(newest_first, [&](const Candidate& one) { return day_of(one.time) == date; });
    if (first == newest_first.end()) first = newest_first.begin();
    const auto open = std::find_if(first, newest_first.end(), [&](const Candidate& one) {
      return day_of(one.time) == day_of(first->time) && !returned_.contains(one.position) &&
             !taken.contains(one.position);
    });
    return open != newest_first.end() ? *open : *first;
  }

  Session& session_;
  const File& file_;
  const Parts& parts_;
  Time horizon_;
  Time first_date_ = never;
  std::map<Amount, std::set<RoutingNumber>> payers_;  // as the returns name them
  std::map<Likeness, Wanted> wanted_;
  std::map<Likeness, Position> unreadable_;  // with no account
  std::set<Position> returned_;
};

}  // namespace

Outcome<std::map<std::size_t, ReturnPayment>> find_originals(Session& session, const File& file,
                                                             const Parts& parts, SequenceNumber events) {
  Search search(session, file, parts);
  return search.read_back(events).and_then([&] { return search.choose(); });
}

}  // namespace keelhold::nacha
