#include "sim/outages.hpp"

#include "warden/schedule.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 percent_of_stormy_seeds = 18;
constexpr u64 seed_salt = 0x6f7574616765;
// Longer than a warden first waits for a report.
constexpr Duration slow_reading = 33s;
// Its slack, and so every lease, is longer than that.
constexpr Duration period_for_slow_disks = 140s;
// Successors lack only segments that were safe before the vaults left, and that no replica keeps as recent.
constexpr std::size_t early_payments = 400;
constexpr Duration before_absence = 5s;
constexpr Duration for_good = 1000h;
// A replica whose lease has just ended must first start again.
constexpr Duration alarm_limit = 15s;

}  // namespace

void draw_outages(u64 seed, Plan& plan) {
  Random random(seed ^ seed_salt);
  if (plan.is_siege || plan.break_ins > 0 || plan.warden_thefts > 0 || plan.has_clock_faults) return;
  if (!random.percent(percent_of_stormy_seeds)) return;
  if (plan.shape.thresholds().spares() == 0) plan.shape.seats = random.percent(92) ? 4 : 7;
  const bool has_slow_disks = plan.shape.seats == 4 && random.percent(12);
  const Plan::Outages& outages =
      plan.outages.emplace(Plan::Outages{.lost_hosts = random.one_of<u64>({0, 1, 3, 6}),
                                         .has_absent_vaults = !has_slow_disks && random.percent(35),
                                         .has_slow_disks = has_slow_disks,
                                         .has_slow_hosts = random.percent(15),
                                         .has_bad_sectors = random.percent(35)});
  const bool has_long_leases = has_slow_disks && random.percent(60);
  plan.wardens.period = has_long_leases ? period_for_slow_disks : Schedule::shortest_turn * plan.shape.seats;
  plan.shape.max_lease = Schedule(plan.wardens, plan.shape.seats).lease();
  plan.wardens.kill_first = random.percent(25);
  // A door's successor needs a bay even after a host is lost.
  if (plan.wardens.doors > 0) ++plan.shape.door_hosts;
  // Other faults would use up the f faulty seats, and keep rebuilds from filling a pool.
  plan.fault_gap = random.one_of<Duration>({plan.fault_gap, 2s, 6s, 1h});
  plan.storm = random.between(3s, 15s);
  if (outages.has_absent_vaults) {
    plan.storm =
        before_absence + plan.wardens.period * (plan.shape.replica_hosts - 1) + random.between(0s, 4s);
    plan.shape.segment_bits = 4;
    plan.request_gap = 400ms;
    plan.burst = std::min<u64>(plan.burst, 2);
  }
  if (outages.has_bad_sectors)
    plan.faults.insert(plan.faults.end(), 1 + plan.faults.size() / 4, Fault::flip_bits);
  if (!has_slow_disks && !outages.has_absent_vaults && random.percent(30)) {
    plan.shape.segment_bits = 4;
  }
}

Outages::Outages(World& world, const DiskFaults& disks)
    : world_(world), disks_(disks), stage_(world.stage), random_(stage_.random()) {
  if (!world.plan.outages) return;
  const Plan::Outages& chosen = *world.plan.outages;
  for (u64 count = 0; count < chosen.lost_hosts; ++count)
    during(random_.one_of<u64>({0, 80}), 100, &Outages::lose_host);
  if (chosen.has_absent_vaults) {
    stage_.scheduler.after(before_absence / 4, [this] {
      for (const auto& member : world_.members)
        member->pay(std::vector(early_payments / world_.members.size(), Payment{member->id() % 2U, 2, 1}));
    });
    stage_.scheduler.after(random_.between(before_absence / 2, before_absence),
                           [this] { send_vaults_away(); });
    if (random_.percent(50)) during(95, 100, &Outages::lose_host);
  }
  if (chosen.has_slow_disks) during(10, 100, &Outages::slow_disks);
  if (chosen.has_slow_hosts) during(0, 50, &Outages::slow_hosts);
  if (chosen.has_bad_sectors && random_.percent(50)) during(20, 100, &Outages::spoil_sector);
}

void Outages::calm() {
  storming_ = false;
  for (Host* host : absent_) host->keep_down(false);
  for (const auto& seat : world_.seats) {
    for (const auto& host : seat->hosts()) host->start_time = {};
  }
}

// One of its witnesses is dead, and another has never had a copy. A seat that has lost one is faulty.
bool Outages::has_witness_without_copy(const SeatMachines& seat) const {
  if (world_.is_faulty(seat.seat()) || !seat.incumbent() || seat.is_voting()) return false;
  const std::vector<Host*> witnesses = seat.witnesses();
  return std::ranges::count_if(witnesses, &Host::is_kept_down) == 1 && seat.copies() + 1 < witnesses.size();
}

bool Outages::end_known_stall() {
  const auto is_struck = [&](const auto& seat) { return has_witness_without_copy(*seat); };
  const auto out = std::ranges::count_if(
      world_.seats, [&](const auto& seat) { return world_.is_faulty(seat->seat()) || is_struck(seat); });
  if (std::ranges::none_of(world_.seats, is_struck) || std::cmp_less_equal(out, stage_.cluster().dispensable()))
    return false;
  stage_.count(known_stall_event);
  for (const auto& seat : world_.seats) {
    if (!is_struck(seat) || disks_.is_rolled_back(seat->seat())) continue;
    const auto names_the_step = [](const Alarm& alarm) {
      return alarm.name == "witness_down" && alarm.detail.find("keelhold confirm-disks") != std::string::npos;
    };
    if (stage_.run_until([&] { return seat->has_alarm(names_the_step); }, alarm_limit + grace()))
      seat->warden()->confirm_disks();
  }
  return true;
}

// A seat loses at most one host of each role, so it keeps room for a rebuild, and most of its agents. One
// that loses data is faulty for good. So is one that loses a second of its replica's witnesses, since that
// replica cannot resume until a host is replaced.
void Outages::lose_host() {
  SeatMachines& seat = *random_.pick(world_.seats);
  const std::vector<SeatMachines::Room> rooms = seat.rooms();
  const std::optional<SeatMachines::Room> incumbent = seat.incumbent();
  Host* host = random_.pick(seat.hosts()).get();
  if (!rooms.empty() && random_.percent(60))
    host = (incumbent && random_.percent(50) ? *incumbent : random_.pick(rooms)).host;
  if (bereft_.contains({seat.seat(), host->role()})) return;
  const bool has_data = std::ranges::count(rooms, host, &SeatMachines::Room::host) > 0;
  const std::vector<Host*> witnesses = incumbent ? seat.witnesses() : std::vector<Host*>();
  const auto is_lost = [&](const Host* one) {
    return one->is_kept_down() && bereft_.contains({seat.seat(), one->role()});
  };
  const bool is_second_witness =
      std::ranges::count(witnesses, host) > 0 && std::ranges::any_of(witnesses, is_lost);
  if ((has_data || is_second_witness) && !world_.admit_fault(seat.seat(), stage_.now() + for_good)) return;
  bereft_.insert({seat.seat(), host->role()});
  stage_.note("host {}/{} is lost for good", seat.seat(), host->site() % sites_per_seat);
  stage_.count(fmt::format("{} hosts lost", name_of(host->role())));
  std::erase(absent_, host);
  host->keep_down(true);
  for (Bay bay = 0; bay < host->bays(); ++bay) host->disk(bay).empty();
  if (!has_data || host->role() != Role::vault) return;
  stage_.count("stores lost");
  world_.note_spoiled_store(seat.seat());
  seat.store().wipe();
}

// Until the storm ends. With more than f seats' vaults away no segment is safe, so replicas' disks are kept.
void Outages::send_vaults_away() {
  const u64 percent = random_.one_of<u64>({50, 70, 100});
  const bool have_power = random_.percent(70);
  std::set<Site> away;
  for (const auto& seat : world_.seats) {
    if (!random_.percent(percent)) continue;
    stage_.note("the vaults of seat {} are {}", seat->seat(), have_power ? "cut off" : "switched off");
    for (const auto& host : seat->hosts()) {
      if (host->role() != Role::vault || host->is_kept_down()) continue;
      away.insert(host->site());
      if (!have_power) absent_.emplace_back(host.get())->keep_down(true);
    }
  }
  stage_.count("long absences of vaults");
  stage_.add_cut([away](Site from, Site to) {
    return (away.contains(from) || away.contains(to)) && from != warden_site(seat_of(to)) &&
           to != warden_site(seat_of(from));
  });
}

// Only a blackout has a replica's disk read again.
void Outages::slow_disks() {
  const u64 percent = random_.one_of<u64>({50, 100});
  // With short leases, longer than the slack, which may be all of a resumed replica's lease.
  const Duration slack = Schedule(world_.plan.wardens, world_.plan.shape.seats).slack();
  slowest_reading_ = std::min<Duration>(slow_reading, slack + 3s);
  for (const auto& seat : world_.seats) {
    if (random_.percent(percent)) {
      stage_.note("the disks of seat {} are slow to read", seat->seat());
      stage_.count("slow disks");
      for (const SeatMachines::Room& room : seat->rooms())
        room.disk().reading_time = random_.between(slowest_reading_ - 3s, slowest_reading_);
    }
    seat->cut_power();
    stage_.scheduler.after(random_.between(100ms, 1s), [machines = seat.get()] { machines->boot(); });
  }
}

void Outages::slow_hosts() {
  for (const auto& seat : world_.seats) {
    for (const auto& host : seat->hosts()) {
      if (!random_.percent(30)) continue;
      host->start_time = random_.between(1s, 10s);
      stage_.note("host {}/{} takes {:.1f} s to start a process", seat->seat(), host->site() % sites_per_seat,
                  in_seconds(host->start_time));
      stage_.count("slow hosts");
    }
  }
}

// In any file, so the seat is faulty. DiskFaults spoils sectors in any number of seats, where that must heal.
void Outages::spoil_sector() {
  SeatMachines& seat = *random_.pick(world_.seats);
  if (!world_.admit_fault(seat.seat(), stage_.now())) return;
  for (const SeatMachines::Room& room : seat.rooms()) {
    MemoryFiles& files = room.written();
    const std::vector<std::string> names = files.names();
    if (names.empty()) continue;
    const std::string& name = random_.pick(names);
    stage_.note("a sector of {} goes bad at {}", name, name_of(*room.disk().last_lease));
    stage_.count("bad sectors");
    room.disk().spoiled = true;
    if (room.host->role() == Role::vault) world_.note_spoiled_store(seat.seat());
    files.spoil_sector(name, random_.below(std::min<u64>(files.peek(name)->size(), 16 * kib)));
    if (random_.percent(70)) room.host->crash(room.bay, "it crashed");
  }
}

void Outages::during(u64 from, u64 until, void (Outages::*fault)()) {
  const Duration storm = world_.plan.storm;
  stage_.scheduler.after(random_.between(storm * from / 100, storm * until / 100), [this, fault] {
    if (storming_) (this->*fault)();
  });
}

}  // namespace keelhold::sim
