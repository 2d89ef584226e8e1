#include <algorithm>

#include "cli/options.hpp"
#include "cluster/survey.hpp"

namespace keelhold::cli {
namespace {

constexpr Duration answer_limit = 30s;

bool is_waiting(const DiskStatus& disk) {
  return disk.replica && disk.replica->disk.awaits_confirmation();
}

Expected<> check_is_waiting(const WardenStatus& status) {
  if (is_waiting(status.incumbent) || (status.successor && is_waiting(*status.successor)) ||
      std::ranges::any_of(status.kept, is_waiting))
    return {};
  if (const auto& replica = status.incumbent.replica; replica && replica->disk.is_known_old)
    return failure("a witness shows that the disk of seat {} is old: follow its alarms", status.seat);
  if (const auto& replica = status.incumbent.replica; replica && replica->disk.roll_call.value)
    return failure("other seats show that seat {} was restored or set back: follow its alarms", status.seat);
  return failure("no replica of seat {} is waiting for this, so nothing was done: follow its alarms",
                 status.seat);
}

}  // namespace

Action confirm_disks_command(CLI::App& command) {
  auto directory = std::make_shared<std::filesystem::path>();
  add_directory(command, *directory);
  auto seats = std::make_shared<std::vector<Seat>>();
  add_number(
      command, "--seat", *seats,
      "A seat whose alarm asks for this; repeat it. If its disk is old after all, transfers can be lost")
      ->required()
      ->allow_extra_args(false);
  return [directory, seats](Output& output) -> Expected<> {
    const auto surveyor = Surveyor::open(ClusterDirectory(*directory));
    KEELHOLD_TRY(surveyor);
    // All are checked first, so that a mistake confirms none.
    for (const Seat seat : *seats)
      KEELHOLD_TRY(surveyor->order(seat, AskStatus{}, answer_limit).and_then(check_is_waiting));
    for (const Seat seat : *seats) {
      KEELHOLD_TRY(surveyor->order(seat, ConfirmDisks{}, answer_limit));
      output.say(
          "The waiting replica of seat {} goes on from its disk. If its alarm asks again, it has been "
          "restarted.",
          seat);
    }
    output.json = {{"seats", *seats}};
    return {};
  };
}

}  // namespace keelhold::cli
