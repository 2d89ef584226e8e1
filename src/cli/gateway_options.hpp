#pragma once

#include "cli/options.hpp"
#include "client/acting_gateway.hpp"

namespace keelhold::cli {

// What the commands that act as one gateway have in common.
struct GatewayOptions {
  std::filesystem::path directory;
  std::optional<GatewayId> gateway;
  std::filesystem::path key_file;
  double timeout_s = 10;
  std::vector<std::string> doors;

  void add_to(CLI::App& command);
  // For a command that names no account, and so needs --gateway.
  void add_for_member(CLI::App& command);
  Duration timeout() const;
  Expected<LocalGateways> open() const;
  // For a command that keeps nothing, and so needs no right to write in the directory.
  Expected<LocalGateways> open_to_read() const;
  // The one that is named, or else one of the account's institution. `local` outlives it.
  Expected<std::unique_ptr<ActingGateway>> act_for(const LocalGateways& local, AccountId account) const;
};

std::string explain(ReadError error, const Gateway& gateway);

Expected<MemberReading> read_member(ActingGateway& acting, Duration timeout);

struct AccountReading {
  AccountReply reply;
  EntryNotes notes;  // on its lines
};

// Fails unless the account could be read.
Expected<AccountReading> read_account(const GatewayOptions& options, AccountId account, std::size_t lines,
                                    Output& output);

}  // namespace keelhold::cli
