// A writer believes no single replica, and loses no request when it gives a run up.

#include "consensus/lane_writer.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"

namespace keelhold {
namespace {

using Batches = std::vector<SharedBatch>;

struct Writing : testing::Test, fakes::FakeProcess {
  SharedBatch add(bool is_forged = false) {
    GatewayRequest request = keys.read_request(0, {ReadMember{}});
    request.signature[0] ^= is_forged ? 1 : 0;
    return writer.add({request});
  }

  LaneReport report_on(const SharedBatch& last) const { return {writer.epoch(), writer.lane(), last->id()}; }

  Batches after_complaint_of(const SharedBatch& batch, u32 index = 0) {
    LaneReport report = report_on(batch);
    report.forgery = Forgery{batch->number, index};
    writer.on_report(3, report);
    settle();
    return writer.restart_if_held_up();
  }

  LaneWriter writer{cluster, identity.lease, runtime};
};

TEST_F(Writing, StartsANewRunOnlyForARealForgery) {
  const SharedBatch honest = add();
  const SharedBatch forged = add(true);
  EXPECT_TRUE(after_complaint_of(honest).empty());
  EXPECT_TRUE(after_complaint_of(forged, 1).empty());
  EXPECT_EQ(after_complaint_of(forged), (Batches{honest, forged}));
  const SharedBatch next = add();
  EXPECT_GT(next->run, forged->run);
  EXPECT_EQ(next->number, 1U);
  EXPECT_TRUE(after_complaint_of(forged).empty());
}

TEST_F(Writing, HandsBackWhatAnEpochLeftUnexecuted) {
  const SharedBatch executed = add();
  const SharedBatch left = add();
  writer.on_executed({Epoch{}, executed->id()});
  EXPECT_EQ(writer.begin_epoch(Epoch{1}), Batches{left});
  const SharedBatch next = add();
  EXPECT_EQ(next->epoch, Epoch{1});
  writer.on_executed({Epoch{}, next->id()});
  EXPECT_TRUE(writer.begin_epoch(Epoch{1}).empty());
  EXPECT_EQ(writer.begin_epoch(Epoch{2}), Batches{next});
}

TEST_F(Writing, RegainsItsCreditOnlyOnTheWordOfFPlusOneSeats) {
  SharedBatch last;
  while (writer.next_batch_at() != never) last = add();
  LaneReport report = report_on(last);
  report.executed = last->id();
  for (Seat seat = 0; seat < f; ++seat) writer.on_report(seat, report);
  EXPECT_EQ(writer.next_batch_at(), never);
  writer.on_report(f, report);
  EXPECT_NE(writer.next_batch_at(), never);
}

TEST_F(Writing, SendsAgainWhatAReplicaLacksOnceForEachQuery) {
  add();
  const SharedBatch lost = add();
  EXPECT_FALSE(writer.take_query());
  settle(2 * beat);
  ASSERT_TRUE(writer.take_query());
  add();
  LaneReport report = report_on(lost);
  report.received = 1;
  EXPECT_EQ(writer.on_report(2, report), Batches{lost});
  EXPECT_TRUE(writer.on_report(2, report).empty());
  EXPECT_EQ(writer.on_report(3, report), Batches{lost});
}

}  // namespace
}  // namespace keelhold
