#include "scenario/scenario.hpp"
#include "sim/held_seats.hpp"

namespace keelhold::sim {
namespace {

// Seat 1 and its warden are faulty. Its doors get a block decided whose batches the leader was never sent,
// and which is too large for the others to keep in memory once they have executed it. So the leader has to
// fetch the block from a log, and asks seat 1 first. Meanwhile small batches fill the leader's pipeline.
class StarvedLeader : public Scenario {
 protected:
  static constexpr Seat leader = 0;
  static constexpr Seat faulty = 1;
  static constexpr GatewayId stranger = 99;

  struct ForgedDoor {
    ForgedDoor(Stage& stage, const LeaseTerms& terms) : process(stage, terms), lane(process.identity.lease) {}

    ForgedProcess process;
    LaneForger lane;
  };

  void SetUp() override {
    begin();
    LeaseTerms terms = take_over(faulty).lease().terms;
    terms.role = Role::door;
    for (terms.slot = 1; terms.slot <= 3; ++terms.slot) doors_.emplace_back(stage(), terms);
    drop([this](Seat from, Seat to, const PeerMessage& message) {
      if (is<FetchContents>(message) && from == leader && !first_asked) first_asked = to;
      // Left to chance, the leader's request for the batches may reach the others just before they execute.
      if (const SharedBatch* batch = as<SharedBatch>(message); batch != nullptr && to == leader)
        return (*batch)->bytes() > 64 * kib;
      if (from != faulty) return false;
      return (holds_summaries_ && (is<SharedSummary>(message) || is<Reminder>(message))) ||
             (ignores_fetches && is<Contents>(message));
    });
    stage().run_for(200ms);
    for (ForgedDoor& door : doors_) send_small_batch(door);
    stage().run_for(200ms);
  }

  void starve() {
    std::vector<Request> full(4, idle_transfers(stage().keys, stranger, 1024));
    full.push_back(idle_transfers(stage().keys, stranger, 480));
    // Without the leader's summary, nothing is certified until seat 1 lists it. So all goes into one block.
    holds_summaries_ = true;
    for (std::size_t bytes = 0, turn = 0; bytes <= limits::seat_bytes; ++turn) {
      ForgedDoor& door = doors_[turn % 2];
      const SharedBatch batch = door.lane.append(Epoch{}, full);
      bytes += batch->bytes();
      tell(door.process.node, ~SeatBits().set(leader), OrderingMessage(batch));
    }
    stage().run_for(200ms);
    holds_summaries_ = false;

    const Height before = report(faulty).executed;
    ASSERT_TRUE(eventually([&] { return report(faulty).executed > before; }, 1s));
    for (int count = 0; count < 100; ++count) {
      send_small_batch(doors_.back());
      stage().run_for(2ms);
    }
    stage().run_for(1s);
  }

  bool ignores_fetches = false;
  std::optional<Seat> first_asked;

 private:
  void send_small_batch(ForgedDoor& door) {
    const SharedBatch batch =
        door.lane.append(Epoch{}, {stage().keys.read_request(stranger, {ReadMember{}})});
    tell(door.process.node, ~SeatBits(), OrderingMessage(batch));
  }

  std::deque<ForgedDoor> doors_;
  bool holds_summaries_ = false;
};

TEST_F(StarvedLeader, IsNotDeposedIfTheSeatThatItAsksAnswers) {
  starve();
  ASSERT_EQ(first_asked, faulty);
  EXPECT_EQ(world().leader(), leader);
  EXPECT_TRUE(settles());
}

TEST_F(StarvedLeader, IsNotDeposedIfTheSeatThatItAsksIsSilent) {
  ignores_fetches = true;
  starve();
  ASSERT_EQ(first_asked, faulty);
  EXPECT_EQ(world().leader(), leader);
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
