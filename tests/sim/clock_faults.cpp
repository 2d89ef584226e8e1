#include "sim/clock_faults.hpp"

#include "warden/clock_check.hpp"
#include "warden/schedule.hpp"

namespace keelhold::sim {
namespace {

constexpr Site operators_site = 7 * first_outside_site;
// A step below this may be confirmed by right clocks, or wear off slowly once it is undone.
constexpr Duration large_step = 30s;
constexpr Duration year = 365 * 24h;

bool has_alarm(const WardenStatus& status, std::string_view name) {
  return std::ranges::count(status.alarms, name, &Alarm::name) > 0;
}

}  // namespace

ClockFaults::ClockFaults(World& world)
    : world_(world),
      stage_(world.stage),
      random_(stage_.random()),
      runtime_(stage_.scheduler),
      operators_(stage_, runtime_, operators_site, TestCluster::operator_key(0).public_key(),
                 [](const Address& /*door*/, const FromDoor& /*message*/) {}),
      seats_(world.seats.size()),
      has_attacker_(std::ranges::count(world.plan.faults, Fault::attack) > 0) {
  if (!world.plan.has_clock_faults) return;
  for (const auto& seat : world.seats) {
    seat->on_lease = [this](const Lease& lease) { on_lease(lease); };
    clocks_.push_back(
        {[&seat](Duration skew) { seat->set_warden_clock(skew); }, seat->warden_skew(), seat->seat(), true});
    for (const auto& host : seat->hosts()) {
      clocks_.push_back({[&host](Duration skew) { host->set_clock(skew); }, host->skew(), seat->seat(), false,
                         host->site()});
    }
  }
  for (const auto& member : world.members)
    clocks_.push_back({[&member](Duration skew) { member->set_clock(skew); }, member->skew()});
  strike_later();
}

void ClockFaults::strike_later() {
  stage_.scheduler.after(random_.between(0s, 6s), [this] {
    if (!storming_) return;
    random_.percent(15) ? set_ledger_time() : step_clocks();
    strike_later();
  });
}

void ClockFaults::step_clocks() {
  const auto size = random_.one_of<Duration>({4s, 12s, 1min, 1h, year, 50 * year});
  const Duration step =
      (random_.between(size / 4, size) + (has_attacker_ ? large_step : 0s)) * (random_.percent(65) ? 1 : -1);
  const Duration lasts = random_.between(1ms, random_.one_of<Duration>({300ms, 3s, 10s, 30s}));
  stage_.note("some clocks are off by {:.3f} s, for {:.3f} s", in_seconds(step), in_seconds(lasts));
  stage_.count("clock steps");
  const std::size_t tolerated = stage_.cluster().quorum() - 1;
  for (Clock* clock : choose_clocks()) {
    if (has_attacker_ && (clock->seat ? clock->is_wardens && wrong_wardens() >= tolerated : step < 0s))
      continue;
    if (clock->host) stage_.note_clock_behind(*clock->host, -step);
    clock->set(clock->usual_skew + step);
    clock->wrong_until = never;
    may_postdate_ = may_postdate_ || wrong_wardens() > tolerated;
    stage_.scheduler.after(lasts + random_.between(0ms, 200ms), [this, clock, steps = ++clock->steps] {
      if (clock->steps == steps) mend(*clock);
    });
  }
}

std::vector<ClockFaults::Clock*> ClockFaults::choose_clocks() {
  const Clock& one = random_.pick(clocks_);
  const u64 seats = random_.next();
  const u64 extent = random_.below(6);
  const auto is_chosen = [&](const Clock& clock) {
    switch (extent) {
      case 0:
        return &clock == &one;
      case 1:
        return clock.seat == one.seat;
      case 2:
        return clock.seat && ((seats >> *clock.seat) & 1) != 0;
      case 3:
        return random_.percent(30);
      case 4:
        return clock.seat.has_value();
      default:
        return true;
    }
  };
  std::vector<Clock*> chosen;
  for (Clock& clock : clocks_) {
    if (is_chosen(clock)) chosen.push_back(&clock);
  }
  return chosen;
}

void ClockFaults::mend(Clock& clock) {
  if (clock.wrong_until != never) return;
  clock.set(clock.usual_skew);
  const Duration wears_off = has_attacker_ ? 0s : 2 * limits::clock_skew * limits::clock_slew;
  clock.wrong_until = stage_.now() + wears_off + ClockCheck::reading_lifetime;
}

std::size_t ClockFaults::wrong_wardens() const {
  return std::ranges::count_if(
      clocks_, [&](const Clock& clock) { return clock.is_wardens && stage_.now() < clock.wrong_until; });
}

// In a run without other orders, the era tells the serial.
void ClockFaults::set_ledger_time() {
  const BlockHeader* newest = stage_.watch.newest();
  if (world_.plan.has_operators || newest == nullptr) return;
  stage_.note("the operators set the ledger's time");
  world_.record.signed_serials.insert(newest->era + 1);
  const Request request = stage_.keys.request(numbered_command(newest->era + 1, SetTime{stage_.now()}));
  for (const auto& seat : world_.seats) {
    if (seat->is_voting())
      operators_.send(seat->incumbent()->process()->lease().terms.addresses.door, Submit{request});
  }
}

// Any key may be stolen, so a postdated lease is a failure whether or not this run's attacker has its key.
void ClockFaults::on_lease(const Lease& lease) {
  Time& leased_until = seats_[lease.terms.seat].leased_until;
  leased_until = std::max(leased_until, lease.terms.expires);
  const Duration postdated_by = lease.terms.starts - stage_.now();
  if (postdated_by <= ClockCheck::error_max) return;
  stage_.count("postdated leases");
  if (!may_postdate_)
    stage_.fail("the lease of {} is postdated by {:.0f} s", name_of(lease), in_seconds(postdated_by));
}

void ClockFaults::calm() {
  storming_ = false;
  for (Clock& clock : clocks_) mend(clock);
  for (const auto& seat : world_.seats) {
    for (const SeatMachines::Room& room : seat->rooms()) {
      const LeaseTerms& terms = room.disk().last_lease->terms;
      Incarnation& first = seats_[terms.seat].first_fresh[static_cast<std::size_t>(terms.role)];
      first = std::max(first, terms.incarnation + 1);
    }
  }
}

bool ClockFaults::has_healed() {
  if (!world_.plan.has_clock_faults) return true;
  bool all = true;
  for (const auto& seat : world_.seats) {
    bool& healed = seats_[seat->seat()].has_healed;
    healed = healed || has_healed(*seat);
    all = all && healed;
  }
  return all;
}

bool ClockFaults::has_healed(SeatMachines& seat) {
  if (seat.warden() == nullptr) return false;
  SeatRecord& record = seats_[seat.seat()];
  const WardenStatus status = seat.warden()->status();
  if (being_replaced_ == seat.seat() && term_of(stage_.watch.seated(seat.seat())) > 0 && seat.is_voting())
    being_replaced_.reset();
  if (has_alarm(status, "postdated_lease")) {
    if (being_replaced_) return false;
    stage_.note("the operators replace warden {}", seat.seat());
    stage_.count("wardens replaced for postdated leases");
    wardens_ = stage_.keys.replace_warden(seat.seat(), wardens_.list);
    seat.replace_warden(TestCluster::later_warden_key(seat.seat(), 1), wardens_);
    being_replaced_ = seat.seat();
    record.leased_until = {};
    return false;
  }
  const Schedule schedule(seat.settings(), stage_.cluster().seats());
  const auto is_fresh = [&](const SeatMachines::Room& room) {
    // A new warden has nothing to wipe where the last one's vault never wrote a file.
    if (room.process() == nullptr && room.disk().files.names().empty()) return true;
    const LeaseTerms& terms = room.disk().last_lease->terms;
    return record.first_fresh[static_cast<std::size_t>(terms.role)] <= terms.incarnation;
  };
  return being_replaced_ != seat.seat() && std::ranges::all_of(seat.rooms(), is_fresh) &&
         record.leased_until <= stage_.now() + schedule.lease() + limits::clock_skew &&
         status.window_of_vulnerability.has_passed(schedule.lease() + schedule.slack() + 1us) &&
         !has_alarm(status, "clock_wrong") && !has_alarm(status, "clock_unconfirmed");
}

}  // namespace keelhold::sim
