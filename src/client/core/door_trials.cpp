#include "client/core/door_trials.hpp"

namespace keelhold {
namespace {

// The primary's latency is measured meanwhile.
constexpr u64 requests_between_trials = 10;
// In an overload many calls share a request, and a copy of it would be dear.
constexpr u64 operations_per_copied = 50;
constexpr int max_samples = 16;
// For a request that no door answers, which says nothing about this one.
constexpr Duration sample_timeout = 10s;

// Doors that differ by less count as equal, and are used in the order of preference.
Duration margin_of(Duration latency) {
  return std::max<Duration>(latency / 16, 1ms);
}

}  // namespace

bool DoorTrials::is_spare(const Route& route) const {
  return !pool_.routes().empty() &&
         std::ranges::count(pool_.routes().subspan(1), route.door, &Route::door) > 0;
}

std::optional<DoorTrials::Pick> DoorTrials::pick(const Digest& request, std::size_t operations) {
  ++requests_;
  operations_ += operations;
  // Two of every five, so that the primary is timed in the same seconds.
  if (requests_ < requests_between_trials || requests_ % 5 % 3 != 0) return std::nullopt;
  const DoorRanking& ranking = pool_.ranking();
  if (!trial_) {
    const auto route = ranking.next_to_try(pool_.routes());
    if (!route) return std::nullopt;
    trial_ = Trial{*route, ranking.latency()};
  }
  if (trial_->awaited) return std::nullopt;
  const bool is_copy = !ranking.has_answered_lately(trial_->route.seat);
  if (!is_spare(trial_->route) || (is_copy && trial_->samples > 0)) {
    end();
    return std::nullopt;
  }
  if (is_copy && (operations - 1) * operations_per_copied > operations_) return std::nullopt;
  if (is_copy) operations_ = 0;
  trial_->awaited = Sample{request, is_copy, runtime_.now(), runtime_.now() + sample_timeout,
                           ranking.demotion(trial_->route.seat)};
  return Pick{trial_->route, is_copy};
}

bool DoorTrials::awaits(DoorId door, const Digest& request) const {
  return trial_ && trial_->awaited && trial_->awaited->request == request && trial_->route.door == door;
}

void DoorTrials::on_answer(DoorId door, const Digest& request, Duration grace) {
  if (!trial_ || !trial_->awaited || trial_->awaited->request != request) return;
  Sample& sample = *trial_->awaited;
  if (door != trial_->route.door) {
    if (!sample.is_copy) return end();
    if (!std::exchange(sample.is_overtaken, true)) sample.deadline = runtime_.now() + grace;
    return;
  }
  const Sample answered = *std::exchange(trial_->awaited, std::nullopt);
  if (!is_spare(trial_->route) || pool_.ranking().demotion(trial_->route.seat) != answered.demotion)
    return end();
  pool_.ranking().pardon(trial_->route.seat);
  pool_.sort_routes();
  if (!is_spare(trial_->route)) return end();
  if (!answered.is_copy) score(runtime_.now() - answered.sent);
}

// A sequential test: it ends as soon as either door is ahead by the time of one answer.
void DoorTrials::score(Duration took) {
  Trial& trial = *trial_;
  DoorRanking& ranking = pool_.ranking();
  const Seat primary = pool_.routes().front().seat;
  const Duration latency = std::max(trial.primary_latency, ranking.latency());
  const Duration margin = pool_.prefers(trial.route.seat, primary) ? -margin_of(latency) : margin_of(latency);
  took = std::min(took, latency * 3 / 2);
  trial.total += took;
  trial.lead += latency - margin - took;
  if (++trial.samples < max_samples && std::chrono::abs(trial.lead) < latency) return;
  const Duration mean = trial.total / trial.samples;
  if (trial.lead <= 0us) {
    ranking.rest(trial.route.seat);
    return end();
  }
  // Or a hostile door could be quick in each of its own trials, and slow between them.
  if (mean + margin_of(latency) < latency * 2 / 3)
    ranking.demote(primary, DoorRanking::Fault::silent);
  else
    ranking.rest(primary);
  ranking.choose(trial.route.seat, mean);
  pool_.sort_routes();
  end();
}

void DoorTrials::poll(WakeTime& wake) {
  if (!trial_ || !trial_->awaited) return;
  if (runtime_.now() < trial_->awaited->deadline) return wake.offer(trial_->awaited->deadline);
  if (trial_->awaited->is_overtaken && is_spare(trial_->route))
    pool_.demote(trial_->route.seat, DoorRanking::Fault::silent);
  end();
}

void DoorTrials::end() {
  trial_.reset();
  requests_ = 0;
}

}  // namespace keelhold
