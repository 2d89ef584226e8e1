#include "consensus/leader_monitor.hpp"

#include <ranges>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// For checking signatures, and for a busy scheduler.
constexpr Duration slack = 1ms;
constexpr Duration timeout_max = 4s;
constexpr unsigned doublings_max = 8;
// A view change and a new view are a sync and a round trip, and many signatures. The rest is slack.
constexpr Duration new_view_timeout_min = 5ms;
constexpr int delays_in_new_view_timeout = 3;
constexpr std::size_t certificates_timed = 64;
// An honest leader proposes once it has executed one more block, and may be one behind this replica.
constexpr u64 blocks_per_pause = 2;

// How far `tips` takes the lanes in which `owed` goes beyond `proposed`. Zero if it falls short in any of
// them.
u64 reach_of(const Tips& tips, const Tips& owed, const Tips& proposed) {
  u64 reach = 0;
  for (const Tip& due : owed) {
    if (due.id() <= tip_in(proposed, due.lane).id()) continue;
    const Tip tip = tip_in(tips, due.lane);
    if (tip.id() < due.id()) return 0;
    reach += 1 + tip.number;
  }
  return reach;
}

}  // namespace

Duration LeaderMonitor::doubled(Duration base) const {
  return std::min(base * (1 << failed_views_), std::max(base, timeout_max));
}

// The leader usually gets the same summaries at the same time, and has proposed by then.
Duration LeaderMonitor::forwarding_wait() const {
  return context_.slots().length() + context_.gauge.delay();
}

// After the forwarded certificate: a round trip, and the gap that the leader keeps between blocks, which is
// at most a short slot. On slow disks, the leader's pipeline may open a sync later than this replica's.
Duration LeaderMonitor::bound() const {
  const Duration turnaround = context_.gauge.delay() + ClockSlots(context_.cluster).length() + slack;
  return doubled(std::max(forwarding_wait() + turnaround, disk_delay()));
}

void LeaderMonitor::go_on_from(const LeaderMonitor& earlier) {
  graced_ = earlier.graced_;
  grace_used_ = earlier.grace_used_;
  grace_reckoned_at_ = earlier.grace_reckoned_at_;
  former_leaders_ = earlier.former_leaders_;
  notice_leader();
}

// A seat has fresh grace only if f others have led since it last did. So faulty seats gain none by passing
// the lead among themselves.
void LeaderMonitor::notice_leader() {
  const Seat leader = views_.leader();
  if (leader == graced_) return;
  former_leaders_.push_front({std::exchange(graced_, leader), grace_used_, grace_reckoned_at_});
  grace_used_ = {};
  if (const auto found = std::ranges::find(former_leaders_, leader, &FormerLeader::seat);
      found != former_leaders_.end()) {
    grace_used_ = found->grace_used;
    grace_reckoned_at_ = found->grace_reckoned_at;
    former_leaders_.erase(found);
  }
  if (former_leaders_.size() >= context_.cluster.f()) former_leaders_.pop_back();
}

Time LeaderMonitor::Awaited::update(Height wanted, Height reached, Time now) {
  if (reached >= wanted) {
    height = {};
    return never;
  }
  if (height <= reached) *this = {wanted, now};
  return since;
}

void LeaderMonitor::notice_view() {
  if (agreement_.decided() > decided_seen_) {
    decided_seen_ = agreement_.decided();
    failed_views_ = 0;
  }
  const std::pair current(views_.view(), views_.in_view());
  if (current == view_seen_) return;
  // A view whose leader is absent says nothing about whether the timeouts are too short.
  if (current.first != view_seen_.first && !views_.is_leader_absent())
    failed_views_ = std::min(failed_views_ + 1, doublings_max);
  view_seen_ = current;
  view_seen_at_ = context_.now();
  owed_.clear();
  table_version_seen_ = 0;
  paused_until_executed_ = {};
  paused_at_.reset();
  decision_ = {};
  notice_leader();
}

Time LeaderMonitor::poll(bool expects_blocks) {
  notice_view();
  const Time now = context_.now();
  own_syncs_.update(context_.effects, now);
  Time wake = never;
  Time deadline = never;
  suspicion::Reason reason = suspicion::Reason::late_proposal;
  if (!views_.in_view()) {
    reason = suspicion::Reason::late_new_view;
    const Duration timeout =
        new_view_timeout_min + delays_in_new_view_timeout * std::max(context_.gauge.delay(), disk_delay());
    deadline = view_seen_at_ + (views_.is_leader_absent() ? Duration{} : doubled(timeout));
    // The leader may be waiting for a quorum of view changes that does without that lease.
    if (!views_.is_leader_absent() && summaries_.is_any_ending(2 * lease_margin)) deadline += silence + beat;
  } else {
    if (paused_at_) {
      const Duration paused_for = now - *std::exchange(paused_at_, std::nullopt);
      for (Owed& owed : owed_) owed.since += paused_for;
      grace_reckoned_at_ += paused_for;
    }
    // A leader does not time its own proposals: a faulty seat can show it a summary, and take that back.
    if (expects_blocks && views_.leader() != context_.seat()) {
      // First, for the time until a proposal that has just come.
      add_grace(proposal_deadline());
      const Tips proposed = agreement_.proposed_tips();
      wake = notice_certificates(proposed);
      wait_for_own_syncs();
      if (is_behind_ || is_pipeline_full()) {
        paused_at_ = now;
      } else {
        wake = std::min(wake, forward_oldest(proposed));
        deadline = add_grace(proposal_deadline());
      }
    }
    if (const Time due = decision_deadline(expects_blocks); due < deadline) {
      deadline = due;
      reason = suspicion::Reason::undecided_block;
    }
  }
  if (deadline > now) return std::min(wake, deadline);
  views_.suspect_leader(reason);
  return wake;
}

Time LeaderMonitor::notice_certificates(const Tips& proposed) {
  while (!owed_.empty() && !advances(owed_.front().tips, proposed)) owed_.pop_front();
  if (table_version_seen_ == summaries_.version() || owed_.size() >= certificates_timed) return never;
  const Time now = context_.now();
  const Time due = table_seen_at_ + context_.slots().min_block_gap();
  if (now < due) return due;
  table_version_seen_ = summaries_.version();
  table_seen_at_ = now;

  Summaries certificate = summaries_.all();
  Tips tips = certified_tips(context_.cluster, certificate);
  const LogMark last = context_.effects.last_mark();
  const LogMark syncing = context_.effects.is_synced(last) ? 0 : last;
  Tips known = proposed;
  if (!owed_.empty()) raise_tips(known, owed_.back().tips);
  if (const Time since = owed_since(tips, known); since != never)
    owed_.push_back({std::move(tips), std::move(certificate), since, syncing});
  return never;
}

// Summaries reach a follower up to a slot later than the leader, so the clock starts with this replica's own,
// and at most that long ago. This shortens only the wait before the certificate is forwarded.
Time LeaderMonitor::owed_since(const Tips& tips, const Tips& known) const {
  const Time now = context_.now();
  Time since = never;
  for (const Tip& tip : tips) {
    if (tip.id() <= tip_in(known, tip.lane).id()) continue;
    since = std::min(
        since, summaries_.seat_lists(context_.seat(), tip) ? summaries_.heard_at(context_.seat()) : now);
  }
  return std::max(since, now - context_.slots().length());
}

// Batches are listed even while every disk stands still, and the leader's reservation then runs out. So a
// clock starts only once this replica's own disk has the batches.
void LeaderMonitor::wait_for_own_syncs() {
  for (Owed& owed : owed_) {
    if (owed.syncing != 0) owed.since = context_.now();
    if (context_.effects.is_synced(owed.syncing)) owed.syncing = 0;
  }
}

// No leader can propose into a full pipeline, so the clocks stop. But a faulty one can keep it full of blocks
// that leave a lane out, so each certificate is cause for one pause only. Blocks that are decided and wait
// for execution are not the leader's doing.
bool LeaderMonitor::is_pipeline_full() {
  const Height executed = agreement_.executed();
  const Height last = executed + limits::pipeline_depth;
  if (agreement_.decided() >= last) return true;
  if (!owed_.empty() && !owed_.front().has_had_pause && agreement_.proposed_through() + 1 >= last) {
    for (Owed& owed : owed_) owed.has_had_pause = true;
    paused_until_executed_ = executed + blocks_per_pause;
  }
  return executed < paused_until_executed_;
}

// A faulty seat may have kept a summary from the leader. One certificate is out at a time, while the clocks
// of all later ones run. So it must cover those too, or a lane that is kept from the leader would bring
// certificates faster than they could be forwarded.
Time LeaderMonitor::forward_oldest(const Tips& proposed) {
  if (owed_.empty() || owed_.front().forwarded) return never;
  Owed& oldest = owed_.front();
  if (const Time due = oldest.since + forwarding_wait(); context_.now() < due) return due;
  Owed& furthest = *std::ranges::max_element(owed_ | std::views::reverse, {}, [&](const Owed& one) {
    return reach_of(one.tips, oldest.tips, proposed);
  });
  // The leader answers only for what it can show to others.
  Summaries shown = summaries_.presentable(furthest.certificate);
  if (shown.size() < furthest.certificate.size()) {
    furthest.tips = certified_tips(context_.cluster, shown);
    furthest.certificate = std::move(shown);
    return context_.now();
  }
  context_.send(views_.leader(), Reminder{context_.terms.epoch, std::move(shown)});
  oldest.forwarded = true;
  return never;
}

Time LeaderMonitor::proposal_deadline() const {
  return !owed_.empty() && owed_.front().forwarded ? owed_.front().since + bound() : never;
}

// Replicas that have restarted may be unable to vote on a block. And a leader may let one be decided here,
// and at too few other seats for it to be attested. Peers tell of their decisions only on the beat.
Time LeaderMonitor::decision_deadline(bool expects_blocks) {
  const bool awaits_execution = agreement_.decided() >= agreement_.executed() + limits::pipeline_depth;
  if (expects_blocks && (is_behind_ || awaits_execution)) {
    decision_ = {};
    return never;
  }
  const Height wanted =
      expects_blocks ? std::max(agreement_.accepted(), agreement_.decided()) : agreement_.decided();
  const Height reached =
      std::max(std::min(views_.widely_decided(), agreement_.decided()), context_.terms.start);
  const Time since = decision_.update(wanted, reached, context_.now());
  return since == never ? never
                        : since + 4 * (std::max(bound(), disk_delay()) + beat * (1 << decision_doublings_));
}

Time LeaderMonitor::add_grace(Time deadline) {
  const Time now = context_.now();
  if (deadline > now) {
    const Duration earned = (now - grace_reckoned_at_) / time_to_earn_grace;
    grace_used_ = std::max(grace_used_ - earned, Duration{});
    grace_reckoned_at_ += earned * time_to_earn_grace;
    return deadline;
  }
  grace_used_ = std::min(grace, grace_used_ + (now - std::max(deadline, grace_reckoned_at_)));
  grace_reckoned_at_ = now;
  return now + (grace - grace_used_);
}

}  // namespace keelhold
