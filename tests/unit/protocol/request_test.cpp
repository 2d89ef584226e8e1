#include "protocol/request.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

class Requests : public testing::Test {
 protected:
  bool authentic(const Request& request) const { return is_authentic(keys.cluster(), request); }

  fakes::TestCluster keys;
};

TEST_F(Requests, OfEveryKindFailIfAnyByteChanges) {
  for (const Request& request :
       {Request{keys.request(1, {MakeTransfer{2, 3, 4}})},
        Request{keys.request(numbered_command(1, FundAccount{2, 3}))},
        Request{keys.request(stop_command(SuspendMember{1}))}, Request{keys.clerk_request(CloseWindow{1})},
        Request{keys.request(HandoverOrder{1, {1}, {2}})}}) {
    ASSERT_TRUE(authentic(request));
    for (std::size_t place = 0; place < encoded_size(request); ++place) {
      Bytes bytes = encode(request);
      bytes[place] ^= 1;
      const auto changed = decode<Request>(bytes);
      // Operators cannot sign the nonce of each submission, which comes last. The result names it instead.
      const bool has_nonce =
          std::holds_alternative<NumberedRequest>(request) || std::holds_alternative<StopRequest>(request);
      if (has_nonce && place >= bytes.size() - sizeof(Nonce)) {
        EXPECT_TRUE(authentic(changed.value()));
        EXPECT_NE(request_digest(*changed), request_digest(request)) << place;
        continue;
      }
      EXPECT_FALSE(changed && authentic(*changed)) << request.index() << " at " << place;
    }
  }
}

TEST_F(Requests, AGatewaysHasBetweenOneOperationAndTheLimit) {
  const auto with = [&](std::size_t count) {
    GatewayRequest request = fakes::unsigned_request(0, count);
    request.command.key = keys.gateway_key(0).public_key();
    request.signature = keys.cluster().sign(keys.gateway_key(0), digest_of(request.command));
    return request;
  };
  EXPECT_FALSE(authentic(with(0)));
  EXPECT_TRUE(authentic(with(limits::operations_per_request)));
  EXPECT_FALSE(authentic(with(limits::operations_per_request + 1)));
}

TEST_F(Requests, OneOperatorCannotCountTwice) {
  NumberedRequest request = keys.request(numbered_command(1, FundAccount{2, 3}));
  request.signatures.resize(1);
  EXPECT_FALSE(authentic(request));
  request.signatures.push_back(request.signatures.front());
  EXPECT_FALSE(authentic(request));
}

TEST_F(Requests, AStopNeedsEnoughOperators) {
  StopRequest request = keys.request(stop_command(SuspendMember{1}));
  request.signatures.pop_back();
  EXPECT_FALSE(authentic(request));
}

TEST_F(Requests, NoStrangerActsAsTheClerk) {
  const SigningKey key = keys.gateway_key(0);
  const ClerkCommand command = clerk_command(key.public_key(), {}, ShowMember{1});
  EXPECT_FALSE(authentic(ClerkRequest{command, keys.cluster().sign(key, digest_of(command))}));
}

TEST_F(Requests, AnUnsignedReadCarriesNoPadding) {
  EXPECT_TRUE(authentic(NumberedRequest{{0, Bytes(limits::action_bytes)}}));
  EXPECT_FALSE(authentic(NumberedRequest{{0, Bytes(limits::action_bytes + 1)}}));
}

TEST_F(Requests, AWardenCannotHandOverAnotherSeat) {
  const HandoverOrder order{1, {1}, {2}};
  EXPECT_FALSE(authentic(HandoverRequest{order, keys.cluster().sign(keys.warden_key(2), digest_of(order))}));
}

}  // namespace
}  // namespace keelhold
