#include "cli/admin_seat.hpp"

#include "cli/admin_propose.hpp"
#include "cli/options.hpp"
#include "cluster/new_hosts.hpp"

namespace keelhold::cli {
namespace {

struct SeatOptions {
  Seat seat = 0;
  std::vector<std::string> hosts;
  bool keeps_warden = false;
};

Expected<> replace_hosts(const Cluster& cluster, const SeatOptions& options,
                         const ClusterDirectory& directory, Output& output) {
  KEELHOLD_TRY(check_seat(cluster, options.seat));
  HostKeys given;
  for (const std::string& text : options.hosts) {
    const std::size_t sign = text.find('=');
    PublicKey key{};
    if (sign == std::string::npos || !from_hex(text.substr(sign + 1), key))
      return failure("--host: {} should be NAME=HEX, as `keelhold join --replacement` printed it", text);
    if (!given.emplace(text.substr(0, sign), key).second)
      return failure("--host: {} is named twice", text.substr(0, sign));
  }
  const auto changes = take_on_new_hosts(cluster, options.seat, given, directory);
  KEELHOLD_TRY(changes);
  bool has_founding_keys = false;
  for (const auto& [name, key, is_new] : *changes) {
    const bool is_founding = std::ranges::count(cluster.genesis().seats[options.seat].agents, key) > 0;
    has_founding_keys = has_founding_keys || is_founding;
    output.json["hosts"].push_back(
        {{"name", name}, {"key", to_hex(key)}, {"new", is_new}, {"founding", is_founding}});
    const char* otherwise = is_founding ? "has its founding key" : "keeps the key";
    output.say("{:<16} {:<20} {}", name, is_new ? "has the new key" : otherwise, to_hex(key));
  }
  // A new warden's machine knows of no earlier change.
  if (has_founding_keys && !options.keeps_warden)
    output.say("If a host that has its founding key here was ever replaced, run this again and name it too.");
  return {};
}

}  // namespace

Action replace_seat_command(CLI::App& command) {
  auto options = std::make_shared<SeatOptions>();
  add_number(command, "--seat", options->seat, "Whose machines are lost")->required();
  command.add_option("--host", options->hosts, "A new host on another machine, and its key; repeat it")
      ->type_name("NAME=HEX");
  Action with_warden =
      motion_action(command, [options](const Cluster& cluster, const DraftOptions& draft, Output& output) {
        return replace_hosts(cluster, *options, ClusterDirectory(draft.directory), output).and_then([&] {
          return draft_replacement(cluster, draft, options->seat, {});
        });
      });
  // Spares the operators a motion. Off, because a seat's warden is usually lost with it; turn it on if the
  // warden's machine is sound. See journal/replacing-a-seat.md.
  command.add_flag("--keep-warden", options->keeps_warden, "Only hosts are lost, so no motion is needed")
      ->excludes("--propose");
  return [options, with_warden, path = command.get_option("--dir")](Output& output) -> Expected<> {
    if (!options->keeps_warden) return with_warden(output);
    const ClusterDirectory directory(path->as<std::string>());
    const auto cluster = load_cluster(directory.genesis());
    KEELHOLD_TRY(cluster);
    KEELHOLD_TRY(replace_hosts(*cluster, *options, directory, output));
    output.say("Start the new hosts' agents, and restart the warden.");
    return {};
  };
}

}  // namespace keelhold::cli
