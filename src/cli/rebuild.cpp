#include "cli/command.hpp"
#include "cluster/survey.hpp"

namespace keelhold::cli {

Action rebuild_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  command.add_option("--dir", *directory, "The cluster's directory")->required();
  auto seat = std::make_shared<Seat>();
  command.add_option("--seat", *seat, "The seat to rebuild now")->required();
  return [directory, seat](Output& output) -> Expected<> {
    const auto console = Console::open(ClusterDirectory(*directory));
    KEELHOLD_TRY(console);
    const auto status = console->ask_rebuild(*seat, 5s);
    KEELHOLD_TRY(status);
    output.json = {{"seat", *seat}, {"replaces", status->incumbent.incarnation.value}};
    output.say("Incarnation {} of seat {} is being replaced. `keelhold status` shows how far that is.",
               status->incumbent.incarnation, *seat);
    return {};
  };
}

}  // namespace keelhold::cli
