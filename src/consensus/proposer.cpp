#include "consensus/proposer.hpp"

#include "protocol/limits.hpp"

namespace keelhold {

bool Proposer::is_justified(const Proposal& proposal) const {
  const Block& block = proposal.block;
  const Cluster& cluster = context_.cluster;
  return block.leader == context_.terms.leader_of(proposal.view) && block.deputy < cluster.seats() &&
         block.deputy != block.leader && summaries_.is_certificate(proposal.summaries) &&
         block.tips == certified_tips(cluster, proposal.summaries) &&
         block.time == agreed_time(cluster, proposal.summaries);
}

Time Proposer::poll(View view) {
  if (view != view_) {
    view_ = view;
    proposed_.clear();
    draft_.reset();
    table_version_seen_ = 0;
  }
  const auto height = agreement_.next_height();
  if (!height) return never;
  // A block takes about two round trips. Spread over that, the pipeline never fills in a burst.
  const Duration gap = std::max<Duration>(Cadence(context_.cluster).blocks,
                                          2 * context_.gauge.delay() / limits::pipeline_depth);
  raise_tips(proposed_, agreement_.decided_tips());
  if (!draft_) {
    if (context_.now() < drafted_at_ + gap) return drafted_at_ + gap;
    const Time impatient_at = drafted_at_ + Cadence(context_.cluster).incomplete_blocks;
    const bool is_patient = context_.now() < impatient_at;
    // In turns, so that neither a stream of reminders nor the lack of them can hold a lane back.
    reminder_first_ = !reminder_first_;
    const bool drafted = reminder_first_ ? draft_from_reminder() || draft_from_table(is_patient)
                                         : draft_from_table(is_patient) || draft_from_reminder();
    if (!drafted) return is_patient ? impatient_at : never;
    drafted_at_ = context_.now();
  }
  if (!context_.effects.is_checked(draft_->check)) return never;
  propose(*height, summaries_.presentable(std::exchange(draft_, std::nullopt)->summaries));
  context_.send_to_writers(context_.seat(), CutNow{context_.terms.epoch});
  return context_.now();
}

bool Proposer::draft_from_table(bool must_be_complete) {
  if (table_version_seen_ == summaries_.version()) return false;
  if (must_be_complete) {
    if (std::exchange(incomplete_version_, summaries_.version()) == summaries_.version()) return false;
    Tips tips = certified_tips(context_.cluster, summaries_.all());
    raise_tips(tips, proposed_);
    if (!lanes_.is_all_within(tips)) return false;
  }
  table_version_seen_ = summaries_.version();
  auto summaries = worth_quoting(summaries_.all());
  if (summaries) draft(std::move(*summaries));
  return summaries.has_value();
}

// A faulty seat may have shown other replicas a summary that it hides from the leader. It may also send
// reminders without end, so signatures are checked last, and a forger rests.
bool Proposer::draft_from_reminder() {
  for (std::size_t step = 0; step < reminders_.size(); ++step) {
    last_reminder_ = static_cast<Seat>((last_reminder_ + 1U) % reminders_.size());
    Reminded& from = reminders_[last_reminder_];
    Summaries shown = std::exchange(from.summaries, {});
    if (context_.now() < from.rests_until || !summaries_.could_be_certificate(shown)) continue;
    auto certificate = worth_quoting(std::move(shown));
    if (!certificate) continue;
    if (summaries_.are_signed(*certificate)) {
      draft(std::move(*certificate));
      return true;
    }
    from.rests_until = context_.now() + beat;
  }
  return false;
}

// Those that may be passed on, if they certify something new.
std::optional<Summaries> Proposer::worth_quoting(Summaries summaries) const {
  Summaries lasting = summaries_.lasting(std::move(summaries), lease_margin);
  if (!advances(certified_tips(context_.cluster, lasting), proposed_)) return std::nullopt;
  return lasting;
}

void Proposer::draft(Summaries summaries) {
  std::vector<SignedClaim> claims;
  for (const SharedSummary& one : summaries) claims.push_back({one->endorsement, digest_of(one->summary)});
  draft_.emplace(Draft{std::move(summaries), context_.check_ahead(std::move(claims))});
}

void Proposer::propose(Height height, Summaries certificate) {
  Tips tips = certified_tips(context_.cluster, certificate);
  if (!advances(tips, proposed_)) return;
  raise_tips(proposed_, tips);
  const Time time = agreed_time(context_.cluster, certificate);
  agreement_.propose({context_.terms.epoch, height, time, context_.seat(), deputy(), std::move(tips)},
                     std::move(certificate));
}

// The next seat that is evidently at work.
Seat Proposer::deputy() const {
  const Seat seats = context_.cluster.seats();
  for (Seat step = 1; step < seats; ++step) {
    const auto seat = static_cast<Seat>((context_.seat() + step) % seats);
    if (context_.now() < summaries_.heard_at(seat) + 2 * beat) return seat;
  }
  return static_cast<Seat>((context_.seat() + 1) % seats);
}

}  // namespace keelhold
