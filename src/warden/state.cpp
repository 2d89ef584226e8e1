#include "warden/state.hpp"

#include <utility>

#include "warden/schedule.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "state";
constexpr std::size_t max_file_bytes = 16 * mib;

struct Stored {
  WardenState state;
  Digest checksum{};
};

}  // namespace

const ReplicaDisk* WardenState::replica(Incarnation incarnation) const {
  const auto found =
      std::ranges::find(replicas, incarnation, [](const ReplicaDisk& one) { return one.disk.incarnation; });
  return found == replicas.end() ? nullptr : &*found;
}

ReplicaDisk* WardenState::replica(Incarnation incarnation) {
  return const_cast<ReplicaDisk*>(std::as_const(*this).replica(incarnation));
}

void WardenState::forget_future(Time now) {
  const auto limit = [now](Time& time) { time = std::min(time, now); };
  for_each_disk(*this, [&](Disk& disk) {
    limit(disk.created);
    limit(disk.first_leased);
    limit(disk.ordered);
  });
  for (ReplicaDisk& one : replicas) limit(one.passed_at);
  if (!rebuild) return;
  limit(rebuild->since);
  limit(rebuild->last_start);
  if (rebuild->killed_first_at) limit(*rebuild->killed_first_at);
  if (rebuild->drain_ends)
    rebuild->drain_ends = std::min(*rebuild->drain_ends, now + Schedule::longest_drain);
}

Expected<> save_state(const WardenState& state, Files& files) {
  return write_atomically(files, file_name, encode(Stored{state, digest_of(state)}));
}

Expected<WardenState> load_state(const WardenSettings& settings, Files& files) {
  const auto bytes = read_whole(files, file_name, max_file_bytes);
  if (!bytes) return failure("cannot read the warden's state: {}", bytes.error().message);
  auto stored = decode<Stored>(*bytes);
  if (!stored || digest_of(stored->state) != stored->checksum)
    return failure("the warden's state is damaged");
  WardenState& state = stored->state;
  if (state.seat != settings.seat) return failure("this is the state of seat {}'s warden", state.seat);
  if (state.shard_segments != settings.shard_segments) {
    return failure("this seat's shards keep {} segments each, which cannot be changed", state.shard_segments);
  }
  bool in_pool =
      std::ranges::all_of(state.unsurveyed, [&](HostId host) { return host < settings.hosts.size(); });
  WardenState::for_each_disk(state, [&](const Disk& disk) {
    const auto [host, bay] = disk.place;
    in_pool = in_pool && host < settings.hosts.size() && bay < settings.hosts[host].bays;
  });
  if (!in_pool) return failure("a host or bay that holds one of the seat's disks has left the configuration");
  return std::move(state);
}

}  // namespace keelhold
