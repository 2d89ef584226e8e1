#include "cli/gateway_options.hpp"

namespace keelhold::cli {

Action balance_command(CLI::App& command) {
  auto options = std::make_shared<GatewayOptions>();
  auto account = std::make_shared<AccountId>();
  add_number(command, "account,--account", *account, "The account to read")->required();
  options->add_to(command);
  return [options, account](Output& output) -> Expected<> {
    KEELHOLD_TRY(read_account(*options, *account, 0, output));
    return {};
  };
}

}  // namespace keelhold::cli
