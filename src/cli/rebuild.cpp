#include "cli/options.hpp"
#include "cluster/survey.hpp"

namespace keelhold::cli {

Action rebuild_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  auto seat = std::make_shared<Seat>();
  add_number(command, "--seat", *seat, "The seat to rebuild now")->required();
  return [directory, seat](Output& output) -> Expected<> {
    const auto surveyor = Surveyor::open(ClusterDirectory(*directory));
    KEELHOLD_TRY(surveyor);
    // The warden answers once it and most of its hosts have synced the request, and a disk may take 10 s for
    // each write before it counts as hung.
    const auto status = surveyor->order(*seat, AskRebuild{}, 30s);
    KEELHOLD_TRY(status);
    output.json = {{"seat", *seat}, {"replaces", status->incumbent.incarnation.value}};
    output.say("Incarnation {} of seat {} is being replaced. `keelhold status` shows how far that is.",
               status->incumbent.incarnation, *seat);
    return {};
  };
}

}  // namespace keelhold::cli
