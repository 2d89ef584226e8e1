#include "consensus/summary_table.hpp"

#include "base/rank.hpp"

namespace keelhold {

void SummaryTable::on_summary(const Lease& from, SharedSummary summary) {
  Author& author = seats_[from.terms.seat];
  if (summary->endorsement.lease != from || author.signs_badly == from.terms.key) return;
  if (!is_well_formed(context_.cluster, summary->summary)) return;
  const bool same_process = author.newest && author.newest->endorsement.lease == from;
  if (same_process && summary->summary.serial <= author.newest->summary.serial) return;
  author.newest = std::move(summary);
  author.heard_at = context_.now();
  ++version_;
}

bool SummaryTable::is_live(const SharedSummary& summary, Time now) const {
  return summary && !context_.verifier.has_ended(summary->endorsement.lease, now);
}

const Summary* SummaryTable::newest(Seat seat) const {
  const SharedSummary& newest = seats_[seat].newest;
  return is_live(newest, context_.now()) ? &newest->summary : nullptr;
}

bool SummaryTable::seat_lists(Seat seat, const Tip& tip) const {
  const Summary* summary = newest(seat);
  return summary != nullptr && lists(*summary, tip);
}

Summaries SummaryTable::all() const {
  const Time now = context_.now();
  Summaries summaries;
  summaries.reserve(seats_.size());
  for (const Author& author : seats_) {
    if (is_live(author.newest, now)) summaries.push_back(author.newest);
  }
  return summaries;
}

bool SummaryTable::is_any_ending(Duration margin) const {
  const Time now = context_.now();
  return std::ranges::any_of(seats_, [&](const Author& author) {
    const Time end = author.newest ? author.newest->endorsement.lease.terms.expires : Time{};
    return now < end && end < now + margin;
  });
}

SeatSet SummaryTable::vouchers(const Tip& tip, const Summaries& shown) const {
  SeatSet seats = vouchers_among(all(), tip);
  if (shown.size() > context_.cluster.seats()) return seats;
  for (const SharedSummary& one : shown) {
    if (seats.count() >= context_.cluster.weak_quorum()) break;
    if (!could_be_a_members(*one) || seats[one->endorsement.seat()]) continue;
    if (!vouches_for(one->summary, tip)) continue;
    // An honest leader has checked them all.
    if (!context_.verifier.is_genuine(one->endorsement, digest_of(one->summary))) break;
    if (!context_.verifier.has_ended(one->endorsement.lease, context_.now()))
      seats.set(one->endorsement.seat());
  }
  return seats;
}

Summaries SummaryTable::presentable(Summaries summaries) {
  std::erase_if(summaries, [&](const SharedSummary& summary) {
    const Endorsement& endorsement = summary->endorsement;
    if (is_signed(*summary)) return false;
    Author& author = seats_[endorsement.seat()];
    author.signs_badly = endorsement.lease.terms.key;
    if (author.newest && author.newest->endorsement.lease == endorsement.lease) author.newest.reset();
    return true;
  });
  return summaries;
}

bool SummaryTable::could_be_certificate(const Summaries& summaries) const {
  return summaries.size() >= context_.cluster.quorum() &&
         is_increasing(summaries, [](const auto& summary) { return summary->endorsement.seat(); }) &&
         std::ranges::all_of(summaries, [&](const SharedSummary& one) { return could_be_a_members(*one); });
}

bool SummaryTable::is_by_current_process(const SignedSummary& summary) const {
  const Seat seat = summary.endorsement.seat();
  return newest(seat) != nullptr && seats_[seat].newest->endorsement.lease == summary.endorsement.lease;
}

bool SummaryTable::could_be_a_members(const SignedSummary& one) const {
  return context_.terms.has_member(one.endorsement.lease) && one.summary.epoch == context_.terms.epoch &&
         is_well_formed(context_.cluster, one.summary);
}

// Whether a lease is too long is for its holder's links to judge: two honest clocks may differ on that.
bool SummaryTable::is_signed(const SignedSummary& summary) const {
  return context_.verifier.is_genuine(summary.endorsement, digest_of(summary.summary)) &&
         !context_.verifier.has_ended(summary.endorsement.lease, context_.now());
}

}  // namespace keelhold
