#pragma once

#include "cli/acting_gateway.hpp"
#include "cli/options.hpp"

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

// Keeps both until the command's last word is printed.
inline PayingGateway& keep_open(std::shared_ptr<const LocalGateways> local,
                                std::shared_ptr<PayingGateway> paying, Output& output) {
  struct Kept {
    std::shared_ptr<const LocalGateways> local;
    std::shared_ptr<PayingGateway> paying;
  };
  output.closes_last = std::make_shared<const Kept>(Kept{std::move(local), paying});
  return *paying;
}

// Fails unless the account could be read.
Expected<AccountReply> read_account(const GatewayOptions& options, AccountId account, std::size_t lines,
                                    Output& output);

}  // namespace keelhold::cli
