#pragma once

#include "admin/operator_desk.hpp"
#include "cli/command.hpp"
#include "client/socket_shell.hpp"
#include "cluster/motion.hpp"

namespace keelhold::cli {

// Where, and through whom, the operators deal with a cluster.
struct AdminOptions {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> key_files;
  u32 timeout_s = 30;
  std::vector<Seat> ignored_seats;
  // Where with_desk() leaves the delegation that the cluster has shown to be in force. Copies share it.
  std::shared_ptr<std::optional<Delegation>> shown = std::make_shared<std::optional<Delegation>>();
};

// --dir, --key and --timeout, for a command that signs no motion.
void add_clerk_options(CLI::App& command, AdminOptions& options);

// --ignore-seat, for a command that may raise the ledger's version.
void add_ignored_seats(CLI::App& command, std::vector<Seat>& seats);

// Calls `use` with a desk that has the clerk's key. `use` returns an Expected.
template <class Use>
std::invoke_result_t<Use, OperatorDesk&> with_desk(const Cluster& cluster, const AdminOptions& options,
                                                   Use use) {
  const auto key = load_clerk_key(cluster, ClusterDirectory(options.directory), options.key_files);
  KEELHOLD_TRY(key);
  SocketShell shell;
  OperatorDesk desk(cluster, shell, *key, std::chrono::seconds(options.timeout_s));
  auto used = use(desk);
  if (desk.delegation()) *options.shown = desk.delegation();
  return used;
}

// Sets `outcome` and `position` for --json.
void note_outcome(Disposition disposition, Position position, Output& output);
// The failure of a command that got no answer, and is safe to repeat as it is.
Expected<> report_unknown(const Error& trouble, Output& output);

// Gives the outcome `not_sent` to a failure that has none. Whatever sends an order sets its own.
Expected<> with_outcome(Expected<> done, Output& output);

// Refuses an order, whose serial is due, for an unknown member, with another's key, or for a version that
// would stop the cluster.
Expected<> check_order(const Cluster& cluster, const NumberedMotion& order, const AdminOptions& options,
                       OperatorDesk& desk, Output& output);

// The clerk's or an operator's if there is one here, since replicas then answer too. Or else a stranger's.
SigningKey key_to_ask_for_roster(const Cluster& cluster, const AdminOptions& options);

// Carries out a motion that enough operators have signed. To do so twice is harmless. `to_ask_again`
// completes "ask again by ...", for when the outcome of an order is unknown.
Expected<> submit(const Motion& motion, const AdminOptions& options, std::string_view to_ask_again,
                  Output& output);

}  // namespace keelhold::cli
