#include "consensus/backstop.hpp"

#include "base/rank.hpp"

namespace keelhold {
namespace {

constexpr Duration least_patience = 250ms;
// Two blocks' decisions while the pipeline is full, a reminder, and the fetch of a batch.
constexpr int delays_in_patience = 6;
constexpr int patiences_in_allowance = 3;
constexpr int time_to_pay_off = 20;
constexpr int delays_to_repack = 2;
constexpr unsigned doublings_max = 3;
// By the clock, and not once waits are short again: a faulty leader would see to it that they never were.
constexpr Duration doubling_lasts = 30s;

}  // namespace

Duration Backstop::patience() const {
  return (least_patience + delays_in_patience * std::max(process_.gauge.delay(), disk_delay_)) *
         (1 << doublings_);
}

Duration Backstop::allowance() const {
  return patiences_in_allowance * patience();
}

bool Backstop::is_owed(LaneId lane) const {
  return std::ranges::binary_search(owed_, lane, {}, &Tip::lane) ||
         (process_.now() < cut_off_until_ && cut_off_.contains(lane));
}

bool Backstop::has_waited(Duration time) const {
  return std::ranges::any_of(waits_, [&](const auto& entry) { return entry.second >= time; });
}

// Batches end with their epoch, but a lane's wait goes on with the tip that is next noted. The bare opening
// of a run ends no wait.
void Backstop::on_executed(Epoch epoch, const Tips& tips) {
  if (std::exchange(epoch_, epoch) != epoch) {
    owed_.clear();
    repacked_by_ = process_.now() + beat + delays_to_repack * process_.gauge.delay();
  }
  executed_ = tips;
  for (const Tip& tip : owed_) {
    const Tip reached = tip_in(tips, tip.lane);
    if (reached.id() >= tip.id() && reached.number > 0) waits_.erase(tip.lane);
  }
  std::erase_if(owed_, [&](const Tip& tip) { return tip_in(tips, tip.lane).id() >= tip.id(); });
}

// Such a lane stays owed for as long as its requests need to be certified again. Otherwise, with epochs that
// are little longer than that, most looks would find nothing owed.
void Backstop::on_epoch_ended(Ordering& ordering) {
  cut_off_.clear();
  for (const Tip& tip : certified_tips(process_.cluster, ordering.summaries().all())) {
    if (tip.number > 0 && tip.id() > tip_in(executed_, tip.lane).id()) cut_off_.insert(tip.lane);
  }
  cut_off_until_ = process_.now() + process_.slots().length() + delays_to_repack * process_.gauge.delay();
}

Time Backstop::poll(Ordering& ordering, Height peers_executed) {
  const Time now = process_.now();
  const Views& views = ordering.views();
  disk_delay_ = ordering.disk_delay();
  // f + 1 honest replicas are always within a pipeline of the furthest. The others cannot judge.
  const bool keeps_up = peers_executed <= ordering.agreement().executed() + limits::pipeline_depth;
  ordering.set_behind(!keeps_up);
  // A seat also answers for the moments that it takes to be rid of used-up ones after it. Otherwise it could
  // stretch its allowance by handing them the lead again and again.
  if (charges_[views.leader()] < allowance()) {
    answerable_ = views.leader();
    answerable_until_ = now + beat;
  }
  if (look_at_ <= now) {
    // At random, or faulty seats could end each epoch just before a look.
    look_at_ = now + beat / 2 + Duration(process_.runtime.random() % static_cast<u64>(beat.count()));
    // Time in which this process did not run is charged to nobody.
    Duration elapsed = std::min(now - std::exchange(looked_at_, now), 2 * beat);
    // A batch waits for room in the pipeline and then for its own block, so quicker blocks make no lane late.
    if (ordering.awaits_seats_since() < now - patience() / 2) elapsed /= LeaderMonitor::overload_discount;
    if (keeps_up) {
      note_certified(ordering);
      charge(now < answerable_until_ ? answerable_ : views.leader(), elapsed);
      count_waits(elapsed);
    }
  }
  const bool is_used_up = charges_[views.leader()] >= allowance();
  if (!keeps_up || !is_used_up || !has_waited(patience()) || views.has_complained()) return look_at_;
  ordering.suspect_leader(suspicion::Reason::late_execution);
  return now;
}

// The leader answers only for what it has proposed, or is handed now and can show to others. An honest lane's
// batch stays in every honest summary, so a faulty seat cannot take that back.
void Backstop::note_certified(Ordering& ordering) {
  SummaryTable& table = ordering.summaries();
  Summaries certificate = table.all();
  // Most waits end before they are worth a signature check or a reminder.
  const bool is_slow = has_waited(patience() / 2);
  if (is_slow) certificate = table.presentable(std::move(certificate));
  const Tips certified = certified_tips(process_.cluster, certificate);
  const Tips proposed = ordering.agreement().proposed_tips();
  std::erase_if(owed_, [&](const Tip& tip) {
    return tip.id() > std::max(tip_in(certified, tip.lane).id(), tip_in(proposed, tip.lane).id());
  });
  for (const Tip& tip : certified) {
    // The bare opening of a run holds no request. Since it ends no wait, a string of them would add up.
    if (tip.number == 0) continue;
    if (!is_owed(tip.lane) && tip.id() > tip_in(executed_, tip.lane).id()) raise_tips(owed_, {tip});
  }
  if (is_slow && advances(owed_, proposed)) ordering.remind_leader(std::move(certificate));
}

// The wait of a lane that is not owed runs down again, once its writer has had time to repack. Otherwise a
// faulty writer could add to it at the end of each epoch, and so depose an honest leader at last.
void Backstop::count_waits(Duration elapsed) {
  for (const Tip& tip : owed_) waits_.try_emplace(tip.lane);
  for (const LaneId lane : cut_off_) waits_.try_emplace(lane);
  for (auto& [lane, wait] : waits_) {
    if (is_owed(lane)) {
      wait = std::min(wait + elapsed, 2 * patience());
    } else if (repacked_by_ <= process_.now()) {
      wait -= elapsed;
    }
  }
  std::erase_if(waits_, [](const auto& entry) { return entry.second <= Duration{}; });
}

void Backstop::charge(Seat leader, Duration elapsed) {
  const Time now = process_.now();
  if (doublings_ > 0 && doubled_until_ <= now) {
    --doublings_;
    doubled_until_ = now + doubling_lasts;
  }
  if (!has_waited(patience())) {
    for (Duration& charge : charges_) charge -= std::min(charge, elapsed / time_to_pay_off);
    return;
  }
  // A late lane that is no longer owed may have been executed between two looks.
  const auto is_late = [&](const auto& entry) { return entry.second >= patience() && is_owed(entry.first); };
  if (repacked_by_ <= now && std::ranges::none_of(waits_, is_late)) return;
  charges_[leader] = std::min(charges_[leader] + elapsed, allowance() + patience());

  // One of f + 1 seats is honest, and was late too. So the cluster is overloaded.
  if (charges_[leader] < allowance()) return;
  if (nth_highest(charges_, process_.cluster.weak_quorum()) < allowance() / 2) return;
  std::ranges::fill(charges_, Duration{});
  doublings_ = std::min(doublings_ + 1, doublings_max);
  doubled_until_ = now + doubling_lasts;
}

}  // namespace keelhold
