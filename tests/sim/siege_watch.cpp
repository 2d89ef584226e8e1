#include "sim/siege_watch.hpp"

#include "consensus/cut.hpp"

namespace keelhold::sim {
namespace {

// For an honest replica, a new one too, to execute what another has.
constexpr Duration catch_up_limit = 4s;
// A request that is not packed again by then was answered through another door, or its writer is gone.
constexpr Duration repack_limit = 2s;
// Until then a leader may not have been started yet.
constexpr Duration cold_start = 400ms;

Duration bound_of(const World& world) {
  const Duration one_way = world.plan.weather.longest_delay;
  // The stated time counts from the batch's arrival.
  return one_way + longest_delay(static_cast<int>(world.stage.cluster().dispensable()),
                                 2 * one_way + world.plan.job_times.longest_job);
}

}  // namespace

SiegeWatch::SiegeWatch(World& world)
    : world_(world),
      stage_(world.stage),
      is_active_(world.plan.is_siege),
      is_timely_(world.plan.job_times.slow_jobs_per_mille == 0 && !world.plan.has_operators),
      bound_(bound_of(world)) {
  if (!is_active_) return;
  stage_.on_send = [this, before = stage_.on_send](const FakeNode& from, const PeerMessage& message) {
    if (before) before(from, message);
    if (!is_active_ || stage_.watch.is_stolen(from.lease())) return;
    if (const auto* attestation = as<Attestation>(message)) return on_attestation(*attestation);
    if (!is_timely_) return;
    if (const auto* batch = as<SharedBatch>(message)) return on_batch(from.lease(), **batch);
    if (const auto* progress = as<Progress>(message)) on_progress(from.lease(), *progress);
  };
}

void SiegeWatch::on_batch(const Lease& writer, const Batch& batch) {
  const LeaseTerms& terms = writer.terms;
  if (batch.lane != LaneId{terms.seat, terms.slot} || batch.run.lease != terms.number) return;
  if (batch.epoch != epoch_ || batch.id() <= tip_in(executed_, batch.lane).id()) return;
  for (std::size_t index = 0; index < batch.size(); ++index) {
    // A faulty gateway's request may be forged, and is then refused.
    const Request request = batch.request(index);
    const auto* of_gateway = std::get_if<GatewayRequest>(&request);
    if (of_gateway != nullptr && of_gateway->command.gateway >= world_.members.size()) continue;
    const auto [found, is_new] = waits_.try_emplace({batch.lane, batch.request_digest(index)});
    Wait& wait = found->second;
    if (is_new || !wait.is_packed) wait = {terms.key, batch.id(), stage_.now(), wait.earlier};
  }
}

void SiegeWatch::on_attestation(const Attestation& attestation) {
  if (attestation.header.height <= height_) return;
  height_ = attestation.header.height;
  attested_.emplace_back(stage_.now(), height_);
  if (attestation.block.epoch == epoch_) raise_tips(executed_, attestation.block.tips);
  check_waits();
  const std::size_t executed = std::erase_if(waits_, [&](const auto& entry) {
    return entry.second.is_packed && entry.second.batch <= tip_in(executed_, entry.first.first).id();
  });
  stage_.count("requests timed in sieges", executed);
  if (attestation.header.epoch == epoch_) return;

  epoch_ = attestation.header.epoch;
  view_ = {};
  executed_.clear();
  for (auto& [request, wait] : waits_) {
    if (std::exchange(wait.is_packed, false))
      wait.earlier += stage_.now() - std::exchange(wait.since, stage_.now());
  }
}

void SiegeWatch::on_progress(const Lease& sender, const Progress& progress) {
  const std::optional<SeatMachines::Room> own = world_.seats[sender.terms.seat]->incumbent();
  std::optional<ReplicaReport> report;
  if (own && honest_replica(*own) != nullptr) report = own->process()->replica()->report();
  if (report) leaders_[{report->epoch, report->view}] = report->leader;
  if (progress.epoch != epoch_ || progress.view <= view_) return;
  if (stage_.now() < start_of_time + cold_start) {
    view_ = progress.view;
    return;
  }
  if (!report || report->epoch != epoch_) return;
  const View ended = std::exchange(view_, progress.view);
  const auto deposed = leaders_.find({epoch_, ended});
  if (deposed == leaders_.end())
    return stage_.fail("view {} of epoch {} ended, though no honest replica spoke in it", ended, epoch_);
  const std::optional<SeatMachines::Room> room = world_.seats[deposed->second]->incumbent();
  const Process* leader = room ? honest_replica(*room) : nullptr;
  if (leader == nullptr || !leader->is_voting()) return stage_.count("faulty leaders deposed in sieges");
  stage_.fail("the honest leader {} was deposed on a sound network, in epoch {}, view {}",
              name_of(leader->lease()), epoch_, ended);
}

void SiegeWatch::check() {
  if (!is_active_) return;
  check_waits();
  check_laggards();
}

void SiegeWatch::check_waits() {
  const Time now = stage_.now();
  std::erase_if(waits_, [&](const auto& entry) {
    const Wait& wait = entry.second;
    const LaneId lane = entry.first.first;
    if (!wait.is_packed) return now > wait.since + repack_limit;
    if (wait.earlier + (now - wait.since) <= bound_) return false;
    if (!stage_.watch.is_stolen(wait.writer) && !world_.is_harmed_since(lane.seat, wait.since)) {
      stage_.fail("a request in lane {}/{} has waited for more than the stated {:.3f} s{}", lane.seat,
                  lane.slot, in_seconds(bound_), world_.describe_seats());
    }
    return true;
  });
}

void SiegeWatch::check_laggards() {
  const Time overdue = stage_.now() - catch_up_limit;
  while (attested_.size() > 1 && attested_[1].first <= overdue) attested_.pop_front();
  const Height due =
      !attested_.empty() && attested_.front().first <= overdue ? attested_.front().second : Height{};
  std::map<PublicKey, Time> running;
  for (const auto& seat : world_.seats) {
    for (const SeatMachines::Room& room : seat->rooms()) {
      Process* process = honest_replica(room);
      // One that has been replaced follows no more blocks.
      if (process == nullptr || process->identity().incarnation() < stage_.watch.seated(seat->seat()))
        continue;
      const PublicKey& key = process->lease().terms.key;
      const Time since = running[key] = running_since_.try_emplace(key, stage_.now()).first->second;
      if (since > overdue || process->replica()->report().executed >= due) continue;
      stage_.fail("{} has not caught up with block {} in {:g} s{}", name_of(process->lease()), due,
                  in_seconds(catch_up_limit), world_.describe_seats());
    }
  }
  running_since_ = std::move(running);
}

Process* SiegeWatch::honest_replica(const SeatMachines::Room& room) const {
  Process* process = room.process();
  const bool is_honest = process != nullptr && process->replica() != nullptr && !room.disk().spoiled &&
                         !stage_.watch.is_stolen(process->lease());
  return is_honest ? process : nullptr;
}

}  // namespace keelhold::sim
