#include "warden/state.hpp"

#include <utility>

#include "base/record.hpp"
#include "warden/schedule.hpp"

namespace keelhold {
namespace {

constexpr const char* file_name = "state";
constexpr std::size_t max_file_bytes = 16 * mib;

// Under another number a host would get another's orders, such as a wipe. With fewer hosts, a majority need
// not meet the one that saved a later state.
Expected<> check_same_hosts(const std::vector<KnownHost>& known, const std::vector<PoolHost>& hosts) {
  for (std::size_t index = 0; index < known.size(); ++index) {
    const KnownHost& was = known[index];
    if (index >= hosts.size() || hosts[index].name != was.name || hosts[index].role != was.role) {
      return failure(
          "the configuration's host number {} must be the {} host {}: put it back, even if it is dead",
          index + 1, name_of(was.role), was.name);
    }
    const auto holder = std::ranges::find(hosts, was.key, &PoolHost::key);
    if (hosts[index].key != was.key && holder != hosts.end())
      return failure("the configuration gives {} the key of {}: put it back", holder->name, was.name);
  }
  return {};
}

Expected<LoadedRecord<WardenState>> read_state(Files& files) {
  auto file = load_record<WardenState>(files, file_name, max_file_bytes);
  if (!file) return in_context("cannot read the warden's state", file.error());
  return file;
}

}  // namespace

std::vector<KnownHost> known_hosts(const WardenSettings& settings) {
  std::vector<KnownHost> known;
  known.reserve(settings.hosts.size());
  for (const PoolHost& host : settings.hosts) known.push_back({host.name, host.role, host.key});
  return known;
}

const ReplicaDisk* WardenState::replica(Incarnation incarnation) const {
  const auto found =
      std::ranges::find(replicas, incarnation, [](const ReplicaDisk& one) { return one.disk.incarnation; });
  return found == replicas.end() ? nullptr : &*found;
}

ReplicaDisk* WardenState::replica(Incarnation incarnation) {
  return const_cast<ReplicaDisk*>(std::as_const(*this).replica(incarnation));
}

HostLife WardenState::life_of(const WardenSettings& settings, HostId host) const {
  const PublicKey& named = settings.hosts[host].key;
  HostLife life = lives.value && host < lives.value->size() ? (*lives.value)[host] : HostLife{};
  if (named != life.configured_key && named != life.key) life = {.key = named};
  life.configured_key = named;
  return life;
}

void WardenState::note_own_bay(Place place) {
  if (std::ranges::count(own_bays, place) == 0) own_bays.push_back(place);
}

void WardenState::forget_future(Time now) {
  const auto limit = [now](Time& time) { time = std::min(time, now); };
  for_each_disk(*this, [&](Disk& disk) {
    limit(disk.created);
    limit(disk.first_leased);
    limit(disk.ordered);
  });
  for (DoorBay& one : doors.bays) {
    if (one.drain_ends) one.drain_ends = std::min(*one.drain_ends, now + Schedule::longest_door_drain);
  }
  for (ReplicaDisk& one : replicas) limit(one.passed_at);
  for (Time& crash : crashes.latest) limit(crash);
  if (announced) limit(*announced);
  for (HostLife& life : lives.value ? std::span(*lives.value) : std::span<HostLife>()) {
    if (life.made) limit(*life.made);
    if (life.spent) limit(*life.spent);
  }
  if (!rebuild) return;
  limit(rebuild->since);
  limit(rebuild->last_start);
  if (rebuild->killed_first_at) limit(*rebuild->killed_first_at);
  if (rebuild->drain_ends)
    rebuild->drain_ends = std::min(*rebuild->drain_ends, now + Schedule::longest_drain);
}

// Unlike WardenList::covers(), it lets two keys for one term pass. Their seat is faulty until it is replaced
// again, and whoever holds an abandoned motion must not be able to stop the other seats with it.
bool carries_news_of(const WardenList& own, const WardenList& other) {
  return std::ranges::all_of(other.appointments, [&](const Appointment& theirs) {
    const auto found = std::ranges::find(own.appointments, theirs.seat, &Appointment::seat);
    return found != own.appointments.end() && found->term >= theirs.term;
  });
}

Expected<> save_state(const WardenState& state, Files& files) {
  return write_mirrored(files, file_name, encode(state));
}

Expected<bool> repair_state(Files& files) {
  const auto file = read_state(files);
  KEELHOLD_TRY(file);
  if (!file->value) return failure("the warden's state is missing or damaged");
  if (file->state == RecordState::needs_repair) KEELHOLD_TRY(save_state(*file->value, files));
  return file->state == RecordState::needs_repair;
}

Expected<> check_belongs(const WardenState& state, const WardenSettings& settings) {
  if (state.seat != settings.seat) return failure("this is the state of seat {}'s warden", state.seat);
  KEELHOLD_TRY(check_same_hosts(state.configured, settings.hosts));
  bool in_pool =
      std::ranges::all_of(state.unsurveyed, [&](HostId host) { return host < settings.hosts.size(); });
  in_pool = in_pool && state.vault.last_host.value_or(0) < settings.hosts.size();
  WardenState::for_each_disk(state, [&](const Disk& disk) {
    const auto [host, bay] = disk.place;
    in_pool = in_pool && host < settings.hosts.size() && bay < settings.hosts[host].bays;
  });
  if (!in_pool) return failure("a host or bay that holds one of the seat's disks has left the configuration");
  return {};
}

Expected<bool> has_state(Files& files) {
  return read_state(files).map([](const LoadedRecord<WardenState>& file) { return file.value.has_value(); });
}

Expected<WardenState> load_state(const WardenSettings& settings, Files& files) {
  auto file = read_state(files);
  KEELHOLD_TRY(file);
  if (file->state == RecordState::missing) return failure("the warden has no state");
  if (!file->value) return failure("the warden's state is damaged: neither copy matches its checksum");
  KEELHOLD_TRY(check_belongs(*file->value, settings));
  return std::move(*file->value);
}

}  // namespace keelhold
