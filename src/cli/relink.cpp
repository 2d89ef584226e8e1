#include "cli/options.hpp"
#include "cluster/survey.hpp"
#include "host/images.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  fs::path directory;
  std::optional<Seat> seat;
  std::string variant;
  std::string layout;
  std::string role = "replica";
  fs::path out;
};

struct Approved {
  Thresholds thresholds;
  ImageList list;
  fs::path store;
};

Expected<> verify(const Approved& approved, Seat seat, Role role, const DiskStatus& disk) {
  if (disk.layout == LayoutSeed{}) return failure("a watcher's key is told no layout: use the office's");
  const auto image = link_image(approved.thresholds, approved.list, approved.store, seat, disk.variant, role, disk.layout);
  KEELHOLD_TRY(image);
  if (image->digest != disk.image) return failure("the approved image gives {}", to_hex(image->digest));
  return {};
}

Expected<> verify_running(const Options& options, const Approved& approved, Output& output) {
  const auto surveyor = Surveyor::open(ClusterDirectory(options.directory));
  KEELHOLD_TRY(surveyor);
  std::size_t unverified = 0;
  output.json["silent_hosts"] = nlohmann::ordered_json::array();  // now, since a new key moves `processes`
  auto& processes = output.json["processes"] = nlohmann::ordered_json::array();
  for (const SeatSurvey& surveyed : surveyor->survey(5s).seats) {
    const WardenStatus& status = surveyed.status;
    if (options.seat && *options.seat != status.seat) continue;
    if (!surveyed.answered) {
      output.say("seat {}: its warden does not answer", status.seat);
      ++unverified;
    }
    const std::vector<PoolHost>& hosts = surveyed.config.settings.hosts;
    for (std::size_t host = 0; host < status.hosts.size(); ++host) {
      if (status.hosts[host]) continue;
      const std::string name = host < hosts.size() ? hosts[host].name : "an added host";
      output.json["silent_hosts"].push_back(name);
      output.say("seat {}: {} does not answer, so whatever runs there is NOT VERIFIED", status.seat, name);
      ++unverified;
    }
    const auto check = [&](Role role, const DiskStatus& disk) {
      if (disk.image == Digest{}) return;  // nothing runs
      const Expected<> verified = verify(approved, status.seat, role, disk);
      unverified += !verified;
      processes.push_back({{"seat", status.seat},
                           {"role", name_of(role)},
                           {"incarnation", disk.incarnation.value},
                           {"pid", disk.pid},
                           {"program_sha256", to_hex(disk.image)},
                           {"verified", verified.has_value()}});
      output.say("seat {} {} {}, pid {}: {} {}", status.seat, name_of(role), disk.incarnation, disk.pid,
                 to_hex(disk.image), verified ? "verified" : "NOT VERIFIED: " + verified.error().message);
    };
    check(Role::replica, status.incumbent);
    if (status.successor) check(Role::replica, *status.successor);
    for (const DiskStatus& disk : status.kept) check(Role::replica, disk);
    for (const DiskStatus& disk : status.vaults) check(Role::vault, disk);
    for (const DoorStatus& door : status.doors) check(Role::door, door.process);
  }
  if (unverified > 0)
    return failure("{} processes, hosts or seats are not shown to run list {}", unverified,
                   approved.list.version);
  if (processes.empty()) return failure("no process runs there");
  return {};
}

Expected<> write_program(const Options& options, const Approved& approved, Output& output) {
  const std::optional<Role> role = role_named(options.role);
  if (!role) return failure("there is no role {:?}", options.role);
  LayoutSeed layout{};
  if (!from_hex(options.layout, layout)) return failure("--layout takes 32 hexadecimal digits");
  const auto image = link_image(approved.thresholds, approved.list, approved.store, *options.seat, options.variant, *role, layout);
  KEELHOLD_TRY(image);
  KEELHOLD_TRY(store_file(options.out, image->program, Readers::owner));
  fs::permissions(options.out, fs::perms::owner_exec, fs::perm_options::add);
  output.json["program_sha256"] = to_hex(image->digest);
  output.say("{}  {}", to_hex(image->digest), options.out.string());
  return {};
}

}  // namespace

Action relink_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  auto* seat = command.add_option("--seat", options->seat, "Only this seat");
  auto* out = command.add_option("--out", options->out, "Ask no warden, and write one program to this file");
  auto* variant = command.add_option("--variant", options->variant, "That program's variant")->needs(out);
  auto* layout =
      command.add_option("--layout", options->layout, "Its layout, from status or a log")->needs(out);
  command.add_option("--role", options->role, "Its role (replica)")->needs(out);
  out->needs(seat, variant, layout);
  return [options](Output& output) -> Expected<> {
    const ClusterDirectory directory(options->directory);
    const auto cluster = load_cluster(directory.genesis());
    KEELHOLD_TRY(cluster);
    const auto list = list_in_force(*cluster, directory.images());
    KEELHOLD_TRY(list);
    return (options->out.empty() ? verify_running : write_program)(*options, {cluster->thresholds(), *list, directory.images()},
                                                                   output);
  };
}

}  // namespace keelhold::cli
