// With spare seats, one site has f + 1 of them, and often one source of time.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class SiteClocks : public Scenario, public testing::WithParamInterface<int> {};

TEST_P(SiteClocks, OneThatIsAheadNeitherSetsTheLedgersTimeNorStopsIt) {
  begin(calm_plan({.seats = 6}, 16min));
  ASSERT_TRUE(settles());
  const auto site = static_cast<Seat>(GetParam());
  for (const Seat seat : {site, static_cast<Seat>(site + 3)}) {
    machines(seat).set_warden_clock(6min);
    for (const auto& host : machines(seat).hosts()) host->set_clock(6min);
  }
  for (int payment = 0; payment < 5; ++payment) {
    EXPECT_TRUE(settles());
    EXPECT_LT(stage().watch.newest()->time, stage().now() + 5s);
  }
}

INSTANTIATE_TEST_SUITE_P(EachSite, SiteClocks, testing::Range(0, 3));

}  // namespace
}  // namespace keelhold::sim
