// A successor has to derive a key for each gateway. Until then it would check every request's signature.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class ColdSuccessors : public Scenario {
 protected:
  static constexpr u32 gateways = 4000;

  // How long it takes to be ready, if its host has no time for background work for so long.
  Duration time_until_ready(Duration stalled) {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = gateways, .institutions = 2, .balance = 1000}},
                    16min));
    rebuild(2);
    Process* successor = nullptr;
    const auto runs = [&] {
      for (const SeatMachines::Room& room : machines(2).rooms()) {
        Process* process = room.process();
        if (process != nullptr && process->replica() != nullptr &&
            process->lease().terms.incarnation > seated(2))
          successor = process;
      }
      return successor != nullptr;
    };
    if (!eventually(runs)) throw std::runtime_error("no successor was started");
    successor->runtime().stall_bulk_read(stalled);
    const Time began = successor->runtime().now();
    EXPECT_TRUE(eventually([&] { return successor->replica()->phase() == ReplicaPhase::ready; }));
    return successor->runtime().now() - began;
  }
};

TEST_F(ColdSuccessors, AreReadyOnceTheyHaveTheirTagKeys) {
  const Duration taken = time_until_ready(700ms);
  EXPECT_GE(taken, 700ms);
  EXPECT_LT(taken, 800ms);
}

TEST_F(ColdSuccessors, DoNotWaitLongForKeysThatDoNotCome) {
  EXPECT_LT(time_until_ready(1h), 2s);
}

}  // namespace
}  // namespace keelhold::sim
