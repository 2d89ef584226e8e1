#include "replica/batch_tracer.hpp"

#include <gtest/gtest.h>

#include "protocol/trace.hpp"

namespace keelhold {
namespace {

// One batch, and the block that executes it. Each step comes at the time that the test names.
struct BatchTracing : testing::Test {
  static Time at(int ms) { return Time(std::chrono::milliseconds(ms)); }

  void send(OrderingMessage message, int ms) {
    tracer.on_effects({.send = {{.message = std::move(message)}}}, 0, at(ms));
  }
  void arrive_and_acknowledge() {
    tracer.on_arrival(writer, *batch, at(0));
    tracer.on_effects({.persist = {batch}}, 7, at(0));
    tracer.on_synced(6, at(0));
    const Summary summary{.lanes = {{batch->lane, batch->run, 1, {batch->digest()}}}};
    for (const int ms : {1, 2}) send(std::make_shared<const SignedSummary>(SignedSummary{summary}), ms);
    tracer.on_synced(7, at(3));
  }
  void vote(View view, int prepared_ms, int locked_ms, int committed_ms) {
    const Ballot ballot{block.epoch, view, block.height};
    send(Prepare{ballot}, prepared_ms);
    tracer.on_effects({.persist = {Lock{view, block}}}, 8, at(locked_ms));
    send(Commit{ballot}, committed_ms);
  }
  // The replica's stages, in milliseconds.
  std::vector<u32> execute(int started_ms, int finished_ms) {
    tracer.on_executing(at(started_ms));
    LaneTimes times = tracer.on_executed(block, at(finished_ms));
    std::vector<u32> stages;
    for (const BatchTimes& one : times[batch->lane]) {
      for (std::size_t stage = index_of(Stage::acknowledge); stage <= index_of(Stage::execute); ++stage)
        stages.push_back(one.stages[stage] / 1000);
    }
    return stages;
  }

  BatchTracer tracer;
  Lease writer{{.seat = 1}};
  SharedBatch batch = make_batch({.lane = {1}, .number = 1}, {GatewayRequest{}});
  Block block{.height = {5}, .tips = {batch->tip()}};
};

TEST_F(BatchTracing, EachStageEndsWithTheFirstOfItsEffects) {
  arrive_and_acknowledge();
  vote({}, 6, 10, 15);
  vote({}, 16, 16, 16);
  tracer.on_effects({.decided = {block}}, 8, at(21));
  EXPECT_EQ(execute(28, 36), (std::vector<u32>{1, 2, 3, 4, 5, 6, 7, 8}));
  EXPECT_TRUE(execute(40, 41).empty());
}

TEST_F(BatchTracing, AChangeOfLeaderCountsAsWaitingForAProposal) {
  arrive_and_acknowledge();
  vote({}, 4, 5, 6);
  vote({1}, 103, 104, 105);
  tracer.on_effects({.decided = {block}}, 8, at(106));
  EXPECT_EQ(execute(106, 107), (std::vector<u32>{1, 2, 100, 1, 1, 1, 0, 1}));
}

TEST_F(BatchTracing, AStepThatTheOthersDidNotWaitForEndsWithTheNext) {
  tracer.on_arrival(writer, *batch, at(0));
  send(Prepare{{block.epoch, {}, block.height}}, 9);
  tracer.on_effects({.decided = {block}}, 0, at(12));
  EXPECT_EQ(execute(12, 13), (std::vector<u32>{9, 0, 0, 3, 0, 0, 0, 1}));
}

TEST_F(BatchTracing, AWriterCannotTouchAnotherLanesTimes) {
  tracer.on_arrival(Lease{{.seat = 2}}, *batch, at(0));
  EXPECT_TRUE(execute(1, 2).empty());
}

}  // namespace
}  // namespace keelhold
