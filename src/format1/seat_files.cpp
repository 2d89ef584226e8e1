#include "format1/seat_files.hpp"

#include "base/mirrored_file.hpp"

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

template <class T>
Expected<std::optional<T>> read(Files& home, const std::string& name) {
  const auto file = read_mirrored(home, name, max_file_bytes);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  if (!file) return std::nullopt;
  auto value = decode<T>(file->contents);
  if (!value) return failure("the file `{}` is not of format 1", name);
  return std::move(*value);
}

}  // namespace

Expected<std::optional<WardenState>> read_warden_state(Files& home) {
  return read<WardenState>(home, "state");
}

Expected<std::optional<WitnessedWardens>> read_witnessed_wardens(Files& home) {
  return read<AgentsRecord>(home, "warden-record").map([](const std::optional<AgentsRecord>& record) {
    return record ? std::optional(WitnessedWardens{record->term, record->wardens}) : std::nullopt;
  });
}

Expected<Incarnation> read_seated(Files& home, const Digest& cluster) {
  const auto own = read_warden_state(home);
  KEELHOLD_TRY(own);
  if (*own) return (*own)->seated;
  return read<AgentsRecord>(home, "warden-record").map([&](const std::optional<AgentsRecord>& record) {
    if (!record || record->cluster != cluster) return Incarnation{};
    const auto witnessed = decode<WardenState>(record->contents);
    return witnessed ? witnessed->seated : Incarnation{};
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
