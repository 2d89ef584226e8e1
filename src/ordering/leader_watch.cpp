#include "ordering/leader_watch.hpp"

#include <ranges>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Room for signatures, the gap between blocks, and a busy scheduler.
constexpr Duration least_bound = 5ms;
// Reminder, proposal, prepare and commit are two round trips and three syncs; the third is slack.
constexpr int delays_in_bound = 3;
constexpr Duration longest_bound = 4s;
constexpr unsigned most_doublings = 8;
// An honest machine hiccups now and then. So a leader may overrun the bound by this much in all, and earns it
// back so slowly that a faulty one can spend it on less than one request in a hundred.
constexpr Duration grace = 80ms;
constexpr int time_to_earn_grace = 200;
// The leader gets the same summaries at the same time, so a reminder is rarely needed.
constexpr Duration least_reminder_wait = 3ms;
constexpr Duration sampling_gap = 3ms;
constexpr std::size_t certificates_timed = 32;
// Time for every honest seat to list an honest batch, so that the leader needs no lease that is about to end.
constexpr Duration own_lane_allowance = 1s;

Duration reminder_wait(Duration delay) {
  return least_reminder_wait + 2 * delay;
}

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

Tips of_seat(Tips tips, Seat seat) {
  std::erase_if(tips, [&](const Tip& tip) { return tip.lane.seat != seat; });
  return tips;
}

}  // namespace

Duration LeaderWatch::bound() const {
  const Duration base = least_bound + delays_in_bound * context_.gauge.delay();
  return std::min(base * (1 << failed_views_), longest_bound);
}

Duration LeaderWatch::usual_bound(const Cluster& cluster, Duration bound) {
  return bound - least_bound + Cadence(cluster).incomplete_blocks;
}

Duration LeaderWatch::full_bound(Duration bound) {
  return bound + reminder_wait((bound - least_bound) / delays_in_bound);
}

void LeaderWatch::go_on_from(const LeaderWatch& earlier) {
  if (earlier.views_.leader() != views_.leader()) return;
  punctuality_.go_on_from(earlier.punctuality_);
  grace_used_ = earlier.grace_used_;
  grace_reckoned_at_ = earlier.grace_reckoned_at_;
}

Time LeaderWatch::Awaited::update(Height wanted, Height reached, Time now) {
  if (reached >= wanted) {
    height = {};
    return never;
  }
  if (height <= reached) *this = {wanted, now};
  return since;
}

void LeaderWatch::notice_view() {
  if (agreement_.decided() > decided_seen_) {
    decided_seen_ = agreement_.decided();
    failed_views_ = 0;
  }
  const std::pair current(views_.view(), views_.in_view());
  if (current == view_seen_) return;
  // A view whose leader is absent says nothing about whether the bound is too short.
  if (current.first != view_seen_.first && !views_.is_leader_absent()) {
    failed_views_ = std::min(failed_views_ + 1, most_doublings);
  }
  view_seen_ = current;
  view_seen_at_ = context_.now();
  certified_.clear();
  own_batch_ = {};
  punctuality_ = {};
  table_version_seen_ = 0;
  decision_ = company_ = {};
  grace_used_ = {};
}

Time LeaderWatch::poll(bool expects_blocks) {
  notice_view();
  const Time now = context_.now();
  Time deadline = never;
  Time wake = never;
  const auto allow = [&](Time since, Duration wait) {
    if (since != never) deadline = std::min(deadline, since + wait);
  };

  // While the pipeline waits for execution no leader could do better, so the clocks stop. They do not start
  // over: a leader can fill the pipeline for an instant whenever it likes.
  if (paused_at_) resume(now - *std::exchange(paused_at_, std::nullopt));

  if (!views_.in_view()) {
    allow(view_seen_at_, views_.is_leader_absent() ? Duration{} : bound());
  } else if (agreement_.decided() >= agreement_.executed() + limits::pipeline_depth && expects_blocks) {
    paused_at_ = now;
  } else {
    if (expects_blocks) {
      notice_decisions();
      notice_certificates();
      wake = watch_certificates();
      if (!certified_.empty() && certified_.front().handed_over) allow(certified_.front().since, bound());
      allow(own_batch_.since, bound() + own_lane_allowance);
      allow(decision_.update(agreement_.accepted(), agreement_.decided(), now), 2 * bound() + beat);
    }
    // A leader may let a block be decided here and at too few other seats for it to be attested.
    const Height reached = std::max(views_.widely_decided(), context_.terms.start);
    allow(company_.update(agreement_.decided(), reached, now), 4 * (bound() + beat));
  }

  if (paused_at_) return never;
  if (views_.in_view()) deadline = allow_grace(deadline);
  if (deadline > now && !punctuality_.is_habitually_late()) return std::min(wake, deadline);
  views_.complain();
  return wake;
}

void LeaderWatch::resume(Duration paused_for) {
  for (Certified& certified : certified_) certified.since += paused_for;
  punctuality_.postpone(paused_for);
  decision_.since += paused_for;
  if (own_batch_.since != never) own_batch_.since += paused_for;
  grace_reckoned_at_ += paused_for;
}

Time LeaderWatch::allow_grace(Time deadline) {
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

void LeaderWatch::notice_decisions() {
  const Tips& decided = agreement_.decided_tips();
  while (!certified_.empty() && !advances(certified_.front().tips, decided)) certified_.pop_front();
  if (!advances(own_batch_.tips, decided)) own_batch_ = {};
  punctuality_.on_decided(of_seat(decided, context_.seat()), context_.now(),
                          usual_bound(context_.cluster, bound()));
}

void LeaderWatch::notice_certificates() {
  const Time now = context_.now();
  if (table_version_seen_ == summaries_.version() || now < table_seen_at_ + sampling_gap) return;
  if (certified_.size() >= certificates_timed) return;
  table_version_seen_ = summaries_.version();
  table_seen_at_ = now;
  const Summaries all = summaries_.all();
  // The leader must be able to pass them on in its turn.
  Summaries lasting = summaries_.lasting(all, 2 * lease_margin);
  Tips tips = certified_tips(context_.cluster, lasting);
  punctuality_.on_certified(of_seat(tips, context_.seat()), now);
  if (lasting.size() < all.size()) notice_own_batch(all);
  const bool is_new = certified_.empty() || advances(tips, certified_.back().tips);
  if (is_new && advances(tips, agreement_.decided_tips())) {
    certified_.push_back({std::move(tips), std::move(lasting), now});
  }
}

// The lease that was left out may be an honest seat's, and a faulty leader need not make up for it.
void LeaderWatch::notice_own_batch(const Summaries& all) {
  if (own_batch_.since != never) return;
  Tips own = of_seat(certified_tips(context_.cluster, all), context_.seat());
  if (advances(own, agreement_.decided_tips())) own_batch_ = {std::move(own), context_.now()};
}

Time LeaderWatch::watch_certificates() {
  const Time now = context_.now();
  const bool unseen = table_version_seen_ != summaries_.version() && certified_.size() < certificates_timed;
  const Time wake = unseen ? table_seen_at_ + sampling_gap : never;
  if (certified_.empty() || certified_.front().handed_over) return wake;

  Certified& oldest = certified_.front();
  const Time due = oldest.since + reminder_wait(context_.gauge.delay());
  if (now < due) return std::min(wake, due);
  if (!remind_of(oldest)) return now;
  oldest.handed_over = true;
  oldest.since = due;
  return wake;
}

// One reminder is out at a time, while the clocks of all later certificates run. So it must cover those too,
// or a lane that is kept from the leader would bring certificates faster than they could be handed over.
bool LeaderWatch::remind_of(const Certified& oldest) {
  Tips proposed = agreement_.accepted_tips();
  raise_tips(proposed, agreement_.decided_tips());
  // A reminder costs both sides signature checks, just when they are behind.
  if (!advances(oldest.tips, proposed)) return true;
  Certified& furthest = *std::ranges::max_element(
      certified_ | std::views::reverse, {},
      [&](const Certified& one) { return reach_of(one.tips, oldest.tips, proposed); });
  // The leader answers only for what it can show to others.
  Summaries shown = summaries_.presentable(furthest.certificate);
  if (shown.size() < furthest.certificate.size()) {
    furthest.tips = certified_tips(context_.cluster, shown);
    furthest.certificate = std::move(shown);
    return false;
  }
  context_.send(views_.leader(), Reminder{context_.terms.epoch, std::move(shown)});
  return true;
}

}  // namespace keelhold
