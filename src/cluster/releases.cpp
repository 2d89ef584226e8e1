#include "cluster/releases.hpp"

#include <fmt/ranges.h>

#include <set>

namespace keelhold {

std::vector<RunningRelease> releases_in(const SeatSurvey& seat) {
  if (!seat.answered) return {{"the warden"}};
  const WardenStatus& status = seat.status;
  const std::vector<PoolHost>& hosts = seat.config.settings.hosts;
  const auto host_name = [&](std::size_t host) {
    return host < hosts.size() ? hosts[host].name : "an unknown host";
  };
  std::vector<RunningRelease> all{{"the warden", status.release}};
  for (std::size_t host = 0; host < status.hosts.size(); ++host) {
    const std::optional<HostStatus>& said = status.hosts[host];
    all.push_back(
        {"the agent of " + host_name(host), said ? std::optional(said->report.release) : std::nullopt});
  }
  all.push_back({"the replica on " + host_name(status.incumbent.place.host), status.incumbent.release});
  // One that is only starting comes from its host's newest images, so it is no older than those that run.
  const auto add = [&](std::string_view role, const DiskStatus& process) {
    if (process.release)
      all.push_back({fmt::format("{} on {}", role, host_name(process.place.host)), process.release});
  };
  if (status.successor) add("the next replica", *status.successor);
  for (const DiskStatus& vault : status.vaults) add("a vault", vault);
  for (const DoorStatus& door : status.doors) add("a door", door.process);
  return all;
}

std::string release_names(const SeatSurvey& seat) {
  std::set<std::string> names;
  for (const RunningRelease& one : releases_in(seat)) {
    if (one.release) names.insert(one.release->name());
  }
  return fmt::format("{}", fmt::join(names, ","));
}

std::optional<LedgerVersion> newest_version_of(const SeatSurvey& seat) {
  LedgerVersion newest = std::numeric_limits<LedgerVersion>::max();
  for (const RunningRelease& one : releases_in(seat)) {
    if (!one.release) return std::nullopt;
    newest = std::min(newest, one.release->newest_ledger());
  }
  return newest;
}

Expected<> check_seats_can_run(const Survey& survey, LedgerVersion version, std::span<const Seat> ignored) {
  if (const std::size_t most = survey.thresholds.dispensable(); ignored.size() > most)
    return failure("at most {} of the seats may be ignored, or too few might be left to vote", most);
  for (const Seat seat : ignored) {
    if (seat >= survey.seats.size()) return failure("there is no seat {} to ignore", seat);
  }
  for (const SeatSurvey& seat : survey.seats) {
    if (std::ranges::count(ignored, seat.status.seat) > 0) continue;
    for (const RunningRelease& one : releases_in(seat)) {
      if (one.release && one.release->newest_ledger() >= version) continue;
      return failure(
          "seat {0} is not ready for version {1}: {2} {3}. Upgrade it first, or go on without that seat by "
          "--ignore-seat {0}",
          seat.status.seat, version, one.process,
          one.release ? "is of release " + one.release->name() : "does not answer");
    }
  }
  return {};
}

}  // namespace keelhold
