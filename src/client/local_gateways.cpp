#include "client/local_gateways.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/hash.hpp"
#include "os/cluster_files.hpp"
#include "os/private_files.hpp"

namespace keelhold {
namespace {

constexpr const char* free_id_file = "lowest-free-id";
// Byte 0 of the lock file stands for that file and the notes on unnamed requests, and byte g + 1 for gateway
// g.
constexpr const char* lock_file = "locks";
constexpr Duration free_id_patience = 30s;

Bytes with_checksum(TransferId id) {
  Bytes bytes = encode(id);
  append_encoded(bytes, sha256({bytes}));
  return bytes;
}

}  // namespace

Expected<LocalGateways> LocalGateways::open_without_keys(const std::filesystem::path& directory) {
  auto cluster = load_cluster(directory / "genesis");
  KEELHOLD_TRY(cluster);
  const std::filesystem::path state_directory = directory / "gateways";
  KEELHOLD_TRY(make_private_directory(state_directory));
  return LocalGateways(std::move(*cluster), state_directory);
}

Expected<LocalGateways> LocalGateways::open(const std::filesystem::path& cluster_directory) {
  auto local = open_without_keys(cluster_directory);
  KEELHOLD_TRY(local);
  auto seeds = load_key_seeds(cluster_directory / "keys" / "gateways");
  KEELHOLD_TRY(seeds);
  local->seeds_ = std::move(*seeds);
  local->has_all_keys_ = true;
  return local;
}

Expected<LocalGateways> LocalGateways::open(const std::filesystem::path& directory, GatewayId gateway,
                                            const SigningKey& key) {
  auto local = open_without_keys(directory);
  KEELHOLD_TRY(local);
  local->first_ = gateway;
  local->seeds_ = {key.seed()};
  return local;
}

Expected<SigningKey> LocalGateways::key(GatewayId gateway) const {
  if (gateway < first_ || gateway - first_ >= count())
    return failure("there is no key for gateway {}: the directory has {}", gateway, count());
  return SigningKey(seeds_[gateway - first_]);
}

Expected<GatewayId> LocalGateways::default_for(AccountId account) const {
  const Opening& opening = cluster_.genesis().opening;
  const auto institution = static_cast<InstitutionId>(account % opening.institutions);
  if (institution >= opening.gateways) return failure("institution {} has no gateway", institution);
  return opening.gateways - 1 - (opening.gateways - 1 - institution) % opening.institutions;
}

std::filesystem::path LocalGateways::outbox_file(GatewayId gateway) const {
  return state_directory_ / fmt::format("outbox-{}.sqlite", gateway);
}

// Holds no descriptor if another process has the lock all along.
Expected<Descriptor> LocalGateways::lock(u64 first_byte, u64 bytes, Duration patience) const {
  const std::filesystem::path path = state_directory_ / lock_file;
  Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file) return system_failure("cannot open", path.string());
  const flock range{.l_type = F_WRLCK,
                    .l_whence = SEEK_SET,
                    .l_start = static_cast<off_t>(first_byte),
                    .l_len = static_cast<off_t>(bytes)};
  const auto give_up = std::chrono::steady_clock::now() + patience;
  while (::fcntl(file.get(), F_OFD_SETLK, &range) != 0) {
    if (errno != EAGAIN && errno != EACCES) return system_failure("cannot lock", path.string());
    if (std::chrono::steady_clock::now() >= give_up) return Descriptor();
    std::this_thread::sleep_for(5ms);
  }
  return file;
}

Expected<Descriptor> LocalGateways::claim(GatewayId first, std::size_t count, Duration patience) const {
  auto held = lock(u64{first} + 1, count, patience);
  if (!held || *held) return held;
  return failure("another `bench`, `transfer` or `gateway` is acting as {}: wait for it to end",
                 count == 1 ? fmt::format("gateway {}", first) : "one of these gateways");
}

Expected<bool> LocalGateways::claim_unnamed_requests(GatewayId gateway) const {
  const Opening& opening = cluster_.genesis().opening;
  if (!has_all_keys_ || gateway >= opening.gateways) return false;
  // Not beside the outbox, or both would be lost together and another gateway would pay its keys again.
  const std::filesystem::path note =
      state_directory_.parent_path() / fmt::format("default-gateway-{}", gateway % opening.institutions);
  const auto held = lock(0, 1, free_id_patience);
  KEELHOLD_TRY(held);
  if (!*held) return failure("another process keeps {} locked", state_directory_.string());
  const Bytes own = with_checksum(gateway);
  if (::access(note.c_str(), F_OK) == 0 || errno != ENOENT) {
    const auto noted = load_file(note, kib);
    KEELHOLD_TRY(noted);
    if (*noted != own) return false;
  }
  // Also if it is there, since its writer may have ended before the sync.
  KEELHOLD_TRY(store_file(note, own, Readers::owner));
  return true;
}

Expected<TransferId> LocalGateways::lowest_free_id() const {
  const std::filesystem::path path = state_directory_ / free_id_file;
  if (!std::filesystem::exists(path)) return 1;
  const auto bytes = load_file(path, sizeof(TransferId) + sizeof(Digest));
  KEELHOLD_TRY(bytes);
  const auto id = decode<TransferId>(ByteView(*bytes).first(std::min(bytes->size(), sizeof(TransferId))));
  if (!id || *bytes != with_checksum(*id))
    return failure("{} is damaged: delete it, while no `bench` runs", path.string());
  return *id;
}

Expected<TransferId> LocalGateways::raise_lowest_free_id(
    const std::function<TransferId(TransferId)>& raise) const {
  const auto held = lock(0, 1, free_id_patience);
  KEELHOLD_TRY(held);
  if (!*held) return failure("another process keeps {} locked", state_directory_.string());
  const auto before = lowest_free_id();
  KEELHOLD_TRY(before);
  const TransferId after = std::max(*before, raise(*before));
  if (after != *before)
    KEELHOLD_TRY(store_file(state_directory_ / free_id_file, with_checksum(after), Readers::owner));
  return after;
}

Expected<TransferId> LocalGateways::reserve_block() const {
  return raise_lowest_free_id([](TransferId free) { return free + 2 * ids_per_block; })
      .map([](TransferId free) { return free - ids_per_block; });
}

Expected<> LocalGateways::reserve_from(TransferId id) const {
  KEELHOLD_TRY(raise_lowest_free_id([id](TransferId /*free*/) { return id + ids_per_block; }));
  return {};
}

}  // namespace keelhold
