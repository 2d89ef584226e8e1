#include "cli/admin_addresses.hpp"

#include <set>

#include "cli/options.hpp"
#include "cluster/plan.hpp"
#include "cluster/supervisor.hpp"
#include "cluster/survey.hpp"
#include "cluster/withdrawn_numbers.hpp"
#include "host/linker.hpp"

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

// Returns how many seats confirm that their hosts have no list from `number` on, as far as the wardens can be
// asked. It fails if more than f have one, since those would ignore another without a word.
Expected<std::size_t> check_number_is_free(const Cluster& cluster, const ClusterDirectory& directory,
                                           u64 number) {
  std::size_t confirming = 0;
  std::size_t beyond = 0;
  const auto surveyor = Surveyor::open(directory);
  for (const SeatSurvey& seat : surveyor ? surveyor->survey(3s).seats : std::vector<SeatSurvey>{}) {
    std::optional<u64> newest;
    for (const std::optional<HostStatus>& host : seat.status.hosts) {
      if (host) newest = std::max(newest.value_or(0), host->report.address_list.value);
    }
    if (seat.answered && newest) ++(*newest >= number ? beyond : confirming);
  }
  if (beyond < cluster.weak_quorum()) return confirming;
  return failure(
      "the hosts have a later list of addresses than this directory: copy `address-list` here from a "
      "warden's "
      "home, and run this again");
}

Expected<Matter> draft_addresses(const Cluster& cluster, const DraftOptions& options, u64 number,
                                 std::set<std::string> unwanted) {
  if (number <= cluster.addresses().list.number)
    return failure("the list's number must be above {}, which this directory has",
                   cluster.addresses().list.number);
  KEELHOLD_TRY(check_number_is_free(cluster, ClusterDirectory(options.directory), number));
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

// What is signed while no list is: the genesis file's hosts, and the wardens of the founding's plan.
Expected<AddressList> founding_addresses(const Cluster& cluster, const ClusterDirectory& directory) {
  const auto motion = load_motion(directory.founding_motion());
  KEELHOLD_TRY(motion);
  const auto* founding = std::get_if<Founding>(&motion->matter);
  if (founding == nullptr || digest_of(motion->genesis) != cluster.id())
    return failure("{} did not found this cluster", directory.founding_motion().string());
  const auto text = private_file(bytes_of(founding->settings.plan));
  KEELHOLD_TRY(text);
  const auto plan = load_plan(fmt::format("/proc/self/fd/{}", text->get()));
  KEELHOLD_TRY(plan);
  AddressList list;
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const SeatCharter& charter = cluster.genesis().seats[seat];
    list.seats.push_back(
        {plan->seats.at(seat).warden, charter.replica_hosts, charter.vault_hosts, charter.door_hosts});
  }
  return list;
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
        return load_withdrawn_numbers(cluster, ClusterDirectory(options.directory))
            .and_then([&](const WithdrawnNumbers& withdrawn) {
              const u64 last = std::max(cluster.addresses().list.number, withdrawn.address_list);
              return draft_addresses(cluster, options, number->value_or(last + 1),
                                     {unwanted->begin(), unwanted->end()});
            });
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
  if (sent.list != present) KEELHOLD_TRY(check_number_is_free(cluster, directory, sent.list.number));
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
  const AddressList& present = cluster.addresses().list;
  if (present == abandoned)
    return failure("that list is the one in this directory: use `keelhold admin set-addresses`");
  if (present.number >= abandoned.number) return failure("that list is outdated already");
  if (abandoned.number + 1 == 0)
    return failure("no list number is left: found a new cluster with `keelhold recover`");
  const ClusterDirectory directory(options.directory);
  const bool skips = abandoned.number > present.number + 1;
  const auto confirming = check_number_is_free(cluster, directory, present.number + 1);
  KEELHOLD_TRY(confirming);
  // It would undo a list that the directory has missed. Where `up` has run, that is the wardens' own.
  if (skips && *confirming < cluster.quorum() && !was_supervised(directory)) {
    return failure(
        "too few wardens confirm that this directory has the addresses in force: run this where `keelhold "
        "status` works, or use set-addresses with --number");
  }
  auto restated = present.number > 0 ? present : founding_addresses(cluster, directory);
  KEELHOLD_TRY(restated);
  if (skips) KEELHOLD_TRY(note_withdrawn_numbers(cluster, directory, {.address_list = abandoned.number}));
  // Under a higher number it would also undo a move that takes this one meanwhile.
  restated->number = abandoned.number;
  return *restated;
}

}  // namespace keelhold::cli
