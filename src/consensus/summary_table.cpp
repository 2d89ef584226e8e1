#include "consensus/summary_table.hpp"

#include "base/rank.hpp"

namespace keelhold {

void SummaryTable::on_summary(const Lease& from, SharedSummary summary) {
  Author& author = seats_[from.terms.seat];
  if (summary->endorsement.lease != from || author.signs_badly == from.terms.key) return;
  if (!is_well_formed(context_.cluster, summary->summary)) return;
  author.heard.push_front(digest_of(summary->summary));
  if (author.heard.size() > digests_kept) author.heard.pop_back();
  const bool same_process = author.newest && author.newest->endorsement.lease == from;
  if (same_process && summary->summary.serial <= author.newest->summary.serial) return;
  author.newest = std::move(summary);
  author.heard_at = context_.now();
  ++version_;
}

const Summary* SummaryTable::newest(Seat seat) const {
  const SharedSummary& newest = seats_[seat].newest;
  return newest && context_.now() < newest->endorsement.lease.terms.expires ? &newest->summary : nullptr;
}

Summaries SummaryTable::all() const {
  Summaries summaries;
  for (Seat seat = 0; seat < context_.cluster.seats(); ++seat) {
    if (newest(seat) != nullptr) summaries.push_back(seats_[seat].newest);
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

Summaries SummaryTable::lasting(Summaries summaries, Duration margin) const {
  const Time now = context_.now();
  const auto is_ending = [&](const SharedSummary& summary) {
    return summary->endorsement.lease.terms.expires < now + margin;
  };
  if (std::ranges::none_of(summaries, is_ending)) return summaries;
  std::vector<Time> ends;  // of the lease that each seat can be counted on for
  for (const Author& author : seats_) {
    const bool has_gone = std::max(author.heard_at, began_) + silence < now;
    // A seat that talks, and gives nothing that can be passed on, is no more use than a silent one.
    const bool is_useless = !author.newest && author.heard_at != Time{};
    const Time end = author.newest ? author.newest->endorsement.lease.terms.expires : never;
    ends.push_back(has_gone || is_useless || author.signs_badly ? Time{} : end);
  }
  const Time needed = nth_highest(std::move(ends), context_.cluster.quorum());
  std::erase_if(summaries, [&](const SharedSummary& summary) {
    return is_ending(summary) && summary->endorsement.lease.terms.expires < needed;
  });
  return summaries;
}

Summaries SummaryTable::presentable(Summaries summaries) {
  std::erase_if(summaries, [&](const SharedSummary& summary) {
    const Endorsement& endorsement = summary->endorsement;
    if (is_signed(*summary)) return false;
    Author& author = seats_[endorsement.seat()];
    // An honest lease may run out. Any other flaw shows that the member is faulty, or superseded, for good.
    if (context_.now() < endorsement.lease.terms.expires) author.signs_badly = endorsement.lease.terms.key;
    if (author.newest && author.newest->endorsement.lease == endorsement.lease) author.newest.reset();
    return true;
  });
  return summaries;
}

bool SummaryTable::could_be_certificate(const Summaries& summaries) const {
  return summaries.size() >= context_.cluster.quorum() &&
         is_increasing(summaries, [](const auto& summary) { return summary->endorsement.seat(); }) &&
         std::ranges::all_of(summaries, [&](const SharedSummary& one) {
           return context_.terms.has_member(one->endorsement.lease) &&
                  one->summary.epoch == context_.terms.epoch &&
                  is_well_formed(context_.cluster, one->summary);
         });
}

bool SummaryTable::is_certificate(const Summaries& summaries) const {
  if (!could_be_certificate(summaries)) return false;
  for (const SharedSummary& summary : summaries) {
    const Endorsement& endorsement = summary->endorsement;
    const Digest digest = digest_of(summary->summary);
    const auto& heard = seats_[endorsement.seat()].heard;
    const bool heard_directly =
        newest(endorsement.seat()) != nullptr && std::ranges::find(heard, digest) != heard.end();
    if (!heard_directly && !is_signed(*summary)) return false;
  }
  return true;
}

bool SummaryTable::are_signed(const Summaries& summaries) const {
  return std::ranges::all_of(summaries, [&](const SharedSummary& summary) { return is_signed(*summary); });
}

// Whether a lease is too long is for its holder's links to judge: two honest clocks may differ on that.
bool SummaryTable::is_signed(const SignedSummary& summary) const {
  return context_.verifier.is_genuine(summary.endorsement, digest_of(summary.summary)) &&
         !context_.verifier.has_ended(summary.endorsement.lease, context_.now());
}

}  // namespace keelhold
