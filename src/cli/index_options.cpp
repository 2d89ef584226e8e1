#include "cli/index_options.hpp"

#include <boost/json/serialize.hpp>

namespace keelhold::cli {

void IndexOptions::add_index(CLI::App& command) {
  command.add_option("--index", index,
                     "The directory of the member's index, which may be a running gateway's (default: "
                     "gateways/index in --dir)");
}

CLI::Option* IndexOptions::add_parameter(CLI::App& command, const std::string& name,
                                         const std::string& description) {
  std::string option = "--" + name;
  std::ranges::replace(option, '_', '-');
  return command.add_option(option, values[name], description);
}

void IndexOptions::add_period(CLI::App& command) {
  add_parameter(command, "window", "The number of a settlement window");
  add_parameter(command, "from", "A day in UTC, as 2027-01-04, or a time, as 2027-01-04T00:00:00-05:00");
  add_parameter(command, "to", "The same. It is not included (default: now)");
}

Expected<> IndexOptions::ask(AccountId account,
                             const std::function<OrProblem<>(BackOffice&, const Patience&)>& question) const {
  const auto local = index.empty() ? open() : open_to_read();
  KEELHOLD_TRY(local);
  const auto id =
      gateway ? *gateway : act_for(*local, account).map([](const auto& one) { return one->gateway.id(); });
  KEELHOLD_TRY(id);
  const auto key = local->key(*id);
  KEELHOLD_TRY(key);
  const auto office =
      BackOffice::open(*local, *id, *key, index.empty() ? local->state_directory() / "index" : index);
  KEELHOLD_TRY(office);
  if (const auto answered = question(**office, {timeout()}); !answered) return as_failure(answered.error());
  return {};
}

tl::unexpected<Error> as_failure(const Problem& problem) {
  return failure("{}", problem.detail);
}

nlohmann::ordered_json as_output(const JsonValue& answer) {
  return nlohmann::ordered_json::parse(boost::json::serialize(answer));
}

}  // namespace keelhold::cli
