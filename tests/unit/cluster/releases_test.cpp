#include "cluster/releases.hpp"

#include <gmock/gmock.h>

namespace keelhold {
namespace {

using testing::HasSubstr;

constexpr Release older{{1, 0, 0}, {2, 4}};
constexpr Release newer{{1, 1, 0}, {2, 5}};

SeatSurvey upgraded(Seat seat) {
  const DiskStatus process{.release = newer};
  return {{.settings = {.seat = seat, .hosts = {{"host"}}}},
          true,
          {.seat = seat,
           .incumbent = process,
           .vaults = {process},
           .doors = {{process}},
           .hosts = {HostStatus{{.release = newer}}},
           .release = newer}};
}

std::string refusal(const SeatSurvey& last, const std::vector<Seat>& ignored = {}) {
  const Expected<> checked = check_seats_can_run({{upgraded(0), upgraded(1), upgraded(2), last}}, 3, ignored);
  return checked ? "" : checked.error().message;
}

TEST(Releases, OfEveryProcessCountBeforeTheVersionIsRaised) {
  EXPECT_EQ(refusal(upgraded(3)), "");
  EXPECT_EQ(newest_version_of(upgraded(3)), 3);
  const std::map<std::string, void (*)(WardenStatus&)> stragglers{
      {"the warden", [](WardenStatus& status) { status.release = older; }},
      {"the agent of host", [](WardenStatus& status) { status.hosts[0] = HostStatus{{.release = older}}; }},
      {"the replica on host", [](WardenStatus& status) { status.incumbent.release = older; }},
      {"the next replica on host",
       [](WardenStatus& status) { status.successor = DiskStatus{.release = older}; }},
      {"a vault on host", [](WardenStatus& status) { status.vaults[0].release = older; }},
      {"a door on host", [](WardenStatus& status) { status.doors[0].process.release = older; }}};
  for (const auto& [process, hold_back] : stragglers) {
    SeatSurvey seat = upgraded(3);
    hold_back(seat.status);
    EXPECT_THAT(refusal(seat),
                HasSubstr("seat 3 is not ready for version 3: " + process + " is of release 1.0.0"));
    EXPECT_EQ(newest_version_of(seat), 2);
  }
}

TEST(Releases, RunTheLedgersThatTheirLinksImply) {
  EXPECT_EQ((Release{{0, 3, 0}, {2, 2}}).newest_ledger(), 2);
  EXPECT_EQ((Release{{0, 3, 1}, {2, 3}}).newest_ledger(), 2);
  EXPECT_EQ(this_release().newest_ledger(), newest_ledger_version);
}

TEST(Releases, OfASilentSeatAreUnknownAndOnlyFSeatsMayBeIgnored) {
  SeatSurvey seat = upgraded(3);
  seat.status.hosts[0].reset();
  EXPECT_THAT(refusal(seat), HasSubstr("the agent of host does not answer"));
  seat.answered = false;
  EXPECT_THAT(refusal(seat, {2}), HasSubstr("the warden does not answer"));
  EXPECT_EQ(newest_version_of(seat), std::nullopt);
  EXPECT_EQ(refusal(seat, {3}), "");
  EXPECT_THAT(refusal(seat, {2, 3}), HasSubstr("at most 1"));
  EXPECT_THAT(refusal(seat, {4}), HasSubstr("no seat 4"));
}

}  // namespace
}  // namespace keelhold
