#include "sim/world.hpp"

#include "sim/audit.hpp"
#include "sim/describe.hpp"
#include "sim/seat_stores.hpp"

namespace keelhold::sim {

World::World(u64 seed, const Plan& chosen, Verbosity verbosity)
    : plan(chosen), stage(seed, plan.shape, verbosity) {
  stage.network.weather = plan.weather;
  record.ring = plan.shape.remembered_calls;
  record.opening_version = plan.shape.opening_version;
  stage.job_times = plan.job_times;
  for (Seat seat = 0; seat < plan.shape.seats; ++seat) {
    WardenSettings settings = plan.wardens;
    settings.seat = seat;
    settings.shared_store = plan.shares_stores;
    seats.emplace_back(std::make_unique<SeatMachines>(stage, settings, plan.skew))->boot();
  }
  const GatewayId others = plan.faulty_gateways + (plan.has_careless_member ? 1 : 0);
  for (GatewayId gateway = 0; gateway < plan.shape.opening.gateways - others; ++gateway) {
    members.emplace_back(std::make_unique<Member>(stage, record, gateway, stage.draw_skew(plan.skew)))
        ->boot();
  }
}

World::~World() = default;

bool World::is_faulty(Seat seat) {
  if (!faulty_.contains(seat)) return false;
  if (is_harmed_since(seat, stage.now()) || !seats[seat]->is_voting()) return true;
  if (const auto broken_into = broken_into_.find(seat); broken_into != broken_into_.end()) {
    const Warden* warden = seats[seat]->warden();
    if (warden == nullptr || !warden->window_of_vulnerability().has_passed(stage.now() - broken_into->second))
      return true;
    broken_into_.erase(broken_into);
  }
  faulty_.erase(seat);
  stage.count("faulty seats made whole");
  return false;
}

bool World::admit_fault(Seat seat, Time until) {
  std::size_t others = 0;
  for (Seat other = 0; other < seats.size(); ++other) others += other != seat && is_faulty(other) ? 1 : 0;
  if (others >= stage.cluster().f()) return false;
  faulty_.insert(seat);
  faulty_until_[seat] = std::max(faulty_until_[seat], until);
  return true;
}

bool World::admit_break_in(const Lease& stolen) {
  if (!admit_fault(stolen.terms.seat, stolen.terms.expires + limits::clock_skew)) return false;
  broken_into_[stolen.terms.seat] = stage.now();
  return true;
}

SegmentNumber World::sealed() const {
  const BlockHeader* newest = stage.watch.newest();
  return newest == nullptr ? 0 : newest->journal_size / stage.cluster().segment_entries();
}

void World::note_spoiled_store(Seat seat) {
  if (spoiled_stores_.insert_or_assign(seat, sealed()).second) watch_store(seat);
}

void World::watch_store(Seat seat) {
  stage.scheduler.after(1s, [this, seat] {
    const auto is_healed = [&](const MemoryFiles* store) {
      return is_whole(stage.cluster(), *store, spoiled_stores_.at(seat));
    };
    if (std::ranges::none_of(stores_of(*seats[seat]), is_healed)) return watch_store(seat);
    spoiled_stores_.erase(seat);
    faulty_until_[seat] = std::max(faulty_until_[seat], stage.now());
    stage.count("stores made whole");
  });
}

bool World::is_harmed_since(Seat seat, Time moment) const {
  const auto until = faulty_until_.find(seat);
  if (until == faulty_until_.end()) return false;
  const auto is_spoiled = [](const SeatMachines::Room& room) { return room.disk().spoiled; };
  return moment <= until->second || spoiled_stores_.contains(seat) ||
         std::ranges::any_of(seats[seat]->rooms(), is_spoiled);
}

Seat World::leader() const {
  ReplicaReport best;
  for (const auto& seat : seats) {
    if (!seat->is_voting()) continue;
    const ReplicaReport report = seat->incumbent()->process()->replica()->report();
    if (std::pair(report.epoch, report.view) >= std::pair(best.epoch, best.view)) best = report;
  }
  return best.leader;
}

std::string World::describe_seats() const {
  std::string text;
  for (const auto& seat : seats) {
    for (const SeatMachines::Room& room : seat->rooms()) {
      Process* process = room.process();
      const std::string state = process == nullptr              ? "down"
                                : process->replica() != nullptr ? describe(process->replica()->report())
                                                                : describe(process->vault()->report());
      text += fmt::format("\n  {}: {}{}", name_of(*room.disk().last_lease), state,
                          room.disk().spoiled ? " (spoiled)" : "");
    }
  }
  return text;
}

}  // namespace keelhold::sim
