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
  for (const Request& request : {Request{keys.request(1, {Transfer{1, 2, 3, 4}, ReadAccount{2}})},
                                 Request{keys.request(OperatorOrder{1, FundAccount{2, 3}})},
                                 Request{keys.request(HandoverOrder{1, {1}, {2}})}}) {
    ASSERT_TRUE(authentic(request));
    for (std::size_t place = 0; place < encoded_size(request); ++place) {
      Bytes bytes = encode(request);
      bytes[place] ^= 1;
      const auto changed = decode<Request>(bytes);
      // Operators cannot sign the nonce of each submission, which comes last. The result names it instead.
      if (std::holds_alternative<OperatorRequest>(request) && place >= bytes.size() - sizeof(Nonce)) {
        EXPECT_EQ(encode(std::get<OperatorRequest>(changed.value()).order),
                  encode(std::get<OperatorRequest>(request).order));
        EXPECT_NE(request_digest(*changed), request_digest(request)) << place;
        continue;
      }
      EXPECT_FALSE(changed && authentic(*changed)) << request.index() << " at " << place;
    }
  }
}

TEST_F(Requests, AGatewaysHasBetweenOneOperationAndTheLimit) {
  const auto with = [&](std::size_t count) { return keys.request(0, std::vector<Operation>(count)); };
  EXPECT_FALSE(authentic(with(0)));
  EXPECT_TRUE(authentic(with(limits::operations_per_request)));
  EXPECT_FALSE(authentic(with(limits::operations_per_request + 1)));
}

TEST_F(Requests, OneOperatorCannotCountTwice) {
  OperatorRequest request = keys.request(OperatorOrder{1, FundAccount{2, 3}});
  request.signatures.resize(1);
  EXPECT_FALSE(authentic(request));
  request.signatures.push_back(request.signatures.front());
  EXPECT_FALSE(authentic(request));
}

TEST_F(Requests, AWardenCannotHandOverAnotherSeat) {
  const HandoverOrder order{1, {1}, {2}};
  EXPECT_FALSE(authentic(HandoverRequest{order, keys.cluster().sign(keys.warden_key(2), digest_of(order))}));
}

}  // namespace
}  // namespace keelhold
