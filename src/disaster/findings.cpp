#include "disaster/findings.hpp"

namespace keelhold {

std::string to_string(const LogFlaw& flaw) {
  switch (flaw.kind) {
    case LogFlaw::Kind::unreadable:
      return fmt::format("a log of seat {} could not be read in full", flaw.seat);
    case LogFlaw::Kind::damaged:
      return fmt::format("a log of seat {} is damaged", flaw.seat);
    case LogFlaw::Kind::torn:
      return fmt::format("the last write to a log of seat {} is damaged, or was cut short", flaw.seat);
    case LogFlaw::Kind::forgetful:
      return fmt::format("seat {}'s replica had found that it lost votes", flaw.seat);
    case LogFlaw::Kind::foreign:
      return fmt::format("a disk given as seat {}'s is another seat's or cluster's, and is left out",
                         flaw.seat);
    case LogFlaw::Kind::unseated:
      return fmt::format("the log of the replica that last held seat {} is missing", flaw.seat);
    case LogFlaw::Kind::unfollowed:
      return fmt::format("seat {} has blocks that are beyond a gap or in doubt, which are not followed",
                         flaw.seat);
    case LogFlaw::Kind::unwitnessed:
      return fmt::format("too few of seat {}'s witnesses were read to show that its log was not rolled back",
                         flaw.seat);
  }
  return {};
}

std::vector<Seat> intact_logs(const std::vector<Seat>& survivors, const std::vector<LogFlaw>& flaws) {
  std::vector<Seat> intact = survivors;
  for (const LogFlaw& flaw : flaws) {
    if (flaw.kind != LogFlaw::Kind::unwitnessed) std::erase(intact, flaw.seat);
  }
  return intact;
}

std::vector<Seat> witnessed_logs(const std::vector<Seat>& survivors, const std::vector<LogFlaw>& flaws) {
  std::vector<Seat> witnessed = survivors;
  for (const LogFlaw& flaw : flaws) std::erase(witnessed, flaw.seat);
  return witnessed;
}

}  // namespace keelhold
