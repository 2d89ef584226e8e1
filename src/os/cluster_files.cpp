#include "os/cluster_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "base/text.hpp"
#include "os/descriptor.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_genesis_bytes = 1 * mib;
constexpr std::size_t max_key_file_bytes = 256 * mib;

Expected<> give_name(const std::string& partial, const std::filesystem::path& path, IfExists if_exists) {
  const unsigned flags = if_exists == IfExists::fail ? RENAME_NOREPLACE : 0;
  if (renameat2(AT_FDCWD, partial.c_str(), AT_FDCWD, path.c_str(), flags) == 0) return {};
  // NFS knows no such flag.
  if (errno == EINVAL && flags != 0 && link(partial.c_str(), path.c_str()) == 0 &&
      unlink(partial.c_str()) == 0)
    return {};
  if (errno == EEXIST && flags != 0)
    return failure("{} exists, and is never written over: name another file", path.string());
  return system_failure("cannot write", path.native());
}

}  // namespace

Expected<Bytes> load_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    const bool is_missing = errno == ENOENT || errno == ENOTDIR;
    const auto error = system_failure("cannot open", path.native());
    return is_missing ? error : unreadable(error);
  }
  Bytes bytes;
  // Growing by steps would touch an image's pages three times over.
  if (struct stat about{}; fstat(file.get(), &about) == 0)
    bytes.reserve(std::min(static_cast<std::size_t>(about.st_size), max_bytes));
  std::array<u8, 16 * kib> chunk{};
  while (bytes.size() <= max_bytes) {
    const ssize_t got = read(file.get(), chunk.data(), chunk.size());
    if (got < 0) return unreadable(system_failure("cannot read", path.native()));
    if (got == 0) return bytes;
    bytes.insert(bytes.end(), chunk.begin(), chunk.begin() + got);
  }
  return failure("{} is longer than the limit of {} bytes", path.string(), max_bytes);
}

Expected<std::string> load_text(const std::filesystem::path& path, std::size_t max_bytes) {
  const auto bytes = load_file(path, max_bytes);
  KEELHOLD_TRY(bytes);
  const auto text = as_text(*bytes);
  if (!text) return failure("{} {}", path.string(), text.error().message);
  return std::string(*text);
}

Expected<> let_everyone_enter(const std::filesystem::path& directory) {
  constexpr mode_t entering = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
  struct stat about{};
  if (stat(directory.c_str(), &about) == 0 &&
      ((about.st_mode & entering) == entering || chmod(directory.c_str(), about.st_mode | entering) == 0))
    return {};
  return system_failure("cannot let other users enter", directory.native());
}

Expected<> store_file(const std::filesystem::path& path, ByteView bytes, Readers readers,
                      IfExists if_exists) {
  std::vector<std::filesystem::path> public_folders;
  for (auto folder = path.parent_path();
       readers == Readers::everyone && folder.has_relative_path() && access(folder.c_str(), F_OK) != 0;
       folder = folder.parent_path())
    public_folders.push_back(folder);
  const auto files = open_disk_files(path.has_parent_path() ? path.parent_path() : ".");
  KEELHOLD_TRY(files);
  for (const std::filesystem::path& folder : public_folders) KEELHOLD_TRY(let_everyone_enter(folder));
  // A name of its own, so that neither a leftover nor another writer has a say in its bytes or its mode.
  std::string partial = fmt::format("{}{}-XXXXXX", path.native(), partial_suffix);
  const Descriptor made(mkostemp(partial.data(), O_CLOEXEC));
  if (!made) return system_failure("cannot create", path.native());
  const auto fill = [&]() -> Expected<> {
    // Before the file has its name, which is synced, so that it never has that name with the wrong mode.
    if (fchmod(made.get(), readers == Readers::everyone ? 0644 : 0600) != 0 && readers == Readers::everyone)
      return system_failure("cannot let others read", path.native());
    const auto file = (*files)->open(std::filesystem::path(partial).filename());
    KEELHOLD_TRY(file);
    KEELHOLD_TRY((*file)->write(0, bytes));
    KEELHOLD_TRY((*file)->sync());
    return give_name(partial, path, if_exists);
  };
  const Expected<> named = fill();
  if (!named) unlink(partial.c_str());
  return named.and_then([&] { return (*files)->sync_names(); });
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

Expected<SignedAddressList> load_address_list(const std::filesystem::path& directory) {
  const std::filesystem::path file = directory / address_list_name;
  if (access(file.c_str(), F_OK) != 0) return SignedAddressList{};
  const auto bytes = load_file(file, SignedAddressList::max_bytes);
  KEELHOLD_TRY(bytes);
  auto addresses = decode<SignedAddressList>(*bytes);
  if (!addresses)
    return failure("{} is not a list of addresses: copy it here again, or remove it", file.string());
  return addresses;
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
  const auto addresses = load_address_list(genesis_file.parent_path());
  KEELHOLD_TRY(addresses);
  if (!cluster->learn(*addresses)) {
    return failure("{} is not signed by this cluster's operators: copy it here again, or remove it",
                   (genesis_file.parent_path() / address_list_name).string());
  }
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

Expected<> store_key_seeds(const std::filesystem::path& path, std::span<const KeySeed> seeds,
                           IfExists if_exists) {
  return store_file(path, {reinterpret_cast<const u8*>(seeds.data()), seeds.size_bytes()}, Readers::owner,
                    if_exists);
}

Expected<Address> parse_address(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const auto ip = IpAddress::parse(std::string(host));
  const char* const end = text.data() + text.size();
  u16 port = 0;
  if (colon != std::string_view::npos && ip && has_brackets == (host.find(':') != std::string_view::npos)) {
    const auto parsed = std::from_chars(text.data() + colon + 1, end, port);
    if (parsed.ec == std::errc{} && parsed.ptr == end) return Address{*ip, port};
  }
  return failure("\"{}\" is not an address like 127.0.0.1:7000 or [::1]:7000", text);
}

}  // namespace keelhold
