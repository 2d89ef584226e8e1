#include "warden/roll_call_alarm.hpp"

#include <fmt/ranges.h>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// The list is a replica's, and may be of any length.
std::string names_of(std::span<const Seat> seats) {
  return fmt::format("seat {}",
                     fmt::join(seats.first(std::min<std::size_t>(seats.size(), limits::seats)), ", seat "));
}

}  // namespace

void add_roll_call_alarm(std::vector<Alarm>& alarms, Seat own, const RollCallReport& call,
                         bool is_more_than_slow) {
  std::string detail = call.is_restored
                           ? "the replica has forgotten votes, since its seat was restored or set back"
                           : "the replica cannot tell whether its seat was restored from a snapshot";
  detail += ", so it does not vote";
  if (!call.absent.empty()) detail += " until it has heard from " + names_of(call.absent);
  if (!call.ahead.empty())
    detail += fmt::format(". There are blocks at {} that too few others can prove", names_of(call.ahead));
  detail += ". Wipe nothing, and bring back every replica that you can. If that is not enough, ";
  detail += call.is_restored ? "the seats that were not restored must confirm their disks"
                             : fmt::format(
                                   "and no machine of this seat has been restored or set back, run `keelhold "
                                   "confirm-disks --seat {}`",
                                   own);
  if (is_more_than_slow)
    detail +=
        ". If the cluster stays stopped once every such seat has done so, run `keelhold recover` on all "
        "seats' "
        "disks";
  alarms.push_back({"seats_awaited", std::move(detail)});
}

}  // namespace keelhold
