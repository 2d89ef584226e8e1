#pragma once

#include "cli/command.hpp"
#include "client/client_loop.hpp"
#include "client/core/gateway.hpp"
#include "client/local_gateways.hpp"

namespace keelhold::cli {

// What the commands that act as one gateway have in common.
struct GatewayOptions {
  std::filesystem::path directory;
  std::optional<GatewayId> gateway;
  std::filesystem::path key_file;
  double timeout_s = 10;

  void add_to(CLI::App& command);
  Duration timeout() const;
  Expected<LocalGateways> open() const;
  Expected<GatewayId> gateway_for(const LocalGateways& local, AccountId account) const;
};

// CLI11 would read "-1" as the largest number, and "010" as eight.
CLI::Validator whole_number();

// Fails unless the account could be read.
Expected<AccountReply> read_account(const GatewayOptions& options, AccountId account, std::size_t lines,
                                    Output& output);

}  // namespace keelhold::cli
