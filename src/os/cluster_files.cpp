#include "os/cluster_files.hpp"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "os/descriptor.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_genesis_bytes = 1 * mib;
constexpr std::size_t max_key_file_bytes = 256 * mib;

}  // namespace

Expected<Bytes> load_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    const bool is_missing = errno == ENOENT || errno == ENOTDIR;
    const auto error = system_failure("cannot open", path.native());
    return is_missing ? error : unreadable(error);
  }
  Bytes bytes;
  std::array<u8, 16 * kib> chunk{};
  while (bytes.size() <= max_bytes) {
    const ssize_t got = read(file.get(), chunk.data(), chunk.size());
    if (got < 0) return unreadable(system_failure("cannot read", path.native()));
    if (got == 0) return bytes;
    bytes.insert(bytes.end(), chunk.begin(), chunk.begin() + got);
  }
  return failure("{} is longer than the limit of {} bytes", path.string(), max_bytes);
}

Expected<> store_file(const std::filesystem::path& path, ByteView bytes, Readers readers) {
  const auto files = open_disk_files(path.has_parent_path() ? path.parent_path() : ".");
  KEELHOLD_TRY(files);
  const auto file = (*files)->create(path.filename().string() + std::string(partial_suffix));
  KEELHOLD_TRY(file);
  KEELHOLD_TRY((*file)->write(0, bytes));
  // Before the file has its name, which is synced, so that it never has that name with the wrong mode.
  if (readers == Readers::everyone && chmod((path.string() + std::string(partial_suffix)).c_str(), 0644) != 0)
    return system_failure("cannot let others read", path.native());
  return publish(**files, **file, path.filename());
}

Expected<SignedWardenList> load_warden_list(const std::filesystem::path& directory) {
  const std::filesystem::path file = directory / warden_list_name;
  // Only a list that is certainly absent says that no warden was ever replaced.
  if (access(file.c_str(), F_OK) != 0 && errno == ENOENT) return SignedWardenList{};
  const auto bytes = load_file(file, max_genesis_bytes);
  KEELHOLD_TRY(bytes);
  auto wardens = decode<SignedWardenList>(*bytes);
  if (!wardens) return failure("{} is not a list of wardens: copy it here again", file.string());
  return wardens;
}

std::filesystem::path withdrawal_file(const std::filesystem::path& directory, const Digest& cluster) {
  return directory / fmt::format("withdrawn-{}.motion", to_hex(cluster));
}

Expected<> check_not_withdrawn(const std::filesystem::path& directory, const Digest& cluster) {
  const std::filesystem::path file = withdrawal_file(directory, cluster);
  if (access(file.c_str(), F_OK) != 0) {
    if (errno == ENOENT) return {};
    return unreadable(system_failure("cannot look for", file.native()));
  }
  return failure("the operators have withdrawn this cluster's founding, so do not use it: see {}",
                 file.string());
}

Expected<Cluster> load_cluster(const std::filesystem::path& genesis_file) {
  const auto bytes = load_file(genesis_file, max_genesis_bytes);
  KEELHOLD_TRY(bytes);
  auto genesis = decode<Genesis>(*bytes);
  if (!genesis) return failure("{} is not a genesis file", genesis_file.string());
  KEELHOLD_TRY(check_not_withdrawn(genesis_file.parent_path(), digest_of(*genesis)));
  auto wardens = load_warden_list(genesis_file.parent_path());
  KEELHOLD_TRY(wardens);
  auto cluster = Cluster::from(std::move(*genesis), std::move(*wardens));
  if (!cluster) return failure("{}: {}", genesis_file.string(), cluster.error().message);
  return cluster;
}

Expected<std::vector<KeySeed>> load_key_seeds(const std::filesystem::path& path) {
  const auto bytes = load_file(path, max_key_file_bytes);
  KEELHOLD_TRY(bytes);
  if (bytes->size() % sizeof(KeySeed) != 0) return failure("{} is not a key file", path.string());
  std::vector<KeySeed> seeds(bytes->size() / sizeof(KeySeed));
  std::ranges::copy(*bytes, reinterpret_cast<u8*>(seeds.data()));
  return seeds;
}

Expected<SigningKey> load_key(const std::filesystem::path& path, std::size_t index) {
  const auto seeds = load_key_seeds(path);
  KEELHOLD_TRY(seeds);
  if (index >= seeds->size())
    return failure("{} has {} keys, so none with number {}", path.string(), seeds->size(), index);
  return SigningKey((*seeds)[index]);
}

Expected<> store_key_seeds(const std::filesystem::path& path, std::span<const KeySeed> seeds) {
  return store_file(path, {reinterpret_cast<const u8*>(seeds.data()), seeds.size_bytes()}, Readers::owner);
}

Expected<Address> parse_address(std::string_view text) {
  const std::size_t colon = text.find(':');
  const char* const end = text.data() + text.size();
  in_addr ip{};
  u16 port = 0;
  if (colon != std::string_view::npos &&
      inet_pton(AF_INET, std::string(text.substr(0, colon)).c_str(), &ip) == 1) {
    const auto parsed = std::from_chars(text.data() + colon + 1, end, port);
    if (parsed.ec == std::errc{} && parsed.ptr == end) return Address{ntohl(ip.s_addr), port};
  }
  return failure("\"{}\" is not an address like 127.0.0.1:7000", text);
}

}  // namespace keelhold
