#include "warden/shell/office.hpp"

#include "base/mirrored_file.hpp"
#include "io/cluster_files.hpp"
#include "warden/warden.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr const char* key_name = "key";
constexpr const char* first_start_name = "first-start";

// A key under its used name proves nothing: whoever ran `deploy` can ship a link to the unused one, with a
// state of its own making. So the first start leaves a signature, which only the key's holder can make.
struct FirstStart {
  static constexpr std::string_view domain = "keelhold/first-start";
};

Expected<> check_has_started(const Cluster& cluster, const SigningKey& key, Files& files) {
  const auto file = read_mirrored(files, first_start_name, 1 * kib);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  const auto signature = file.and_then([](const Mirrored& read) { return decode<Signature>(read.contents); });
  if (signature && cluster.verify(key.public_key(), digest_of(FirstStart{}), *signature)) return {};
  return failure(
      "nothing shows that this warden made its own state. If it has never run, remove `key`, which somebody "
      "else put there; if it has, see `keelhold admin replace-warden --help`");
}

// Whoever ran `deploy` wrote the configuration, and the operators signed only the genesis file. After the
// first start the configuration is the seat's owner's to change.
Expected<> check_first_agents(const Cluster& cluster, const WardenConfig& config) {
  const std::vector<PublicKey>& signed_keys = cluster.genesis().seats[config.settings.seat].agents;
  for (const AgentContact& agent : config.agents) {
    if (std::ranges::count(signed_keys, agent.key) > 0) continue;
    return failure(
        "the genesis file does not name the host with key {}: add hosts only after the first start",
        to_hex(agent.key));
  }
  return {};
}

Expected<> begin_term(const Cluster& cluster, const WardenConfig& config, const SigningKey& key, Term term,
                      Files& files) {
  if (term == 0) KEELHOLD_TRY(check_first_agents(cluster, config));
  KEELHOLD_TRY(term == 0 ? format_warden(config.settings, config.first_shards, files)
                         : format_later_warden(config.settings, term, cluster.wardens(), files));
  KEELHOLD_TRY(write_mirrored(files, first_start_name, encode(cluster.sign(key, digest_of(FirstStart{})))));
  KEELHOLD_TRY(files.rename(unused_key_name, key_name));
  return files.sync_names();
}

}  // namespace

Expected<SigningKey> take_office(const Cluster& cluster, const WardenConfig& config, const fs::path& home,
                                 Files& files) {
  KEELHOLD_TRY(check_settings(cluster, config.settings));
  const Seat seat = config.settings.seat;
  const Appointment appointed = warden_of(cluster, cluster.wardens().list, seat);
  auto used = load_key(home / key_name);
  if (is_unreadable(used)) return used;
  if (fs::exists(home / unused_key_name) && (!used || used->public_key() != appointed.key)) {
    auto unused = load_key(home / unused_key_name);
    KEELHOLD_TRY(unused);
    if (unused->public_key() == appointed.key) {
      KEELHOLD_TRY(begin_term(cluster, config, *unused, appointed.term, files));
      return unused;
    }
    if (!used) {
      return failure(
          "{} is not the key of seat {}'s warden: correct `seat`, or submit here the motion that appoints it",
          (home / unused_key_name).string(), seat);
    }
  }
  if (!used || !fs::exists(home / "state")) {
    return failure(
        "{} has lost its {}, so the operators must replace this warden: see `keelhold admin replace-warden "
        "--help`",
        home.string(), used ? "state" : "key");
  }
  KEELHOLD_TRY(check_has_started(cluster, *used, files));
  return used;
}

}  // namespace keelhold
