// Who must sign a delegation, an order under one, and a list of addresses.

#include <gtest/gtest.h>

#include "fakes/delegations.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

using fakes::delegation;
using fakes::officer_key;

struct Delegations : testing::Test {
  bool authentic(const Request& request) const { return is_authentic(cluster, request); }
  DelegatedRequest funding() const {
    return std::get<DelegatedRequest>(
        request_under(keys, delegation(1), numbered_command(1, FundAccount{0, 5})));
  }

  const fakes::TestCluster keys;
  const Cluster& cluster = keys.cluster();
};

TEST_F(Delegations, AndOrdersUnderThemFailIfAnyByteButTheNonceChanges) {
  for (const Request& request : {Request{fakes::request_for(cluster, delegation(1))}, Request{funding()},
                                 request_under(keys, delegation(1), stop_command(SuspendMember{1})),
                                 sign_as_clerk(cluster, delegation(1), officer_key(3), {}, CloseWindow{1})}) {
    ASSERT_TRUE(authentic(request));
    EXPECT_TRUE(needs_version_3(request));
    for (std::size_t place = 0; place < encoded_size(request) - sizeof(Nonce); ++place) {
      Bytes bytes = encode(request);
      bytes[place] ^= 1;
      const auto changed = decode<Request>(bytes);
      EXPECT_FALSE(changed && authentic(*changed)) << place;
    }
  }
}

TEST_F(Delegations, NeedEnoughOfTheRoot) {
  DelegationRequest request = fakes::request_for(cluster, delegation(1));
  request.signatures.pop_back();
  EXPECT_FALSE(authentic(request));
  for (u16 index = 0; index < 2; ++index)
    request.signatures.push_back({index, cluster.sign(officer_key(1 + index), digest_of(request.command))});
  request.signatures.erase(request.signatures.begin());
  EXPECT_FALSE(authentic(request)) << "officers appoint themselves";
}

TEST_F(Delegations, OrdersNeedEnoughOfficersAndTheClerkIsNone) {
  DelegatedRequest request = funding();
  request.signatures.pop_back();
  EXPECT_FALSE(authentic(request));
  request.signatures.push_back(request.signatures.front());
  EXPECT_FALSE(authentic(request));
  request.signatures = {{0, cluster.sign(fakes::test_key("later clerk"), digest_of(request.command))}};
  EXPECT_FALSE(authentic(request));
  request.command.under.threshold = 0;
  request.signatures.clear();
  EXPECT_FALSE(authentic(request));
}

TEST_F(Delegations, NameWhoMayActAsTheClerk) {
  const auto may_act = [&](const SigningKey& key) {
    const bool is_signed = authentic(sign_as_clerk(cluster, delegation(2), key, {}, ShowMember{1}));
    EXPECT_EQ(is_operator(cluster, delegation(2), key.public_key()), is_signed);
    return is_signed;
  };
  EXPECT_TRUE(may_act(fakes::test_key("later clerk")));
  EXPECT_TRUE(may_act(officer_key(2)));
  EXPECT_FALSE(may_act(officer_key(1)));
  EXPECT_FALSE(may_act(keys.operator_key(0)));
}

TEST_F(Delegations, BoundWhatARequestCosts) {
  EXPECT_FALSE(authentic(request_under(keys, delegation(1), StopCommand{Bytes(limits::action_bytes + 1)})));
  Delegation crowd = delegation(1);
  while (crowd.officers.size() <= Delegation::max_officers)
    crowd.officers.push_back({static_cast<u8>(crowd.officers.size())});
  EXPECT_FALSE(authentic(request_under(keys, crowd, stop_command(SuspendMember{1}))));
  EXPECT_EQ(operation_count(sign_as_clerk(cluster, delegation(1), officer_key(1), {}, ShowBalances{})),
            limits::operations_per_request);
}

TEST(AddressLists, AreLearnedOnlyIfNewerAndSignedForEverySeat) {
  const Cluster cluster = fakes::TestCluster().cluster();
  SignedAddressList known;
  SignedAddressList too_few = fakes::address_list(cluster, 2);
  too_few.signatures.pop_back();
  EXPECT_FALSE(learn(cluster, known, too_few));
  const auto changed = [&](void (*change)(AddressList&)) {
    AddressList list = fakes::address_list(cluster, 2).list;
    change(list);
    return SignedAddressList{list, fakes::root_signs(cluster, digest_of(list))};
  };
  EXPECT_FALSE(learn(cluster, known, changed([](AddressList& list) { list.seats.pop_back(); })));
  EXPECT_FALSE(learn(cluster, known, changed([](AddressList& list) { list.seats[0].door_hosts.resize(1); })));
  EXPECT_FALSE(
      learn(cluster, known, changed([](AddressList& list) { list.seats[0].vault_hosts.resize(10'000); })));
  EXPECT_EQ(known.list.number, 0U);
  EXPECT_TRUE(learn(cluster, known, fakes::address_list(cluster, 2)));
  EXPECT_TRUE(learn(cluster, known, fakes::address_list(cluster, 1)));
  EXPECT_EQ(known, fakes::address_list(cluster, 2));
}

}  // namespace
}  // namespace keelhold
