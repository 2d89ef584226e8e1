#include "sim/segment_faults.hpp"

#include "fakes/fake_store.hpp"
#include "sim/audit.hpp"
#include "sim/seat_stores.hpp"

namespace keelhold::sim {

SegmentFaults::SegmentFaults(World& world) : world_(world), stage_(world.stage), random_(stage_.random()) {
  if (world_.plan.has_segment_faults) strike_later();
}

void SegmentFaults::strike_later() {
  stage_.scheduler.after(random_.between(0ms, 1200ms), [this] {
    if (!storming_) return;
    (this->*random_.one_of({&SegmentFaults::flip_bits, &SegmentFaults::flip_bits, &SegmentFaults::fail_reads,
                            &SegmentFaults::take_vault, &SegmentFaults::fill_stores,
                            &SegmentFaults::slow_stores, &SegmentFaults::lose_store}))();
    strike_later();
  });
}

// Each seat is damaged only in a chunk that it shares with fewer than f others, or in its rows. So of 2f + 1
// seats f more may lose everything.
void SegmentFaults::flip_bits() {
  if (world_.sealed() == 0) return;
  const SegmentNumber number = random_.below(world_.sealed());
  const auto holders = std::ranges::count_if(world_.seats, [&](const auto& seat) {
    return !world_.is_faulty(seat->seat()) && fakes::synced_segments(seat->store()).contains(number);
  });
  if (std::cmp_less(holders, stage_.cluster().quorum())) return;

  const TreeShape shape(stage_.cluster());
  const u64 percent = random_.one_of<u64>({50, 100, 100});
  stage_.note("bits of segment {} flip in {}% of the seats", number, percent);
  stage_.count(percent == 100 ? "segments damaged in every seat" : "segments damaged in some seats");
  const auto flip_in = [&](MemoryFiles& files, Seat seat) {
    const auto file = fakes::segment_file(files, number);
    const auto chunk = file ? fakes::chunk_extent(shape, files, *file, seat % shape.chunks()) : std::nullopt;
    if (!chunk) return;
    const u64 size = files.peek(*file)->size();
    const u64 at = random_.percent(90) ? chunk->offset + random_.below(chunk->size) : size - 1;
    if (at < size) files.flip_bit(*file, 8 * at + random_.below(8));
  };
  for (const auto& seat : world_.seats) {
    if (!random_.percent(percent)) continue;
    for (MemoryFiles* store : stores_of(*seat)) flip_in(*store, seat->seat());
    for (const Room& room : seat->rooms()) flip_in(room.disk().files, seat->seat());
    if (const auto index = fakes::newest_file(seat->store(), ObjectKind::index, shape.over(number, 1));
        index && random_.percent(20)) {
      if (const u64 size = seat->store().peek(*index)->size(); size > 0)
        seat->store().flip_bit(*index, random_.below(8 * size));
    }
  }
}

void SegmentFaults::fail_reads() {
  const u64 percent = random_.one_of<u64>({30, 100});
  const Time until = stage_.now() + random_.between(100ms, 8s);
  stage_.note("{}% of the stores' reads fail for a while", percent);
  stage_.count("spells of unreadable stores");
  for (const auto& seat : world_.seats) {
    for (MemoryFiles* store : stores_of(*seat)) {
      store->set_unreadable(
          [this, percent, until] { return storming_ && stage_.now() < until && random_.percent(percent); });
    }
  }
}

void SegmentFaults::fill_stores() {
  const Time until = stage_.now() + random_.between(100ms, 8s);
  for (const auto& seat : world_.seats) {
    if (!random_.percent(50)) continue;
    stage_.note("the store of seat {} is full for a while", seat->seat());
    stage_.count("full stores");
    stage_.stores_full_until[seat->seat()] = until;
  }
}

// Each job of a vault waits for its store.
void SegmentFaults::slow_stores() {
  const Duration slowest = random_.one_of<Duration>({50ms, 500ms, 3s});
  for (const auto& seat : world_.seats) {
    for (const Room& room : vault_rooms(seat->seat())) {
      if (room.process() == nullptr || !random_.percent(60)) continue;
      stage_.note("{} waits up to {:.2f} s for its store", name_of(room.process()->lease()),
                  in_seconds(slowest));
      stage_.count("slow stores");
      FakeRuntime& runtime = room.process()->runtime();
      runtime.options().longest_job = slowest;
      runtime.post(random_.between(100ms, 8s), [&runtime, usual = stage_.job_times.longest_job] {
        runtime.options().longest_job = usual;
      });
    }
  }
}

void SegmentFaults::lose_store() {
  const auto seat = static_cast<Seat>(random_.below(world_.seats.size()));
  if (!world_.admit_fault(seat, stage_.now())) return;
  stage_.note("the store of seat {} is lost", seat);
  stage_.count("stores lost");
  world_.note_spoiled_store(seat);
  for (MemoryFiles* store : stores_of(*world_.seats[seat])) store->wipe();
}

// It offers its checker false objects, and tells its warden that all is well.
void SegmentFaults::take_vault() {
  const auto seat = static_cast<Seat>(random_.below(world_.seats.size()));
  const std::vector<Room> rooms = vault_rooms(seat);
  if (rooms.empty()) return;
  const Room room = random_.pick(rooms);
  Process* process = room.process();
  if (process == nullptr || !world_.admit_fault(seat, stage_.now())) return;
  stage_.note("{} turns hostile", name_of(process->lease()));
  stage_.count("hostile vaults");
  room.disk().spoiled = true;
  if (random_.percent(50)) {
    for (u64 files = random_.between(1, 3); files > 0; --files) leave_junk(seat);
    if (random_.percent(50)) return room.host->crash(room.bay, "it crashed");
  }
  process->store()->tamper = [this](Offer& offer) {
    stage_.count("false objects offered");
    if (offer.entries.empty()) {
      offer.children.at(random_.below(offer.children.size()))[0] ^= 1;
    } else {
      offer.entries[random_.below(offer.entries.size())] ^= 1;
    }
  };
  process->hooks.report = [process](FromProcess report) {
    std::get<VaultReport>(report) = {.serving = true, .sealed = 1U << 30, .confirmed_below = 1U << 30};
    process->report(std::move(report));
  };
}

// As if the checker were broken too: an empty or false file, under the next free name of a true object.
void SegmentFaults::leave_junk(Seat seat) {
  const MemoryFiles& other = random_.pick(world_.seats)->store();
  const std::vector<std::string> files = other.names();
  if (files.empty()) return;
  const std::string& file = random_.pick(files);
  const auto genuine = object_in_file(file);
  if (!genuine) return;
  MemoryFiles& store = world_.seats[seat]->store();
  ObjectName name{genuine->id};
  while (store.peek(file_name_of(name)) != nullptr) ++name.copy;
  Bytes junk = random_.percent(50) ? *other.peek(file) : Bytes{};
  if (!junk.empty()) junk[random_.below(junk.size())] ^= 1;
  stage_.note("the store of seat {} gets junk as {}", seat, file_name_of(name));
  stage_.count("junk objects");
  world_.note_spoiled_store(seat);
  store.put(file_name_of(name), std::move(junk));
}

void SegmentFaults::calm() {
  storming_ = false;
  stage_.stores_full_until.clear();
  sealed_at_calm_ = world_.sealed();
}

bool SegmentFaults::has_healed() const {
  const auto has_alarm = [](const Room& room) {
    const VaultReport report = room.process() != nullptr ? room.process()->vault()->report() : VaultReport{};
    return !report.damaged.empty() || !report.lost.empty() || report.trouble != StoreTrouble::none;
  };
  return std::ranges::all_of(world_.seats, [&](const auto& seat) {
    return std::ranges::none_of(vault_rooms(seat->seat()), has_alarm) &&
           std::ranges::all_of(stores_of(*seat), [&](const MemoryFiles* store) {
             return is_whole(stage_.cluster(), *store, sealed_at_calm_);
           });
  });
}

std::vector<SegmentFaults::Room> SegmentFaults::vault_rooms(Seat seat) const {
  std::vector<Room> rooms = world_.seats[seat]->rooms();
  std::erase_if(rooms, [](const Room& room) { return room.host->role() != Role::vault; });
  return rooms;
}

}  // namespace keelhold::sim
