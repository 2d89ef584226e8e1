#include "sim/wipe_watch.hpp"

#include "fakes/fake_store.hpp"
#include "storage/checkpoint_file.hpp"
#include "storage/log_format.hpp"
#include "storage/numbered_files.hpp"
#include "sim/seat_stores.hpp"

namespace keelhold::sim {
namespace {

bool log_reaches(const Bytes& log, Height height) {
  MemoryFiles copy;
  copy.put("log", log);
  bool reaches = false;
  read_frames(*copy.open("log").value(), [&](ByteView bytes) {
    const auto record = decode<LogRecord>(bytes);
    const auto* logged = record ? std::get_if<LoggedBlock>(&*record) : nullptr;
    reaches = reaches || (logged != nullptr && logged->block.height >= height);
    return true;
  });
  return reaches;
}

// A power cut now would leave the block, or a later state.
bool has_synced(const MemoryFiles& files, Height height) {
  return std::ranges::any_of(files.names(), [&](const std::string& name) {
    const Bytes* synced = files.peek_synced(name);
    if (synced == nullptr) return false;
    if (const auto checkpoint = number_in(name, checkpoint_prefix)) return *checkpoint >= height.value;
    return number_in(name, log_prefix) && log_reaches(*synced, height);
  });
}

// The height after the last one at which the incarnation is known to have filled its seat, if it ever did.
std::optional<Height> handover_from(const AgreementWatch& watch, Seat seat, Incarnation incarnation) {
  for (u64 height = watch.newest() != nullptr ? watch.newest()->height.value + 1 : 0; height-- > 0;) {
    const BlockHeader* header = watch.header_at({height});
    if (header != nullptr && header->roster[seat] == incarnation) return Height{height + 1};
  }
  return std::nullopt;
}

}  // namespace

WipeWatch::WipeWatch(World& world)
    : world_(world),
      next_on_door_send_(world.stage.network.on_door_send),
      said_(world.seats.size(), Roster(world.seats.size())) {
  world.stage.network.on_door_send = [this](const FakeNode& door, const FromDoor& message) {
    on_door_send(door, message);
    if (next_on_door_send_) next_on_door_send_(door, message);
  };
  world.stage.watch.on_wiped = [this](Seat seat, Incarnation incarnation) { on_wiped(seat, incarnation); };
  world.stage.on_wipe = [this](const Lease& last, const MemoryFiles& files) { check_segments(last, files); };
}

WipeWatch::~WipeWatch() {
  world_.stage.network.on_door_send = next_on_door_send_;
  world_.stage.watch.on_wiped = nullptr;
  world_.stage.on_wipe = nullptr;
}

void WipeWatch::on_door_send(const FakeNode& door, const FromDoor& message) {
  const auto* standing = std::get_if<DoorStanding>(&message);
  if (standing == nullptr || !standing->synced) return;
  const Roster& roster = standing->synced->header.roster;
  Roster& said = said_[door.lease().terms.seat];
  for (std::size_t seat = 0; seat < std::min(roster.size(), said.size()); ++seat)
    said[seat] = std::max(said[seat], roster[seat]);
}

void WipeWatch::on_wiped(Seat seat, Incarnation incarnation) {
  Stage& stage = world_.stage;
  const auto has_said = [&](const Roster& said) { return said[seat] > incarnation; };
  if (std::cmp_greater_equal(std::ranges::count_if(said_, has_said), stage.cluster().quorum())) return;
  const auto handover = handover_from(stage.watch, seat, incarnation);
  if (!handover) return;
  const auto holders = std::ranges::count_if(world_.seats, [&](const auto& other) {
    return has_said(said_[other->seat()]) || world_.is_harmed_since(other->seat(), stage.now()) ||
           std::ranges::any_of(other->rooms(), [&](const SeatMachines::Room& room) {
             return has_synced(room.disk().files, *handover);
           });
  });
  if (std::cmp_greater_equal(holders, stage.cluster().quorum())) return;
  stage.fail("replica {}.{} was wiped while only {} seats had its handover on disk", seat, incarnation,
             holders);
}

void WipeWatch::check_segments(const Lease& last, const MemoryFiles& wiped) {
  Stage& stage = world_.stage;
  const LeaseTerms& terms = last.terms;
  if (terms.role != Role::replica) return;
  // What it sealed after its handover, its successor seals too.
  const auto handover = handover_from(stage.watch, terms.seat, terms.incarnation);
  const BlockHeader* header = handover ? stage.watch.header_at(*handover) : nullptr;
  if (header == nullptr || world_.is_harmed_since(terms.seat, start_of_time)) return;
  const SegmentNumber sealed = header->journal_size / stage.cluster().segment_entries();
  for (const std::string& name : wiped.names()) {
    const auto object = object_in_file(name);
    if (!object || TreeShape(stage.cluster()).end_segment(object->id.node) > sealed) continue;
    SeatMachines& own = *world_.seats[terms.seat];
    const auto has_it = [&](const MemoryFiles& files) {
      return &files != &wiped && files.peek_synced(name) != nullptr;
    };
    const auto stores_it = [&](SeatMachines& seat) {
      return std::ranges::any_of(stores_of(seat), [&](const MemoryFiles* store) { return has_it(*store); });
    };
    if (stores_it(own) ||
        std::ranges::any_of(own.rooms(), [&](const auto& room) { return has_it(room.disk().files); }))
      continue;
    const auto holders = std::ranges::count_if(world_.seats, [&](const auto& seat) {
      return stores_it(*seat) || world_.is_harmed_since(seat->seat(), start_of_time);
    });
    if (std::cmp_greater_equal(holders, stage.cluster().quorum())) continue;
    stage.fail("{} was wiped with its seat's last copy of {}, which only {} seats' stores had", name_of(last),
               name, holders);
  }
}

}  // namespace keelhold::sim
