#pragma once

#include "cli/gateway_options.hpp"
#include "index/parameters.hpp"

namespace keelhold::cli {

// For a command that asks the member's index, which it brings up to date first.
struct IndexOptions : GatewayOptions {
  std::filesystem::path index;
  Parameters::Values values;

  void add_index(CLI::App& command);
  // `name` is as in a query.
  CLI::Option* add_parameter(CLI::App& command, const std::string& name, const std::string& description);
  void add_period(CLI::App& command);
  Parameters parameters() const { return Parameters::of_options(values); }

  // As the gateway that is named, or else one of the account's member.
  Expected<> ask(AccountId account,
                 const std::function<OrProblem<>(BackOffice&, const Patience&)>& question) const;
};

tl::unexpected<Error> as_failure(const Problem& problem);
nlohmann::ordered_json as_output(const JsonValue& answer);

}  // namespace keelhold::cli
