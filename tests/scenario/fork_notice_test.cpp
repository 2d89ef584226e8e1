// Each simulated host fails the run if it uses a disk with a notice again, or wipes one.

#include "storage/fork_notice.hpp"

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using ForkNotices = Scenario;

TEST_F(ForkNotices, AnIntruderWhoLeavesOneOnEveryDiskStopsNeitherPaymentsNorRebuilds) {
  begin();
  std::map<Host*, Bytes> first_notices;
  for (u8 round = 0; round < 6; ++round) {
    const SeatMachines::Room room = machines(1).incumbent().value();
    const Incarnation held = seated(1);
    room.disk().files.put(fork_notice_name, {round});
    first_notices.try_emplace(room.host, Bytes{round});
    room.host->crash(room.bay, "it claims a fork");
    ASSERT_TRUE(eventually([&] { return seated(1) > held && room.disk().files.names().empty(); }));
    ASSERT_TRUE(settles());
  }
  ASSERT_LT(first_notices.size(), 6U);
  for (const auto& [host, notice] : first_notices)
    EXPECT_EQ(*host->aside().value().peek(fork_notice_name), notice);
}

}  // namespace
}  // namespace keelhold::sim
