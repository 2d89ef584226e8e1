#include "admin/operator_desk.hpp"
#include "cli/command.hpp"
#include "client/socket_shell.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"
#include "warden/shell/office.hpp"
#include "warden/shell/run.hpp"

namespace keelhold::cli {
namespace {

constexpr Duration longest_wait_for_roster = 5s;

// A replacement takes effect at the new warden's first start, and cannot be undone. Another may have taken
// effect since `submit` made this same check. As there, a silent cluster must not keep a thief in office.
Expected<> check_seat_can_be_spared(const std::filesystem::path& config_file) {
  const auto key = load_key(std::filesystem::absolute(config_file).parent_path() / unused_key_name);
  if (!key) return {};
  const auto config = load_warden_config(config_file);
  KEELHOLD_TRY(config);
  const auto cluster = load_cluster(config->genesis);
  KEELHOLD_TRY(cluster);
  const WardenList& list = cluster->wardens().list;
  const auto own = std::ranges::find(list.appointments, key->public_key(), &Appointment::key);
  if (own == list.appointments.end()) return {};

  // Under the new list, headers that the present replicas attest would be refused.
  const Cluster as_founded = Cluster::from(cluster->genesis()).value();
  SocketShell shell;
  OperatorDesk desk(as_founded, shell, fresh_key(), longest_wait_for_roster);
  const auto roster = desk.roster();
  const WardenList heard = desk.wardens();
  // Waiting gains nothing if the seat has already lost its vote to this or an earlier replacement.
  const auto is_waiting = [&](const WardenList& by, Seat seat) {
    return warden_of(*cluster, by, seat).term > term_of(roster->at(seat));
  };
  if (!roster || is_waiting(heard, own->seat)) return {};
  std::size_t waiting = 0;
  for (Seat seat = 0; seat < cluster->seats(); ++seat) {
    if (is_waiting(list, seat) || is_waiting(heard, seat)) ++waiting;
  }
  if (waiting < cluster->blocking_set()) return {};
  return failure(
      "{} seats would be waiting for a new warden's replica, which stops the cluster for good: start this "
      "warden again once the seat that was replaced before votes",
      waiting);
}

}  // namespace

Action warden_command(CLI::App& command) {
  auto config = std::make_shared<std::filesystem::path>();
  command.add_option("--config", *config, "Its warden.toml, as `join` writes it")->required();
  return [config](Output& /*output*/) {
    return check_seat_can_be_spared(*config).and_then([&] { return run_warden(*config); });
  };
}

}  // namespace keelhold::cli
