// A thief leaves with the seat's agents a later list of wardens, which names the new warden too.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class LaterLists : public Scenario, public testing::WithParamInterface<bool> {};

// Two wardens of seven are replaced, by motions of which the second includes the first.
TEST_P(LaterLists, ANewWardenTakesOverThoughItsAgentsHaveTheNextList) {
  begin(7, 60s);
  const SignedWardenList first = stage().keys.replace_warden(0);
  const SignedWardenList second = stage().keys.replace_warden(1, first.list);
  machines(0).stop_warden();
  for (const auto& host : machines(0).hosts())
    host->deliver(WardenRecord{.generation = 1'000'000, .wardens = GetParam() ? second : first}, 1ms);
  stage().run_for(1s);
  machines(0).replace_warden(TestCluster::later_warden_key(0, 1), first);
  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), second);
  stage().run_for(30s);
  machines(0).stop_warden();
  machines(0).boot_warden();
  const bool has_taken_over = eventually([&] { return term_of(seated(0)) == 1; }, 2 * lease());
  std::string alarms;
  for (const Alarm& alarm : machines(0).warden()->status().alarms) alarms += " " + alarm.name;
  EXPECT_TRUE(has_taken_over) << "alarms:" << alarms;
}

INSTANTIATE_TEST_SUITE_P(, LaterLists, testing::Bool(),
                         [](const auto& info) { return info.param ? "Fault" : "Control"; });

}  // namespace
}  // namespace keelhold::sim
