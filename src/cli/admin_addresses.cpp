#include "cli/admin_addresses.hpp"

#include <set>

#include "cli/options.hpp"

namespace keelhold::cli {
namespace {

// Takes the hosts that it leaves out from `unwanted`.
Expected<SeatAddresses> addresses_of(const WardenConfig& config, const SeatCharter& charter,
                                     std::set<std::string>& unwanted) {
  const Seat seat = config.settings.seat;
  if (seat >= config.wardens.size())
    return failure("seat {}'s warden.toml lacks its own address under `wardens`", seat);
  SeatAddresses listed{config.wardens[seat]};
  for (const PoolHost& host : config.settings.hosts) {
    if (host.role == Role::door && (unwanted.erase(host.name) > 0 || !charter.has_doors())) continue;
    if (host.role == Role::vault) listed.vault_hosts.push_back(host.addresses.peers);
    for (Bay bay = 0; host.role != Role::vault && bay < host.bays; ++bay)
      (host.role == Role::door ? listed.door_hosts : listed.replica_hosts).push_back(host.addresses_of(bay));
  }
  if (charter.has_doors() && listed.door_hosts.size() <= config.settings.doors) {
    return failure(
        "seat {} would have {} listed bays for doors, and needs one more than its {} doors: add a door host "
        "to its warden.toml first",
        seat, listed.door_hosts.size(), config.settings.doors);
  }
  return listed;
}

Expected<Matter> draft_addresses(const Cluster& cluster, const DraftOptions& options, u64 number,
                                 std::set<std::string> unwanted) {
  if (number <= cluster.addresses().list.number)
    return failure("the list's number must be above {}, which this directory has",
                   cluster.addresses().list.number);
  const auto configs = ClusterDirectory(options.directory).load_warden_configs();
  if (!configs) return in_context("the list is made from each seat's present warden.toml", configs.error());
  SignedAddressList next{{number}, std::vector<OperatorSignature>(cluster.genesis().operator_threshold)};
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const auto listed = addresses_of((*configs)[seat], cluster.genesis().seats[seat], unwanted);
    KEELHOLD_TRY(listed);
    next.list.seats.push_back(*listed);
  }
  if (!unwanted.empty())
    return failure("--without: no warden.toml here has a door host {:?}", *unwanted.begin());
  if (encoded_size(next) > SignedAddressList::max_bytes)
    return failure("the list would be longer than {} bytes", SignedAddressList::max_bytes);
  return next.list;
}

}  // namespace

Action set_addresses_command(CLI::App& command) {
  auto unwanted = std::make_shared<std::vector<std::string>>();
  command
      .add_option("--without", *unwanted,
                  "Leave this door host out, so that its doors move to the others; repeat it")
      ->type_name("NAME")
      ->allow_extra_args(false);
  auto number = std::make_shared<std::optional<u64>>();
  add_number(command, "--number", *number, "The list's number (default: one above the directory's)");
  return motion_action(
      command, [unwanted, number](const Cluster& cluster, const DraftOptions& options, Output& /*output*/) {
        return draft_addresses(cluster, options, number->value_or(cluster.addresses().list.number + 1),
                               {unwanted->begin(), unwanted->end()});
      });
}

Expected<> submit_addresses(const Cluster& cluster, const SignedAddressList& addresses,
                            const ClusterDirectory& directory, Output& output) {
  // Every door sends these to every caller.
  SignedAddressList sent = addresses;
  sent.signatures.resize(cluster.genesis().operator_threshold);
  if (!is_authentic(cluster, sent))
    return failure("this list of addresses does not fit the cluster: propose it again");
  const AddressList& present = cluster.addresses().list;
  if (sent.list.number <= present.number && sent.list != present)
    return failure("this directory has another list, with number {}: propose this one again", present.number);
  KEELHOLD_TRY(store_file(directory.address_list(), encode(sent), Readers::everyone));
  output.json["address_list"] = sent.list.number;
  output.say(
      "Wrote {}. Put it beside the genesis file of any one warden, which hands it on. `keelhold status "
      "--json` shows "
      "each seat's `address_list`.",
      directory.address_list().string());
  return {};
}

Expected<Matter> outbid_addresses(const Cluster& cluster, const DraftOptions& options,
                                  const AddressList& abandoned) {
  AddressList present = cluster.addresses().list;
  if (present == abandoned)
    return failure("that list is the one in this directory: use `keelhold admin set-addresses`");
  if (present.number > abandoned.number) return failure("that list is outdated already");
  if (abandoned.number + 1 == 0)
    return failure("no list number is left: found a new cluster with `keelhold recover`");
  if (present.number == 0) return draft_addresses(cluster, options, abandoned.number + 1, {});
  present.number = abandoned.number + 1;
  return present;
}

}  // namespace keelhold::cli
