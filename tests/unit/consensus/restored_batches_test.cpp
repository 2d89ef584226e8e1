// Late news from a witness restores the batches of a replica that is running, and may be checking them.

#include <gtest/gtest.h>

#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct RestoredBatches : testing::Test, Voter {
  // The test runs these itself, in any order.
  void collect_checks() {
    for (int turn = 0; turn < 2; ++turn) ordering->poll();
    for (Effects::RequestCheck& check : outlet.queue.take().check_requests)
      checks.push_back(std::move(check));
  }

  std::vector<Effects::RequestCheck> checks;
};

TEST_F(RestoredBatches, CountNoCheckTwiceAndSoLetNoForgeryThrough) {
  std::vector<Request> requests;
  for (int count = 0; count < 16; ++count) {
    GatewayRequest request = keys.read_request(0, {ReadMember{}});
    if (count == 15) request.signature[0] ^= 1;
    requests.emplace_back(request);
  }
  const SharedBatch batch = make_batch(header_after(epoch, opening(own_seat)), requests);
  settle(beat);
  ordering->on_message(member(own_seat).lease, batch);
  collect_checks();
  ASSERT_EQ(checks.size(), 2U);

  ordering->stop_voting();
  ordering->restore(batch);
  settle(beat);
  ordering->start_voting();
  collect_checks();
  for (const Effects::RequestCheck& check : checks) {
    if (!check.find_forgery(cluster)) ordering->lanes().on_checked(check.id, std::nullopt);
  }
  settle(4 * beat);
  EXPECT_FALSE(has_listed(batch)) << "the check of the forged request has not returned";
}

}  // namespace
}  // namespace keelhold
