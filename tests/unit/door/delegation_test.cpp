// Whom a door takes for an operator.

#include <gtest/gtest.h>

#include "fakes/delegations.hpp"
#include "unit/door/lone_door.hpp"

namespace keelhold {
namespace {

using fakes::delegation;
using fakes::officer_key;

struct DoorsOperators : testing::Test, LoneDoor {
  DoorsOperators() { open(); }

  void hear(std::initializer_list<Seat> from, LedgerVersion version, const Delegation& in_force) {
    for (const Seat seat : from)
      deliver(member(seat), RegistryIndex{{}, {digest_of(first_page())}, {version}, {in_force}});
  }

  bool takes(const SigningKey& key, const Request& request) {
    told.clear();
    ask(call(key), Submit{request});
    return told_callers<Refusal>().empty();
  }

  bool serves(const SigningKey& key) { return takes(key, ledger_read({++nonce})); }

  u8 nonce = 0;
};

TEST_F(DoorsOperators, AreThoseThatEnoughSeatsNameAndNeverGoBack) {
  hear({0, 2}, 3, delegation(1));
  EXPECT_FALSE(serves(officer_key(1)));
  EXPECT_TRUE(serves(keys.operator_key(0)));
  hear({3}, 3, delegation(1));
  EXPECT_TRUE(serves(officer_key(1)));
  EXPECT_FALSE(serves(keys.operator_key(0)));
  hear({4, 5, 6}, 3, delegation(2));
  hear({0, 2, 3, 4, 5, 6}, 3, delegation(1));
  EXPECT_FALSE(serves(officer_key(1)));
  EXPECT_TRUE(serves(officer_key(4)));
}

// No replica would take the batch, and the whole lane would wait behind it.
TEST_F(DoorsOperators, SendNoDelegationUntilEnoughSeatsHaveVersion3) {
  const Request request = fakes::request_for(cluster, delegation(1));
  hear({0, 2}, 3, {});
  EXPECT_FALSE(takes(keys.operator_key(0), request));
  hear({3}, 3, {});
  EXPECT_TRUE(takes(keys.operator_key(0), request));
}

TEST_F(DoorsOperators, MayAllBeLostSinceAnybodyCanBringADelegation) {
  hear({0, 2, 3}, 3, delegation(2));
  const SigningKey stranger = fakes::test_key("stranger");
  EXPECT_FALSE(takes(stranger, fakes::request_for(cluster, delegation(1))));
  EXPECT_FALSE(takes(stranger, request_under(keys, delegation(2), stop_command(SuspendMember{1}))));
  EXPECT_TRUE(takes(stranger, fakes::request_for(cluster, delegation(3))));
  EXPECT_FALSE((sent_to<OrderingMessage, SharedBatch>(member(0)).empty()));
}

TEST_F(DoorsOperators, AndGatewaysGetTheListOfAddressesBeforeTheGreeting) {
  door.publish(fakes::address_list(cluster, 1));
  told.clear();
  call(keys.gateway_key(0));
  EXPECT_EQ(std::get<SignedAddressList>(told.at(0)), fakes::address_list(cluster, 1));
  EXPECT_TRUE(std::holds_alternative<Greeting>(told.at(1)));
}

}  // namespace
}  // namespace keelhold
