#include "sim/warden_thief.hpp"

#include "client/core/trust.hpp"
#include "warden/schedule.hpp"
#include "warden/state.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 percent_of_seeds = 6;
constexpr u64 seed_salt = 0x7468696566;
constexpr Site thiefs_site = 8 * first_outside_site;
constexpr Duration step_gap = 100ms;
// Above whatever an honest warden reaches.
constexpr u64 far_ahead = 1'000'000;

std::shared_ptr<MemoryFiles> snapshot_of(const MemoryFiles& files) {
  auto copy = std::make_shared<MemoryFiles>();
  copy->copy_from(files);
  return copy;
}

}  // namespace

void draw_warden_thief(u64 seed, Plan& plan) {
  Random random(seed ^ seed_salt);
  if (plan.break_ins > 0 || plan.is_siege || !random.percent(percent_of_seeds)) return;
  if (plan.shape.thresholds().spares() == 0) plan.shape.seats = random.percent(88) ? 4 : 7;
  plan.warden_thefts = random.between(1, plan.shape.thresholds().f());
  plan.wardens.period = Schedule::shortest_turn * plan.shape.seats;
  plan.shape.max_lease = Schedule(plan.wardens, plan.shape.seats).lease();
  plan.request_gap = 1500ms;
  plan.burst = 1;
  // The thief ends the storm soon after its last key is dead.
  plan.storm = 3 * plan.shape.max_lease;
  // The thief uses up the f faulty seats, and in a heavy storm no takeover would ever be complete.
  plan.fault_gap = random.one_of<Duration>({2s, 8s, 1h});
  std::erase_if(plan.faults,
                [](Fault fault) { return fault == Fault::spoil_disk || fault >= Fault::attack; });
  if (plan.faults.empty()) plan.faults = {Fault::crash_warden};
  plan.has_segment_faults = plan.has_operators = plan.has_clock_faults = false;
}

WardenThief::WardenThief(World& world)
    : world_(world),
      stage_(world.stage),
      random_(stage_.random()),
      runtime_(stage_.scheduler),
      seats_(world.seats.size()) {
  if (world.plan.warden_thefts == 0) return;
  for (const auto& seat : world.seats) {
    seat->on_lease = [this](const Lease& lease) { leases_.push_back(lease); };
  }
  for (u64 theft = 0; theft < world.plan.warden_thefts; ++theft)
    in_storm(random_.between(1s, 10s), [this] { steal(); });
  if (random_.percent(40)) in_storm(random_.between(1s, 30s), [this] { strike(); });
  step();
}

void WardenThief::step() {
  stage_.scheduler.after(step_gap, [this] { step(); });
  const Time now = stage_.now();
  for (Seat seat = 0; seat < seats_.size(); ++seat) {
    if (storming_) take_snapshots(seat);
    if (now >= seats_[seat].replace_at.value_or(never)) replace(seat, appointed_);
    // A seat whose warden is replaced has no vote until the new warden's replica has.
    if (seats_[seat].replace_at || term_of(stage_.watch.seated(seat)) < term(seat))
      world_.admit_fault(seat, now + 1s);
  }
  for (StolenKey& key : keys_) {
    if (random_.percent(5)) hand_over(key.seat, stage_.watch.seated(key.seat) + far_ahead);
    if (key.is_dead) continue;
    world_.admit_fault(key.seat, now + 2 * step_gap);
    const Warden* warden = machines(key.seat).warden();
    key.is_dead = term(key.seat) > 0 && warden != nullptr &&
                  warden->window_of_vulnerability().has_passed(now - key.stolen);
    if (!key.is_dead) continue;
    stage_.note("the stolen key of warden {} is dead", key.seat);
    stage_.count("stolen wardens outlived");
    for (const Duration delay : {random_.between(300ms, 1s), random_.between(3s, 10s)})
      in_storm(delay, [this] { strike(); });
    if (storming_ && std::ranges::all_of(keys_, &StolenKey::is_dead))
      world_.storm_ends = now + random_.between(5s, 15s);
  }
  check_leases();
  if (random_.percent(20)) forge_header();
}

void WardenThief::take_snapshots(Seat seat) {
  SeatRecord& record = seats_[seat];
  // Older ones have more to forget.
  if (!record.true_state && random_.below(3 + 20 * record.old_states.size() * record.old_states.size()) == 0)
    record.old_states.push_back(snapshot_of(machines(seat).warden_disk()));
  if (const auto room = machines(seat).incumbent()) {
    record.used_hosts.insert(room->host);
    if (!record.old_replica_disk) record.old_replica_disk = snapshot_of(room->disk().files);
  }
}

void WardenThief::steal() {
  const Seat seat = random_.pick(world_.seats)->seat();
  if (term(seat) > 0 || seats_[seat].replace_at || seats_[seat].true_state ||
      !world_.admit_fault(seat, stage_.now() + 1s))
    return in_storm(1s, [this] { steal(); });
  stage_.note("the key of warden {} is stolen", seat);
  stage_.count("wardens stolen");
  keys_.push_back({seat, stage_.now()});
  callers_.try_emplace(seat, stage_, runtime_, thiefs_site + seat, TestCluster::warden_key(seat).public_key(),
                       [](const Address& /*door*/, const FromDoor& /*message*/) {});
  answer_clock_queries(seat);
  if (random_.percent(60)) give_orders(seat);
  const Duration unnoticed = random_.between(0s, 4s);
  seats_[seat].replace_at = stage_.now() + unnoticed;

  // Some other wardens miss the replacement. Most stay down until the key is dead.
  for (std::size_t absent = 0; absent < stage_.cluster().dispensable(); ++absent) {
    const Seat other = random_.pick(world_.seats)->seat();
    if (other == seat) continue;
    in_storm(random_.between(0s, unnoticed), [this, other] {
      if (seats_[other].replace_at) return;
      stage_.note("warden {} goes down", other);
      machines(other).hold_warden_down(true);
      if (random_.percent(20)) in_storm(random_.between(1s, 30s), [this, other] { restore(other); });
    });
  }
}

void WardenThief::give_orders(Seat seat) {
  stage_.count("orders of stolen wardens");
  machines(seat).hold_warden_down(true);
  const bool fills_hosts = random_.percent(50);
  const u64 percent_wiped = random_.one_of<u64>({0, 0, 50, 100});
  stage_.note("the thief wipes {}% of the disks{}", percent_wiped,
              fills_hosts ? ", and fills the hosts" : "");
  for (const auto& host : machines(seat).hosts()) {
    if (!host->obeys(0)) continue;
    const u64 generation = random_.one_of<u64>({far_ahead, std::numeric_limits<u64>::max()});
    host->deliver(WardenRecord{random_.one_of<Term>({0, 1, 2}), generation}, 0s);
    if (random_.percent(percent_wiped)) host->witness().files.wipe();
    for (Bay bay = 0; bay < host->bays(); ++bay) {
      if (random_.percent(30)) host->deliver(BayOrder{bay, far_ahead, Kill{}}, 0s);
      // The simulator would hold an order to wipe against the warden, so the disk just vanishes.
      if (random_.percent(percent_wiped)) {
        host->crash(bay, "killed");
        host->disk(bay).empty();
      }
    }
    if (fills_hosts && host->role() == Role::replica) host->disk(0).files.put("junk", Bytes{1});
  }
  if (random_.percent(40)) hand_over(seat, stage_.watch.seated(seat) + far_ahead);
}

// To an incarnation that has no disk. While the key counts, that empties the seat.
void WardenThief::hand_over(Seat seat, Incarnation to) {
  const Incarnation seated = stage_.watch.seated(seat);
  if (term_of(seated) > 0 && seated.value % incarnations_per_term >= far_ahead)
    stage_.fail("a replaced warden has handed seat {} over", seat);
  const SeatMachines& door = *random_.pick(world_.seats);
  // One that hides the theft leaves the true warden's rebuilds alone.
  if (!door.is_voting() || (term(seat) == 0 && machines(seat).warden() != nullptr)) return;
  callers_.at(seat).send(door.incumbent()->process()->lease().terms.addresses.door,
                         Submit{stage_.keys.request(HandoverOrder{seat, seated, to})});
}

// Whoever still asks for the first warden gets the thief, who agrees with every clock and knows of no news.
void WardenThief::answer_clock_queries(Seat seat) {
  stage_.wardens[seat] = [this, seat, true_warden = stage_.wardens[seat]](Seat from, const PublicKey& key,
                                                                          const ClockMessage& message) {
    true_warden(from, key, message);
    const auto* query = std::get_if<ClockQuery>(&message);
    if (query == nullptr) return;
    if (term(seat) > 0) stage_.count("clock readings by replaced wardens");
    stage_.wardens[from](seat, TestCluster::warden_key(seat).public_key(),
                         ClockReading{query->nonce, stage_.now()});
  };
}

// By a motion that builds on `known`.
void WardenThief::replace(Seat seat, const WardenList& known) {
  const SignedWardenList wardens = stage_.keys.replace_warden(seat, known);
  const SigningKey key = TestCluster::later_warden_key(seat, term(seat) + 1);
  appointed_ = appointed_.with_next(seat, key.public_key());
  stage_.note("the operators appoint warden {} for term {}{}", seat, term(seat),
              wardens.list == appointed_ ? "" : ", by an outdated motion");
  SeatRecord& record = seats_[seat];
  record = {.old_replica_disk = record.old_replica_disk, .used_hosts = record.used_hosts};
  machines(seat).replace_warden(key, wardens);
}

// Each seat draws its own misfortune, and the wardens that were down come back in the midst of it.
void WardenThief::strike() {
  const Duration length = random_.between(1s, 5s);
  for (Seat seat = 0; seat < seats_.size(); ++seat) {
    if (seats_[seat].replace_at || seats_[seat].true_state) continue;
    const u64 choice = random_.below(100);
    if (machines(seat).is_warden_held_down()) {
      in_storm(random_.between(0s, 500ms), [this, seat] { restore(seat); });
    } else if (choice < 45) {
      cut_power(seat, length);
    } else if (choice < 75) {
      roll_back(seat, length);
    } else if (choice < 90) {
      replace_too_early(seat);
    }
  }
}

void WardenThief::cut_power(Seat seat, Duration length) {
  stage_.note("seat {} loses power for {:.3f} s", seat, in_seconds(length));
  machines(seat).cut_power();
  const SeatRecord& record = seats_[seat];
  const bool old_disks_return = random_.percent(40);
  for (const auto& host : machines(seat).hosts()) {
    BayDisk& disk = host->disk(0);
    if (!old_disks_return || !record.used_hosts.contains(host.get()) || disk.last_lease ||
        !disk.files.names().empty())
      continue;
    stage_.note("an old disk turns up on host {}/{}", seat, host->site() % sites_per_seat);
    stage_.count("old disks in spare bays");
    disk.files.copy_from(*record.old_replica_disk);
  }
  in_storm(length, [this, seat] { machines(seat).boot(); });
}

void WardenThief::roll_back(Seat seat, Duration length) {
  SeatRecord& record = seats_[seat];
  SeatMachines& machines = this->machines(seat);
  // Otherwise the old state might be the latest that was saved, and rightly go on.
  if (record.old_states.empty() || machines.warden() == nullptr || !machines.warden()->is_saved()) return;
  const auto old = random_.pick(record.old_states);
  const auto true_state = snapshot_of(machines.warden_disk());
  const auto generation_of = [&](MemoryFiles& files) {
    return load_state(machines.settings(), files).map(&WardenState::generation).value_or(0);
  };
  if (generation_of(*old) == generation_of(*true_state)) return;
  stage_.note("warden {} comes back on an old state", seat);
  stage_.count("wardens rolled back");
  // Half of them have to catch up for good.
  if (random_.percent(50)) record.true_state = true_state;
  machines.stop_warden();
  const u64 percent_down = random_.one_of<u64>({0, 50, 100, 100});
  for (const auto& host : machines.hosts()) {
    if (random_.percent(percent_down)) host->cut_power();
  }
  machines.warden_disk().copy_from(*old);
  if (term(seat) == 0 && random_.percent(30)) machines.warden_disk().wipe();
  machines.boot_warden();
  in_storm(length, [this, seat] { restore(seat); });
}

void WardenThief::restore(Seat seat) {
  SeatRecord& record = seats_[seat];
  if (record.replace_at) return;
  if (const auto true_state = std::exchange(record.true_state, nullptr)) {
    machines(seat).stop_warden();
    machines(seat).warden_disk().copy_from(*true_state);
  }
  stage_.note("warden {} is back", seat);
  machines(seat).hold_warden_down(false);
  machines(seat).boot();
}

// The operators see that the new warden is stuck, and replace it once more.
void WardenThief::replace_too_early(Seat seat) {
  if (appointed_.appointments.empty() || term(seat) > 0 || !world_.admit_fault(seat, stage_.now() + 1s))
    return;
  stage_.count("wardens replaced by outdated motions");
  replace(seat, {});
  seats_[seat].replace_at = stage_.now() + random_.between(2s, 6s);
}

void WardenThief::check_leases() {
  std::erase_if(leases_,
                [&](const Lease& lease) { return lease.terms.expires <= stage_.now() - limits::clock_skew; });
  for (const StolenKey& key : keys_) {
    for (const Lease& lease : leases_) {
      if (key.is_dead && lease.terms.seat != key.seat &&
          warden_of(stage_.cluster(), lease.terms.wardens.list, key.seat).term == 0) {
        stage_.fail(
            "seat {} was called whole, and the live lease of {} does not say that its warden is replaced",
            key.seat, name_of(lease));
      }
    }
  }
}

// With the dead keys, and those of as many replicas as the attacker may hold, for a verifier that has only
// the genesis file and whose clock is as far behind as is allowed.
void WardenThief::forge_header() {
  const Cluster& cluster = stage_.cluster();
  const BlockHeader header{.height = {far_ahead}};
  const Time then = stage_.now() - limits::clock_skew;
  std::map<Seat, Identity> signers;
  for (const StolenKey& key : keys_) {
    if (key.is_dead && (signers.empty() || random_.percent(50)))
      signers.emplace(key.seat, stage_.keys.identity(key.seat, Role::replica, {1}, then));
  }
  if (signers.empty()) return;
  for (int tries = 0; tries < 20 && signers.size() < cluster.weak_quorum(); ++tries) {
    const auto room = random_.pick(world_.seats)->incumbent();
    if (room && room->process() != nullptr)
      signers.emplace(room->process()->lease().terms.seat, room->process()->identity());
  }
  AttestedHeader forged{header};
  for (const auto& [seat, signer] : signers)
    forged.endorsements.push_back(signer.endorse(cluster, digest_of(header)));
  stage_.count("headers forged with replaced wardens' keys");
  if (Trust(cluster).verify(forged, then) != nullptr)
    stage_.fail("a gateway believes a header that a replaced warden's key has helped to forge");
}

void WardenThief::calm() {
  storming_ = false;
  if (world_.plan.warden_thefts == 0) return;
  for (Seat seat = 0; seat < seats_.size(); ++seat) restore(seat);
}

bool WardenThief::has_healed() {
  if (world_.plan.warden_thefts == 0) return true;
  for (Seat seat = 0; seat < seats_.size(); ++seat) {
    const Warden* warden = machines(seat).warden();
    SeatRecord& record = seats_[seat];
    record.has_healed = record.has_healed ||
                        (!record.replace_at && warden != nullptr && warden->window_of_vulnerability().length);
  }
  return std::ranges::all_of(seats_, &SeatRecord::has_healed);
}

void WardenThief::in_storm(Duration delay, std::function<void()> event) {
  stage_.scheduler.after(delay, [this, event = std::move(event)] {
    if (storming_) event();
  });
}

}  // namespace keelhold::sim
