#include <gtest/gtest.h>

#include "execution/state_machine.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

// The next ids of two books that are admitted to a ledger with none.
std::vector<TransferId> first_ids(const std::optional<Descent>& descent) {
  const fakes::TestCluster keys({.opening = {.institutions = 1}});
  Genesis genesis = keys.cluster().genesis();
  genesis.descent = descent;
  const Cluster cluster = Cluster::from(genesis).value();
  Ledger ledger = Ledger::open(cluster, {});
  if (descent) ledger.clearing().skip_lost_numbers({}, fakes::start_of_time);
  ledger.append_written();
  StateMachine state = StateMachine::restore(cluster, StateMachine::first_snapshot(cluster, ledger)).value();
  for (const GatewayId gateway : {0, 1}) {
    const Request admission = keys.request(numbered_command(gateway + 1, AdmitGateway{gateway, 0, {1}}));
    state.execute({{}, state.height() + 1, fakes::start_of_time}, {make_batch({}, {admission})});
  }
  const auto& books = state.ledger().state().books();
  return {books[0].last_id + 1, books[1].last_id + 1};
}

TEST(FirstBooks, GiveNoLostIdOutAgainIfARecoveryHasLostEveryBook) {
  const auto time = static_cast<TransferId>(fakes::start_of_time.time_since_epoch().count());
  EXPECT_EQ(first_ids(Descent{}), (std::vector<TransferId>{time, time}));
  EXPECT_EQ(first_ids(std::nullopt), (std::vector<TransferId>{1, 1}));
}

}  // namespace
}  // namespace keelhold
