#include "sim/nemesis.hpp"

#include "sim/seat_stores.hpp"

namespace keelhold::sim {
namespace {

bool attests_handover(const PeerMessage& message) {
  const auto* attestation = as<Attestation>(message);
  return attestation != nullptr && attestation->header.epoch != attestation->block.epoch;
}

bool carries_handover(const PeerMessage& message) {
  const auto* batch = as<SharedBatch>(message);
  return batch != nullptr && std::ranges::any_of((*batch)->requests(), [](const Request& request) {
           return std::holds_alternative<HandoverRequest>(request);
         });
}

// A log is mostly the zeros after its frames, where damage does little. In other files, headers come first.
std::size_t place_to_damage(ByteView bytes, Random& random) {
  std::size_t used = bytes.size();
  while (used > 1 && bytes[used - 1] == 0) --used;
  if (used < bytes.size() / 2 && random.percent(90)) return random.below(used);
  return random.below(random.between(1, bytes.size()));
}

}  // namespace

Nemesis::Nemesis(World& world)
    : world_(world), stage_(world.stage), random_(stage_.random()), attacker_(world) {
  stage_.on_send = [this](const FakeNode& from, const PeerMessage& message) {
    if (ambush_ == nullptr || !ambush_(message) || ambush_countdown_-- > 0) return;
    ambush_ = nullptr;
    spring_ambush(from.site());
  };
  stage_.network.lets_through = [this](const FakeNode& from, const FakeNode& to, const PeerMessage& message) {
    return std::ranges::none_of(losses_, [&](const auto& loss) {
      return loss.second(seat_of(from.site()), seat_of(to.site()), kind_of(message));
    });
  };
  strike_later();
  if (world_.plan.held_seat) keep_attacking(*world_.plan.held_seat);
}

void Nemesis::calm() {
  stage_.note("the faults end");
  storming_ = false;
  ambush_ = nullptr;
  stage_.remove_cuts();
  losses_.clear();
  disks_.calm();
  attacker_.give_up_doors();
  stage_.network.weather = world_.plan.weather;
  for (const auto& seat : world_.seats) {
    for (const auto& host : seat->hosts()) {
      for (Bay bay = 0; bay < host->bays(); ++bay) host->disk(bay).files.repair();
      host->witness().files.repair();
    }
    seat->warden_disk().repair();
    for (MemoryFiles* store : stores_of(*seat)) store->repair();
    seat->boot();
  }
  for (const auto& member : world_.members) member->boot();
}

void Nemesis::end_attacks() {
  attacking_ = false;
  attacker_.withdraw();
}

void Nemesis::strike_later() {
  in_storm(random_.between(0us, 2 * world_.plan.fault_gap), [this] {
    if (stage_.now() >= dark_until_) strike(random_.pick(world_.plan.faults));
    strike_later();
  });
}

void Nemesis::strike(Fault fault) {
  std::optional<Room> room = any_room();
  if (fault == Fault::pause || fault == Fault::crash_process || fault == Fault::crash_host) {
    // A door has no disk, so only these can strike it.
    const std::vector<Room> doors =
        room ? world_.seats[seat_of(room->host->site())]->doors() : std::vector<Room>();
    if (!doors.empty() && random_.percent(30)) room = random_.pick(doors);
  }
  if (!room) return;
  const bool suits_witness = fault == Fault::pause || fault == Fault::crash_process ||
                             fault == Fault::crash_while_writing || fault == Fault::failing_disk ||
                             fault == Fault::spoil_disk;
  if (suits_witness && random_.percent(40)) strike_witness(fault, any_seat());
  switch (fault) {
    case Fault::bad_weather:
      return bad_weather();
    case Fault::lose_kinds:
      return lose_kinds();
    case Fault::reset_links:
      return reset_links();
    case Fault::partition:
      return partition();
    case Fault::pause:
      return room->process() != nullptr ? pause(*room->process()) : void();
    case Fault::crash_process:
      return crash_process(*room);
    case Fault::crash_host:
      return crash_host(*room->host);
    case Fault::crash_while_writing:
      return crash_while_writing(*room);
    case Fault::crash_seats:
      return crash_seats(50, any_duration());
    case Fault::blackout:
      return crash_seats(100, any_duration());
    case Fault::long_blackout:
      return random_.percent(25) ? crash_seats(100, world_.plan.shape.max_lease + random_.between(0s, 8s))
                                 : void();
    case Fault::failing_disk:
      return fail_disk(*room);
    case Fault::spoil_disk:
      return spoil(*room);
    case Fault::crash_warden:
      return crash_warden(any_seat());
    case Fault::crash_gateway:
      return crash_gateway(*random_.pick(world_.members));
    case Fault::force_handover:
      return force_handover(any_seat());
    case Fault::ambush:
      return lay_ambush();
    case Fault::attack:
      return attack();
    case Fault::fail_reads:
      return disks_.fail_reads();
    case Fault::flip_bits:
      return disks_.flip_bits();
    case Fault::old_disks:
      return disks_.roll_back_later();
  }
}

void Nemesis::bad_weather() {
  Weather& weather = stage_.network.weather;
  weather.in_order = random_.percent(40);
  weather.lost_per_mille = random_.one_of<u64>({0, 10, 100, 300});
  weather.repeated_per_mille = random_.one_of<u64>({0, 20, 200});
  weather.late_per_mille = random_.one_of<u64>({0, 10, 200});
  weather.latest = random_.one_of<Duration>({20ms, 300ms, 3s});
  stage_.note("bad weather: of 1000 messages {} are lost, {} repeated and {} late", weather.lost_per_mille,
              weather.repeated_per_mille, weather.late_per_mille);
  stage_.count("spells of bad weather");
  in_storm(2 * any_duration(), [this] { stage_.network.weather = world_.plan.weather; });
}

// Leaves rounds half done, as even loss seldom does: locked at some seats, decided at others. Who loses what
// changes several times a second, so that one view after another is left so.
void Nemesis::lose_kinds() {
  const u64 salt = random_.next();
  const u64 kinds = random_.percent(50) ? random_.next() & random_.next()
                                        : u64{1} << kind_of(OrderingMessage(Prepare{})) |
                                              u64{1} << kind_of(OrderingMessage(Commit{})) |
                                              u64{1} << kind_of(OrderingMessage(SignedViewChange{}));
  const auto spell = random_.one_of<Duration>({100ms, 400ms, 10s});
  stage_.note("some seats lose messages of kinds {:#x}", kinds);
  stage_.count("spells of selective loss");
  losses_[salt] = [=, this](Seat from, Seat to, std::size_t kind) {
    if (((kinds >> (kind % 64)) & 1) == 0) return false;
    const u64 draw = salt + (static_cast<u64>(stage_.scheduler.elapsed() / spell) << 24) + (kind << 16);
    return Random(draw + to).percent(45) || Random(draw + (from + 1U) * limits::seats).percent(15);
  };
  in_storm(2 * any_duration(), [this, salt] { losses_.erase(salt); });
}

void Nemesis::reset_links() {
  const u64 percent = random_.one_of<u64>({10, 50, 100});
  stage_.note("{}% of links are reset", percent);
  stage_.count("link resets");
  stage_.network.reset_links([&](const FakeNode&, const FakeNode&) { return random_.percent(percent); });
}

void Nemesis::partition() {
  const u64 salt = random_.next();
  const auto coin = [salt](u64 which) { return Random(salt + which).percent(50); };
  const bool one_way = random_.percent(30);
  switch (random_.below(4)) {
    case 0:
      return isolate(any_seat().seat(), one_way && coin(0), one_way && !coin(0));
    case 1:
      stage_.note("the seats are split in two{}", one_way ? ", one way" : "");
      return cut_for_a_while([=](Site from, Site to) {
        return coin(seat_of(from)) != coin(seat_of(to)) && (!one_way || coin(seat_of(from)));
      });
    case 2:
      stage_.note("the machines are split in two{}", one_way ? ", one way" : "");
      return cut_for_a_while(
          [=](Site from, Site to) { return coin(from) != coin(to) && (!one_way || coin(from)); });
    default:
      stage_.note("random pairs of seats lose each other, one way");
      return cut_for_a_while([=](Site from, Site to) {
        const u64 pair = u64{seat_of(from)} * first_outside_site + seat_of(to);
        return seat_of(from) != seat_of(to) && coin(2 * pair) && coin(2 * pair + 1);
      });
  }
}

void Nemesis::isolate(Seat seat, bool hears, bool is_heard) {
  stage_.note("seat {} is cut off{}{}", seat, hears ? ", but hears" : "", is_heard ? ", but is heard" : "");
  cut_for_a_while([=](Site from, Site to) {
    return seat_of(from) != seat_of(to) &&
           ((seat_of(from) == seat && !is_heard) || (seat_of(to) == seat && !hears));
  });
}

void Nemesis::pause(Process& process) {
  const Duration duration = any_duration();
  stage_.note("{} pauses for {:.3f} s", name_of(process.lease()), in_seconds(duration));
  stage_.count("pauses");
  process.runtime().pause_for(duration);
}

void Nemesis::crash_process(const Room& room) {
  if (room.process() == nullptr) return;
  stage_.note("{} crashes", name_of(room.process()->lease()));
  stage_.count("process crashes");
  room.host->crash(room.bay, "it crashed");
}

void Nemesis::crash_host(Host& host) {
  const bool loses_power = random_.percent(70);
  stage_.note("host {}/{} loses its {}", seat_of(host.site()), host.site() % sites_per_seat,
              loses_power ? "power" : "agent");
  stage_.count(loses_power ? "power cuts" : "agent crashes");
  loses_power ? host.cut_power() : host.stop();
  boot_later(host, any_duration());
}

// Jobs are otherwise atomic. This ends one between any two of its calls to the disk.
void Nemesis::crash_while_writing(const Room& room) {
  room.written().fail_after(random_.below(random_.one_of<u64>({4, 30, 200})), [this, room] {
    room.host->freeze();
    stage_.scheduler.after(0us, [this, room] {
      stage_.count("crashes while writing");
      room.written().repair();
      crash_host(*room.host);
      if (random_.percent(30)) crash_seats(100, any_duration());
    });
  });
}

void Nemesis::strike_witness(Fault fault, SeatMachines& seat) {
  if (!seat.incumbent()) return;
  const std::vector<Host*> hosts = seat.witnesses();
  Host& host = *random_.pick(hosts);
  FakeWitness& witness = host.witness();
  if (!witness.is_up()) return;
  const auto note = [&](std::string_view what) {
    stage_.note("the witness on host {}/{} {}", seat.seat(), host.site() % sites_per_seat, what);
    stage_.count(fmt::format("a witness {}", what));
  };
  if (fault == Fault::pause) {
    note("pauses");
    witness.runtime()->pause_for(any_duration());
  } else if (fault == Fault::crash_process) {
    note("crashes");
    host.crash_witness();
  } else if (fault == Fault::failing_disk) {
    note("cannot write");
    witness.files.fail_after(random_.below(20));
    in_storm(any_duration(), [&witness] { witness.files.repair(); });
  } else if (fault == Fault::crash_while_writing) {
    witness.files.fail_after(random_.below(30), [this, &host] {
      host.freeze();
      stage_.scheduler.after(0us, [this, &host] {
        stage_.count("a witness crashes while writing");
        host.witness().files.repair();
        crash_host(host);
        if (random_.percent(30)) crash_seats(100, any_duration());
      });
    });
  } else if (!lost_copies_.contains(seat.seat()) && world_.admit_fault(seat.seat(), stage_.now())) {
    // Its replica may then find too few copies to resume. It stays under every check of its votes.
    note("loses its files");
    lost_copies_.insert(seat.seat());
    if (random_.percent(50)) return seat.replace_witness(host);
    host.crash_witness();
    witness.files.wipe();
  }
}

void Nemesis::crash_seats(u64 percent, Duration down_for) {
  const bool outlasts_leases = down_for >= world_.plan.shape.max_lease;
  stage_.count(outlasts_leases ? "blackouts longer than a lease" : "blackouts");
  if (outlasts_leases) {
    dark_until_ = stage_.now() + down_for;
    world_.storm_ends += down_for;
  }
  for (const auto& seat : world_.seats) {
    if (!random_.percent(percent)) continue;
    stage_.note("seat {} loses power for {:.3f} s", seat->seat(), in_seconds(down_for));
    seat->cut_power();
    in_storm(down_for + random_.between(0ms, 300ms), [this, machines = seat.get()] {
      if (stage_.now() >= dark_until_) machines->boot();
    });
  }
}

void Nemesis::fail_disk(const Room& room) {
  stage_.note("the disk of {} begins to fail", name_of(*room.disk().last_lease));
  room.disk().failing = true;
  room.written().fail_after(random_.below(20), [this] { stage_.count("failed writes"); });
  in_storm(any_duration(), [room] { room.written().repair(); });
}

void Nemesis::spoil(const Room& room) {
  const LeaseTerms terms = room.disk().last_lease->terms;
  if (!world_.admit_fault(terms.seat, stage_.now())) return;
  if (terms.role == Role::vault) {
    world_.note_spoiled_store(terms.seat);
  } else {
    room.disk().spoiled = true;
    stage_.watch.note_spoiled(terms.seat, terms.incarnation);
  }
  switch (random_.below(4)) {
    case 0:
      return roll_back_later(room);
    case 1:
      stage_.note("the disk of {} is emptied", name_of(*room.disk().last_lease));
      stage_.count("disks emptied");
      room.written().wipe();
      return restart_on_spoiled_disk(room);
    default:
      stage_.note("the disk of {} is damaged", name_of(*room.disk().last_lease));
      stage_.count("disks damaged");
      for (u64 times = random_.between(1, 4); times > 0; --times) damage(room.written());
      if (random_.percent(70)) restart_on_spoiled_disk(room);
  }
}

void Nemesis::damage(MemoryFiles& files) {
  const std::vector<std::string> names = files.names();
  if (names.empty()) return;
  const std::string& name = random_.pick(names);
  Bytes bytes = *files.peek(name);
  if (bytes.empty() || random_.percent(15)) return static_cast<void>(files.remove(name));
  const std::size_t at = place_to_damage(bytes, random_);
  if (random_.percent(25)) {
    bytes.resize(at);
  } else {
    bytes[at] ^= static_cast<u8>(random_.between(1, 255));
  }
  files.put(name, std::move(bytes));
}

void Nemesis::roll_back_later(const Room& room) {
  const auto old = std::make_shared<MemoryFiles>();
  old->copy_from(room.written());
  in_storm(any_duration(), [this, room, old, incarnation = room.disk().last_lease->terms.incarnation] {
    const std::optional<Lease>& lease = room.disk().last_lease;
    if (!lease || lease->terms.incarnation != incarnation) return;
    if (lease->terms.role == Role::vault) {
      if (!world_.admit_fault(lease->terms.seat, stage_.now())) return;
      world_.note_spoiled_store(lease->terms.seat);
    }
    stage_.note("the disk of {} is rolled back", name_of(*lease));
    stage_.count("disks rolled back");
    room.written().copy_from(*old);
    restart_on_spoiled_disk(room);
  });
}

// A lone crash ends in a handover, and the disk is never read. After a blackout it is.
void Nemesis::restart_on_spoiled_disk(const Room& room) {
  crash_process(room);
  if (random_.percent(60)) crash_seats(100, any_duration());
}

void Nemesis::crash_warden(SeatMachines& seat) {
  FakeRuntime* runtime = seat.warden_runtime();
  if (runtime == nullptr) return;
  if (random_.percent(20)) return runtime->pause_for(any_duration());
  const auto crash = [this, &seat] {
    stage_.note("warden {} crashes", seat.seat());
    stage_.count("warden crashes");
    seat.stop_warden();
    if (random_.percent(50)) seat.warden_disk().cut_power(random_);
    stage_.scheduler.after(any_duration(), [this, &seat] {
      if (stage_.now() >= dark_until_) seat.boot_warden();
    });
  };
  if (random_.percent(30)) return crash();
  // Every step of a rebuild is a write, so this reaches them all.
  seat.warden_disk().fail_after(random_.below(40), [this, &seat, crash] {
    if (seat.warden_runtime() != nullptr) seat.warden_runtime()->stop();
    stage_.scheduler.after(0us, crash);
  });
}

void Nemesis::crash_gateway(Member& member) {
  stage_.note("gateway {} crashes", member.id());
  stage_.count("gateway crashes");
  member.crash();
  in_storm(any_duration(), [&member] { member.boot(); });
}

void Nemesis::force_handover(SeatMachines& seat) {
  if (seat.warden() == nullptr) return;
  stage_.count("forced rebuilds");
  seat.warden_runtime()->post(0us, [&seat] { seat.warden()->rebuild_now(); });
}

// The moments that matter last a millisecond, and a fault at a random time seldom finds one.
void Nemesis::lay_ambush() {
  ambush_ = random_.one_of<Trigger>({is<Proposal>, is<Prepare>, is<Commit>, is<Commit>, is<SignedViewChange>,
                                     is<NewView>, is<FetchPiece>, is<FetchBlocks>, attests_handover,
                                     attests_handover, attests_handover, carries_handover});
  ambush_countdown_ = random_.below(3);
}

void Nemesis::spring_ambush(Site site) {
  stage_.count("ambushes");
  const Seat seat = seat_of(site);
  // This takes effect before the message leaves.
  if (random_.percent(50)) isolate(seat, random_.percent(30), false);
  if (random_.percent(30)) partition();
  in_storm(random_.between(0us, world_.plan.weather.longest_delay), [this, seat, site] {
    switch (random_.below(5)) {
      case 0:
        return crash_host(*world_.seats[seat]->hosts()[site % sites_per_seat]);
      case 1:
        return crash_seats(random_.one_of<u64>({50, 100}), any_duration());
      case 2:
        return isolate(world_.leader(), false, false);
      case 3:
        return lay_ambush();
      default:
        return;
    }
  });
}

void Nemesis::attack() {
  if (world_.plan.held_seat) {
    attacker_.withdraw();
    return static_cast<void>(attacker_.take(*world_.plan.held_seat));
  }
  const Seat seat = any_seat().seat();
  if (world_.plan.wardens.doors > 0 && !world_.plan.is_siege && random_.percent(50)) {
    for (u64 count = random_.between(1, world_.seats.size()); count > 0; --count)
      attacker_.take_doors(any_seat().seat());
    return;
  }
  if (attacker_.take(seat) && random_.percent(10)) keep_attacking(seat);
}

void Nemesis::keep_attacking(Seat seat) {
  stage_.scheduler.after(random_.between(500ms, 3s), [this, seat] {
    if (!attacking_) return;
    const std::optional<Room> room = world_.seats[seat]->incumbent();
    if (room && !room->disk().spoiled) attacker_.take(seat);
    keep_attacking(seat);
  });
}

SeatMachines& Nemesis::any_seat() {
  return random_.percent(25) ? *world_.seats[world_.leader()] : *random_.pick(world_.seats);
}

std::optional<Nemesis::Room> Nemesis::any_room() {
  std::vector<Room> rooms = any_seat().rooms();
  const Role role = random_.percent(75) ? Role::replica : Role::vault;
  std::erase_if(rooms, [&](const Room& room) { return room.host->role() != role; });
  return rooms.empty() ? std::nullopt : std::optional(random_.pick(rooms));
}

Duration Nemesis::any_duration() {
  return random_.between(1ms, random_.one_of<Duration>({50ms, 500ms, 500ms, 2s, 2s, 8s}));
}

void Nemesis::cut_for_a_while(Stage::Cut cut) {
  stage_.count("partitions");
  const u64 id = stage_.add_cut(std::move(cut));
  if (random_.percent(30)) {
    stage_.network.reset_links([&](const FakeNode& one, const FakeNode& other) {
      return !stage_.reaches(one.site(), other.site());
    });
  }
  in_storm(any_duration(), [this, id] {
    stage_.note("a partition heals");
    stage_.remove_cut(id);
  });
}

void Nemesis::boot_later(Host& host, Duration delay) {
  stage_.scheduler.after(delay, [this, &host] {
    if (stage_.now() >= dark_until_) host.boot();
  });
}

void Nemesis::in_storm(Duration delay, std::function<void()> event) {
  stage_.scheduler.after(delay, [this, event = std::move(event)] {
    if (storming_) event();
  });
}

}  // namespace keelhold::sim
