#pragma once

#include "admin/operator_desk.hpp"
#include "cli/command.hpp"
#include "cluster/motion.hpp"

namespace keelhold::cli {

// Where, and through whom, the operators deal with a cluster.
struct AdminOptions {
  std::filesystem::path directory;
  std::vector<std::filesystem::path> key_files;
  u32 timeout_s = 30;
  bool is_new_member = false;
};

void add_new_member_flag(CLI::App& command, AdminOptions& options);
// Empty if nothing that the journal holds could make the order a slip.
Expected<OperatorDesk::Check> check_for(const Cluster& cluster, const OperatorAction& action,
                                        const AdminOptions& options);

// The clerk's or an operator's if there is one here, since replicas then answer too. Or else a stranger's.
SigningKey key_to_ask_for_roster(const Cluster& cluster, const AdminOptions& options);

// Carries out a motion that enough operators have signed. To do so twice is harmless. `to_ask_again`
// completes "ask again by ...", for when the outcome of an order is unknown.
Expected<> submit(const Motion& motion, const AdminOptions& options, std::string_view to_ask_again,
                  Output& output);

}  // namespace keelhold::cli
