// A gateway chooses its keys, so both indexes of calls must be under a seed that it does not know.

#include <gtest/gtest.h>

#include "ledger/test_ledger.hpp"

namespace keelhold {
namespace {

using namespace fakes;

TEST(CallHashes, OfKeptCallsAreUnderTheSecretSeedAfterARaise) {
  TestLedger test({.ring = 3, .version = 2});
  test.ledger() = ledger_from(pages_of(test.ledger())).value();  // with a seed that is not all zeros
  test.numbered(RaiseVersion{3});
  test.block();
  const Call lost = test.call_of(0, {CancelKey{}});
  test.call(0, lost);
  for (int count = 0; count < 3; ++count) test.call(2, CancelKey{});

  const KeptCalls& kept = test.ledger().kept_calls();
  EXPECT_TRUE(kept.find(0, lost.key, test.state().ring().hash_of(0, lost.key)));
  EXPECT_FALSE(kept.find(0, lost.key, CallRing().hash_of(0, lost.key)));
}

TEST(CallHashes, ThatAreRememberedServeNoOtherBookOrKey) {
  const CallRing fresh({.seed = {7}});
  const CallRing ring({.seed = {7}});
  EXPECT_EQ(ring.hash_of(0, {}), fresh.hash_ahead(0, {}));
  EXPECT_NE(ring.hash_of(0, {}), 0U);
  for (const BookId book : {0, 1}) {
    for (const KeyDigest& key : {KeyDigest{1, 2}, KeyDigest{1, 3}}) {
      EXPECT_EQ(ring.hash_ahead(0, {1, 2}), fresh.hash_of(0, {1, 2}));
      EXPECT_EQ(ring.hash_of(book, key), fresh.hash_of(book, key));
    }
  }
}

}  // namespace
}  // namespace keelhold
