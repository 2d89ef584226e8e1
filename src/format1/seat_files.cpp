#include "format1/seat_files.hpp"

#include "base/mirrored_file.hpp"
#include "format1/stored_warden.hpp"

namespace keelhold::format1 {
namespace {

constexpr std::size_t max_file_bytes = 16 * mib;

struct AgentsRecord {
  Digest cluster{};
  Term term = 0;
  u64 generation = 0;
  Digest state{};
  SignedWardenList wardens;
  Seat seat = 0;
  Signature signature{};
  Bytes contents;
  Bytes padding;
};

struct WardensMarks {
  std::vector<BayMark> marks;
  bool in_doubt = false;
};

struct AgentsMarks {
  Digest cluster{};
  Seat seat = 0;
  Term term = 0;
  std::vector<BayMark> marks;
  Signature signature{};
};

Expected<std::optional<Bytes>> read_contents(Files& home, const std::string& name) {
  auto file = read_mirrored(home, name, max_file_bytes);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  if (!file) return std::nullopt;
  return std::move(file->contents);
}

template <class T>
Expected<std::optional<T>> read(Files& home, const std::string& name) {
  const auto contents = read_contents(home, name);
  KEELHOLD_TRY(contents);
  if (!*contents) return std::nullopt;
  auto value = decode<T>(**contents);
  if (!value) return failure("the file `{}` is of neither format 1 nor 2", name);
  return std::move(*value);
}

template <Format format>
WardenState lasting_part(const StoredWarden<format>& stored) {
  WardenState state{.last_serial = stored.last_serial,
                    .generation = stored.generation,
                    .term = stored.term,
                    .wardens = stored.wardens,
                    .announced = stored.announced,
                    .has_regained_history = stored.has_regained_history,
                    .own_bays = stored.own_bays,
                    .seated = stored.seated,
                    .last_incarnation = stored.last_incarnation,
                    .rebuilds = stored.rebuilds,
                    .resumes = stored.resumes,
                    .vaults = {stored.last_vault_incarnation, stored.vault_rebuilds},
                    .doors = {stored.last_door_incarnation, stored.door_rebuilds},
                    .wiped = stored.wiped,
                    .crashes = stored.crashes,
                    .latest_lease_start = stored.latest_lease_start,
                    .postdated_until = stored.postdated_until};
  for (const auto& replica : stored.replicas) state.replicas.push_back(replica.disk.leases);
  if constexpr (format == 2) state.last_vault_host = stored.last_vault_host;
  return state;
}

Expected<std::optional<WardenState>> decode_state(ByteView bytes, std::string_view name, Format format) {
  auto state = format == 1 ? decode<StoredWarden<1>>(bytes).map(lasting_part<1>)
                           : decode<StoredWarden<2>>(bytes).map(lasting_part<2>);
  if (!state) return failure("the file `{}` is not of format {}", name, format);
  return std::move(*state);
}

}  // namespace

Expected<std::optional<WardenState>> read_warden_state(Files& home, Format format) {
  const auto contents = read_contents(home, "state");
  KEELHOLD_TRY(contents);
  if (!*contents) return std::nullopt;
  return decode_state(**contents, "state", format);
}

Expected<std::optional<WitnessedWardens>> read_witnessed_wardens(Files& home) {
  return read<AgentsRecord>(home, "warden-record").map([](const std::optional<AgentsRecord>& record) {
    return record ? std::optional(WitnessedWardens{record->term, record->wardens}) : std::nullopt;
  });
}

Expected<std::optional<WardenState>> read_known_state(Files& home, const Digest& cluster, Format format) {
  auto own = read_warden_state(home, format);
  if (!own || *own) return own;
  const auto record = read<AgentsRecord>(home, "warden-record");
  KEELHOLD_TRY(record);
  if (!*record || (*record)->cluster != cluster || (*record)->contents.empty()) return std::nullopt;
  return decode_state((*record)->contents, "warden-record", format);
}

Expected<Incarnation> read_seated(Files& home, const Digest& cluster, Format format) {
  return read_known_state(home, cluster, format).map([](const std::optional<WardenState>& state) {
    return state ? state->seated : Incarnation{};
  });
}

Expected<std::vector<BayMark>> read_marks(Files& home) {
  const auto wardens = read<WardensMarks>(home, "marks");
  KEELHOLD_TRY(wardens);
  if (*wardens) return (*wardens)->marks;
  return read<AgentsMarks>(home, "warden-marks").map([](const std::optional<AgentsMarks>& agents) {
    return agents ? agents->marks : std::vector<BayMark>{};
  });
}

}  // namespace keelhold::format1
