#include "sim/restores.hpp"

#include <fmt/ranges.h>

#include <regex>

#include "sim/disaster.hpp"
#include "warden/schedule.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 seed_salt = 0x726573746f7265;
constexpr Duration operators_pause = 3s;

// The one that a refusal shows to be furthest ahead.
std::optional<Seat> seat_to_trust(const std::string& refusal) {
  std::smatch found;
  if (std::regex_search(refusal, found, std::regex(R"(seats \{(\d+)[^}]*\} claim)")))
    return static_cast<Seat>(std::stoi(found[1]));
  std::map<u64, Seat> by_height;
  const std::regex claim(R"((\d+): (\d+)(?=.*and locked))");
  for (auto one = std::sregex_iterator(refusal.begin(), refusal.end(), claim); one != std::sregex_iterator();
       ++one)
    by_height[std::stoull((*one)[2])] = static_cast<Seat>(std::stoi((*one)[1]));
  return by_height.empty() ? std::nullopt : std::optional(by_height.rbegin()->second);
}

// As operators do who know that nobody has broken in. False if the refusal asks for nothing new.
bool add_flags(const std::string& refusal, Seat seats, SalvageOrders& orders) {
  if (refusal.find("--accept-locks") != std::string::npos && orders.locks.accepted.empty()) {
    for (Seat seat = 0; seat < seats; ++seat) orders.locks.accepted.insert(seat);
    return true;
  }
  if (refusal.find("--trust-seat") == std::string::npos || orders.trusted) return false;
  orders.trusted = seat_to_trust(refusal);
  return orders.trusted.has_value();
}

// Restored machine by machine, a seat may have a disk that its warden does not know, or too few copies of its
// member's votes. That member may not be called unfit, so nobody answers a roll call there.
bool cannot_answer(const SeatMachines& seat) {
  const std::optional<SeatMachines::Room> room = seat.incumbent();
  if (!room) return seat.has_alarm([](const Alarm& alarm) { return alarm.name == "unknown_disk"; });
  Process* process = room->process();
  return process != nullptr && process->replica()->report().disk.lacks_copies && seat.lacks_copies();
}

}  // namespace

Plan draw_restores_plan(u64 seed, Sizes sizes) {
  Random random(seed ^ seed_salt);
  const Plan usual = draw_plan(seed, sizes);
  fakes::ClusterShape shape = usual.shape;
  if (sizes == Sizes::usual) shape.seats = random.percent(85) ? 4 : 7;
  // With the longest period, only forced handovers come between a snapshot and its return.
  Plan plan = calm_plan(shape, Schedule::shortest_turn * shape.seats * random.one_of({1, 2, 8}));
  plan.wardens.doors = usual.wardens.doors;
  plan.wardens.kill_first = usual.wardens.kill_first;
  plan.skew = usual.skew;
  plan.weather = usual.weather;
  plan.job_times = usual.job_times;
  plan.has_every_operation = usual.has_every_operation;
  plan.request_gap = random.one_of<Duration>({150ms, 400ms, 1500ms});
  plan.storm = random.between(5s, 20s);
  plan.fault_gap = random.one_of<Duration>({500ms, 1500ms, 5s, 1h});
  plan.faults = {Fault::force_handover};
  for (const Fault fault : {Fault::bad_weather, Fault::lose_kinds, Fault::reset_links, Fault::partition,
                            Fault::pause, Fault::crash_process, Fault::crash_host, Fault::crash_seats,
                            Fault::blackout, Fault::crash_warden, Fault::crash_gateway, Fault::ambush}) {
    if (random.percent(40)) plan.faults.insert(plan.faults.end(), random.between(1, 3), fault);
  }
  return plan;
}

Restores::Restores(World& world)
    : world_(world),
      stage_(world.stage),
      random_(stage_.random()),
      most_old_(random_.percent(25) ? stage_.cluster().f() : stage_.cluster().quorum() - 1) {
  snapshot_later();
  forget_seats_that_vote();
}

void Restores::calm() {
  storming_ = false;
  for (auto& [seat, old] : old_) old.machines_due = 0;
  confirm_true_seats_later();
}

void Restores::confirm_true_seats_later() {
  stage_.scheduler.after(operators_pause, [this] {
    confirm_true_seats_later();
    if (std::ranges::none_of(world_.seats, [](const auto& seat) { return cannot_answer(*seat); })) return;
    for (const auto& seat : world_.seats) {
      if (!old_.contains(seat->seat())) seat->confirm_disks_if_asked();
    }
  });
}

// All but a quorum may miss all that follows, so that with the restored they make a quorum that lacks it.
void Restores::snapshot_later() {
  in_storm(random_.between(200ms, 4s), [this] {
    std::vector<SeatSnapshot> by_seat;
    by_seat.reserve(world_.seats.size());
    for (const auto& seat : world_.seats) by_seat.push_back(seat->snapshot());
    const Duration age = random_.between(1ms, random_.one_of<Duration>({30ms, 500ms, 2s, 2s, 10s}));
    stage_.note("snapshots are taken, to come back in {:.3f} s", in_seconds(age));
    const std::vector<Seat> seats = shuffled_seats();
    const std::size_t f = stage_.cluster().f();
    const std::size_t most = stage_.cluster().quorum() - 1;
    const bool is_trap = random_.percent(60);
    if (is_trap) cut_off(std::span(seats).last(stage_.cluster().dispensable()), age);
    const Epoch epoch = stage_.watch.newest() != nullptr ? stage_.watch.newest()->epoch : Epoch{};
    in_storm(age, [=, this] {
      if (!restore_some(std::span(seats).first(is_trap ? most : random_.between(1, most)), by_seat)) return;
      if (stage_.watch.newest()->epoch > epoch) stage_.count("restores across a handover");
      if (is_trap) cut_off(std::span(seats).subspan(most, f), random_.between(500ms, 8s));
    });
    snapshot_later();
  });
}

bool Restores::restore_some(std::span<const Seat> seats, const std::vector<SeatSnapshot>& by_seat) {
  if (stage_.watch.newest() == nullptr) return false;
  const auto spread = random_.one_of<Duration>({0s, 0s, 0s, 300ms, 3s});
  bool has_restored = false;
  for (const Seat seat : seats) {
    if (!old_.contains(seat) && old_.size() >= most_old_) continue;
    restore(seat, by_seat[seat], spread);
    has_restored = true;
  }
  has_exceeded_f_ = has_exceeded_f_ || old_.size() > stage_.cluster().f();
  return has_restored;
}

void Restores::restore(Seat seat, const SeatSnapshot& snapshots, Duration spread) {
  stage_.note("seat {} is restored within {:g} s", seat, in_seconds(spread));
  stage_.count(spread == 0s ? "seats restored at once" : "seats restored machine by machine");
  old_[seat].machines_due += snapshots.size();
  for (const MachineSnapshot& snapshot : snapshots) {
    in_storm(random_.between(Duration{}, spread), [this, seat, snapshot] {
      --old_[seat].machines_due;
      old_[seat].lost_through = stage_.watch.newest()->height;
      world_.note_harm(seat);
      snapshot.restore();
      stage_.scheduler.after(random_.between(1ms, 200ms), [this, seat] { world_.seats[seat]->boot(); });
    });
  }
}

void Restores::forget_seats_that_vote() {
  const auto votes = [&](const auto& one) {
    const auto& [seat, old] = one;
    const SeatMachines& machines = *world_.seats[seat];
    return old.machines_due == 0 && machines.is_voting() &&
           machines.incumbent().value().process()->replica()->report().executed > old.lost_through;
  };
  stage_.count("restored seats that voted again in the storm", std::erase_if(old_, votes));
  stage_.scheduler.after(50ms, [this] { forget_seats_that_vote(); });
}

bool Restores::is_recovery_asked_for() const {
  const auto names_it = [](const Alarm& alarm) {
    return alarm.detail.find("keelhold recover") != std::string::npos;
  };
  return std::ranges::any_of(world_.seats, [&](const auto& seat) { return seat->has_alarm(names_it); });
}

void Restores::recover() {
  const Wreck wreck{.disks = copy_disks(world_, random_), .witnesses = copy_witnesses(world_)};
  SalvageOrders orders{.disks = wreck.survivors(), .opening_keys = stage_.keys.gateway_keys()};
  std::vector<Entry> journal;
  auto salvaged = salvage_journal(stage_, orders, journal);
  while (!salvaged && add_flags(salvaged.error().message, stage_.cluster().seats(), orders)) {
    journal.clear();
    salvaged = salvage_journal(stage_, orders, journal);
  }
  const auto checked = salvaged.and_then([&](const Salvaged& /*kept*/) {
    return check_record(world_.plan.shape.opening, world_.record, journal);
  });
  if (!checked) stage_.fail("after `recover`: {}{}", checked.error().message, world_.describe_seats());
  if (orders.trusted) stage_.count("recoveries on trust");
  stage_.count("runs that ended in `recover`");
}

std::vector<Seat> Restores::shuffled_seats() {
  std::vector<Seat> seats;
  for (const auto& seat : world_.seats)
    seats.insert(seats.begin() + static_cast<std::ptrdiff_t>(random_.below(seats.size() + 1)), seat->seat());
  return seats;
}

void Restores::cut_off(std::span<const Seat> seats, Duration duration) {
  stage_.note("seats {} are cut off for {:.3f} s", seats, in_seconds(duration));
  const u64 cut = stage_.add_cut([away = std::set(seats.begin(), seats.end())](Site from, Site to) {
    return away.contains(seat_of(from)) != away.contains(seat_of(to));
  });
  in_storm(duration, [this, cut] { stage_.remove_cut(cut); });
}

void Restores::in_storm(Duration delay, std::function<void()> event) {
  stage_.scheduler.after(delay, [this, event = std::move(event)] {
    if (storming_) event();
  });
}

}  // namespace keelhold::sim
