#include "cluster/operator_keys.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "os/cluster_files.hpp"
#include "os/descriptor.hpp"
#include "os/random.hpp"

namespace keelhold {

namespace fs = std::filesystem;

namespace {

// systemd hands a warden's, a host's or a gateway's home to the unit's user only once, so a key that root
// makes there later would be of no use. No other directory's owner gets a key.
Expected<> hand_to_unit(const fs::path& key) {
  const fs::path folder = fs::absolute(key).lexically_normal().parent_path();
  const fs::path home = folder.filename() == "envelope-keys" ? folder.parent_path() : folder;
  struct stat owner{};
  if (::geteuid() != 0 || ::stat(home.c_str(), &owner) != 0 || owner.st_uid == 0) return {};
  const fs::path homes = home.parent_path().filename();
  if (homes != "wardens" && homes != "hosts" && homes != "keelhold-gateway") return {};
  // That user can write here, so it may have put a link to something else in the place of either.
  const auto hand_over = [&](int within, const fs::path& name) {
    Descriptor opened(::openat(within, name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    const bool is_done =
        opened && ::fchown(opened.get(), owner.st_uid, owner.st_gid) == 0 && ::fsync(opened.get()) == 0;
    return is_done ? std::move(opened) : Descriptor();
  };
  const Descriptor within = hand_over(AT_FDCWD, folder == home ? home / "." : folder);
  if (!within || !hand_over(within.get(), key.filename()))
    return system_failure("cannot give the owner of its directory", key.native());
  return {};
}

std::vector<fs::path> root_keys_in(const ClusterDirectory& directory, const Cluster& cluster) {
  std::vector<fs::path> files;
  for (std::size_t index = 0; index < cluster.genesis().operators.size(); ++index) {
    if (fs::exists(directory.operator_key(index))) files.push_back(directory.operator_key(index));
  }
  return files;
}

// Officers come and go, so their files have no fixed numbers.
std::vector<fs::path> officers_keys_in(const ClusterDirectory& directory, const Delegation& delegation) {
  std::vector<fs::path> files;
  std::error_code none;
  for (const fs::path& file : fs::directory_iterator(directory.keys(), none)) {
    const std::string name = file.filename();
    if (!name.starts_with("officer-") && !name.starts_with("operator-")) continue;
    const auto key = load_single_key(file);
    if (key && std::ranges::count(delegation.officers, key->public_key()) > 0) files.push_back(file);
  }
  return files;
}

}  // namespace

Expected<SigningKey> load_single_key(const fs::path& file) {
  const auto seeds = load_key_seeds(file);
  KEELHOLD_TRY(seeds);
  // A warden in office keeps its key twice.
  if (seeds->size() != 1 && (seeds->size() != 2 || seeds->front() != seeds->back()))
    return failure("{} is not one secret key: name a file that `keelhold admin make-key` wrote",
                   file.string());
  return SigningKey(seeds->front());
}

Expected<PublicKey> make_key(const fs::path& file) {
  const SigningKey key = fresh_key();
  KEELHOLD_TRY(store_key_seeds(file, {&key.seed(), 1}));
  KEELHOLD_TRY(hand_to_unit(file));
  // A host that is added makes its key after `join` has opened the folders above the homes.
  const fs::path homes = fs::absolute(file).parent_path().parent_path();
  if (homes.filename() == "hosts" && fs::exists(homes.parent_path() / "genesis"))
    KEELHOLD_TRY(let_everyone_enter(homes));
  return key.public_key();
}

Expected<OperatorKeys> load_operator_keys(const Delegation& signers, const std::vector<fs::path>& files) {
  const std::vector<PublicKey>& operators = signers.officers;
  OperatorKeys keys;
  for (const fs::path& file : files) {
    const auto key = load_single_key(file);
    KEELHOLD_TRY(key);
    const auto found = std::ranges::find(operators, key->public_key());
    if (found == operators.end() && signers.number > 0)
      return failure("{} is no officer's key in delegation {}, and only officers sign this", file.string(),
                     signers.number);
    if (found == operators.end()) {
      return failure(
          "{} is not an operator's key of this cluster: `keelhold admin show` lists those of a genesis file",
          file.string());
    }
    keys.emplace(static_cast<u16>(found - operators.begin()), *key);
  }
  return keys;
}

Expected<OperatorKeys> load_quorum_of_keys(const Cluster& cluster, const ClusterDirectory& directory,
                                           std::vector<fs::path> files, const Delegation& under) {
  const Delegation signers = staff_under(cluster.genesis(), under);
  if (files.empty())
    files = under.number > 0 ? officers_keys_in(directory, under) : root_keys_in(directory, cluster);
  auto keys = load_operator_keys(signers, files);
  if (!keys || keys->size() >= signers.threshold) return keys;
  return failure(
      "this needs the keys of {} {}, and has {}: name each with --key, or have them sign a motion "
      "(--propose)",
      signers.threshold, under.number > 0 ? "officers" : "operators", keys->size());
}

Expected<SigningKey> load_clerk_key(const Cluster& cluster, const ClusterDirectory& directory,
                                    const std::vector<fs::path>& files) {
  const fs::path file = files.empty() ? directory.clerk_key() : files.front();
  if (files.empty() && !fs::exists(file))
    return failure("this needs the clerk's key: put it at {}, or name it with --key", file.string());
  auto key = load_single_key(file);
  KEELHOLD_TRY(key);
  const auto noted = load_delegation(directory);
  KEELHOLD_TRY(noted);
  if (is_operator(cluster, noted->delegation, key->public_key())) return key;
  if (noted->delegation.number > 0) {
    return failure(
        "{} is neither the clerk's key nor an officer's in delegation {}: name one of those with --key. If a "
        "later "
        "delegation names it, submit that here too",
        file.string(), noted->delegation.number);
  }
  return failure(
      "{} is not an operator's key of this cluster, nor its clerk's: name one of those with --key. If a "
      "delegation "
      "names it, submit that here too",
      file.string());
}

}  // namespace keelhold
