#include "cli/options.hpp"
#include "cluster/local.hpp"

namespace keelhold::cli {

Action down_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  return [directory](Output& output) -> Expected<> {
    const ClusterDirectory cluster(*directory);
    // A cluster whose plan is damaged must stop too.
    const auto plan = load_plan(cluster.plan());
    if (plan && !plan->one_machine)
      return failure(
          "this cluster is deployed on many machines: stop its wardens' and agents' units on each");
    const auto ran = stop_local(cluster);
    KEELHOLD_TRY(ran);
    output.json["was_running"] = *ran;
    if (*ran && plan) {
      output.say("Stopped. `keelhold up` starts it again.");
    } else {
      output.say("{} from {} on this machine. No other place was looked at.",
                 *ran ? "Stopped what ran" : "Nothing was running", cluster.root().string());
    }
    return {};
  };
}

}  // namespace keelhold::cli
