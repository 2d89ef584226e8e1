// Requests that are in no block, or in one that only locks vouch for.

#include <gtest/gtest.h>

#include "disaster/stragglers.hpp"
#include "disaster/unconfirmed.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

class RequestsInFlight : public testing::Test {
 protected:
  Stragglers stragglers_of(const std::vector<Request>& requests) const {
    Remains remains;
    remains.batches[{}] = make_batch({}, requests);
    return {world.cluster(), remains, std::nullopt};
  }

  // In one block that is locked, and not known to be decided. The ledger remembers two calls.
  bool are_safe(const std::vector<Call>& calls, bool is_genuine) {
    const Unconfirmed::Evidence lock{.locked_by = View{}, .locked_in = View{}, .is_genuine = is_genuine};
    return !Unconfirmed(2).add({}, {make_batch({}, {world.body_request(0, {calls})})}, lock, lock);
  }

  Call payment() { return world.call(0, {MakeTransfer{0, 1, 5}, MakeTransfer{0, 1, 6}}); }

  fakes::TestCluster world;
  Ledger ledger = Ledger::open(world.cluster(), world.gateway_keys());
};

TEST_F(RequestsInFlight, ALockThatMayBeForgedHoldsOneKeyAtMost) {
  const Call first = payment();
  EXPECT_TRUE(are_safe({first, first}, false));
  EXPECT_FALSE(are_safe({first, payment()}, false));
  EXPECT_TRUE(are_safe({first, payment()}, true));
}

TEST_F(RequestsInFlight, NoLockRepeatsAKeyThatTheLedgerMayHaveForgotten) {
  const Call first = payment();
  Call again = first;
  again.read_to = 6;
  EXPECT_TRUE(are_safe({first, payment(), again}, true));
  EXPECT_FALSE(are_safe({first, payment(), payment(), again}, true));
  EXPECT_TRUE(are_safe({first, payment(), payment(), first}, true)) << "a copy is behind";
}

TEST_F(RequestsInFlight, AStopIsExecutedOrElseListed) {
  const LeftOut left_out = stragglers_of({world.request(stop_command(SuspendMember{1, 0})),
                                          world.request(stop_command(StopGateway{0, 0})),
                                          world.request(stop_command(StopGateway{2, 77}))})
                               .finish(ledger, fakes::start_of_time);
  EXPECT_FALSE(ledger.gateway(0));
  EXPECT_EQ(ledger.journal().size(), 2U);
  EXPECT_EQ(to_csv(left_out), to_csv({}) + "revocation,2,,,,,,\n");
}

TEST_F(RequestsInFlight, ACallIsListedOnceUnlessTheJournalHasItOrItsBookIsAnothers) {
  const Call recorded = payment();
  Call other = recorded;
  other.operations = {PlaceHold{{0, 3, 7}, 1}, CaptureHold{9}};
  Call retried = other;
  retried.read_to = 1;
  const GatewayRequest executed = world.body_request(0, {{recorded}});
  Stragglers stragglers =
      stragglers_of({executed, world.body_request(0, {{other}}), world.body_request(2, {{retried}}),
                     world.body_request(1, {{payment()}})});
  const CommandBody body{{recorded}};
  GatewayResult result;
  ledger.clearing().execute(executed.command, &body, {}, result);
  ledger.append_written();
  for (const Position position : {0U, 1U}) stragglers.drop_recorded(ledger.journal().entry(position));
  EXPECT_EQ(to_csv(std::move(stragglers).finish(ledger, fakes::start_of_time)),
            fmt::format("{0}hold,0,,0,3,7,{1},{2}\ncapture,0,,9,,,,{2}\n", to_csv({}), to_hex(Reference{}),
                        to_hex(other.key)));
  EXPECT_EQ(ledger.journal().size(), 2U);
}

}  // namespace
}  // namespace keelhold
