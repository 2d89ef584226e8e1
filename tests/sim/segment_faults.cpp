#include "sim/segment_faults.hpp"

#include "history/segment_file.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 entry_bytes = JournalEntry::encoded_bytes;

}  // namespace

SegmentFaults::SegmentFaults(World& world) : world_(world), stage_(world.stage), random_(stage_.random()) {
  if (world_.plan.has_segment_faults) strike_later();
}

void SegmentFaults::strike_later() {
  stage_.scheduler.after(random_.between(0s, 2s), [this] {
    if (!storming_) return;
    (this->*random_.one_of({&SegmentFaults::flip_bits, &SegmentFaults::flip_bits, &SegmentFaults::fail_reads,
                            &SegmentFaults::take_vault}))();
    strike_later();
  });
}

// Each seat is damaged only in entries of its own, so of 2f + 1 seats f more may lose everything.
void SegmentFaults::flip_bits() {
  if (sealed() == 0) return;
  const std::string name = segment_name(random_.below(sealed()));
  const auto has_it = [&](const Room& room) { return room.disk().files.peek_synced(name) != nullptr; };
  const auto holders = std::ranges::count_if(world_.seats, [&](const auto& seat) {
    return !world_.is_faulty(seat->seat()) && std::ranges::any_of(vault_rooms(seat->seat()), has_it);
  });
  if (std::cmp_less(holders, stage_.cluster().quorum())) return;

  const SegmentLayout layout(stage_.cluster());
  const u64 percent = random_.one_of<u64>({50, 100, 100});
  stage_.note("bits of {} flip in {}% of the seats", name, percent);
  stage_.count(percent == 100 ? "segments damaged in every seat" : "segments damaged in some seats");
  const u64 seats = world_.seats.size();
  for (const auto& seat : world_.seats) {
    if (!random_.percent(percent)) continue;
    for (const Room& room : seat->rooms()) {
      if (!has_it(room) || room.disk().files.peek(name) == nullptr) continue;
      const u64 entry = random_.below(layout.entries / seats) * seats + seat->seat();
      const u64 at = random_.percent(90) ? entry * entry_bytes + random_.below(entry_bytes)
                                         : layout.entry_bytes() + entry * entry_checksum_bytes;
      if (at < room.disk().files.peek(name)->size())
        room.disk().files.flip_bit(name, 8 * at + random_.below(8));
    }
  }
}

void SegmentFaults::fail_reads() {
  const u64 percent = random_.one_of<u64>({30, 100});
  const Time until = stage_.now() + random_.between(100ms, 8s);
  stage_.note("{}% of the vaults' reads fail for a while", percent);
  stage_.count("spells of unreadable vaults");
  for (Seat seat = 0; seat < world_.seats.size(); ++seat) {
    for (const Room& room : vault_rooms(seat)) {
      room.disk().failing = true;
      room.disk().files.set_unreadable(
          [this, percent, until] { return storming_ && stage_.now() < until && random_.percent(percent); });
    }
  }
}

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
  for (u64 files = random_.between(1, 3); files > 0; --files) leave_file(room, process->grant().range);
  if (random_.percent(50)) return room.host->crash(room.bay, "it crashed");
  process->hooks.report = [process](FromProcess report) {
    std::get<VaultReport>(report).held_below = process->grant().range.end;
    process->report(std::move(report));
  };
}

// An empty file, or a false segment whose checksums are all in order.
void SegmentFaults::leave_file(const Room& room, SegmentRange range) {
  const SegmentNumber number =
      random_.percent(50) ? range.end - 1 : random_.between(range.first, std::max(range.first, sealed()) + 2);
  Bytes file;
  if (random_.percent(50)) {
    const SegmentLayout layout(stage_.cluster());
    if (const Bytes* genuine = room.disk().files.peek(segment_name(number))) file = *genuine;
    file.resize(layout.entry_bytes());
    file[random_.below(file.size())] ^= 1;
    const Bytes derived = derive_segment(layout, std::make_shared<const Bytes>(file)).derived;
    file.insert(file.end(), derived.begin(), derived.end());
  }
  room.disk().files.put(segment_name(number), std::move(file));
}

void SegmentFaults::calm() {
  storming_ = false;
  newest_at_calm_.resize(world_.seats.size());
  for (Seat seat = 0; seat < world_.seats.size(); ++seat) {
    for (const Room& room : vault_rooms(seat))
      newest_at_calm_[seat] = std::max(newest_at_calm_[seat], room.disk().last_lease->terms.incarnation);
  }
}

bool SegmentFaults::has_healed() const {
  if (!world_.plan.has_segment_faults) return true;
  for (Seat seat = 0; seat < world_.seats.size(); ++seat) {
    for (const Room& room : vault_rooms(seat)) {
      if (room.disk().last_lease->terms.incarnation <= newest_at_calm_[seat]) return false;
      if (room.process() != nullptr && room.process()->vault()->report().damaged > 0) return false;
    }
  }
  return true;
}

std::vector<SegmentFaults::Room> SegmentFaults::vault_rooms(Seat seat) const {
  std::vector<Room> rooms = world_.seats[seat]->rooms();
  std::erase_if(rooms, [](const Room& room) { return room.host->role() != Role::vault; });
  return rooms;
}

SegmentNumber SegmentFaults::sealed() const {
  const BlockHeader* newest = stage_.watch.newest();
  return newest == nullptr ? 0 : newest->journal_size / stage_.cluster().segment_entries();
}

}  // namespace keelhold::sim
