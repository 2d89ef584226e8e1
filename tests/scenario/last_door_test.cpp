// The only honest door is in the seat of the faulty replica. Statements and look-ups must still be answered.

#include "scenario/scenario.hpp"
#include "sim/mutation.hpp"

namespace keelhold::sim {
namespace {

enum class Reply : u8 { honest, none, empty, false_proof };

class LastHonestDoor : public Scenario, public testing::WithParamInterface<Reply> {
 protected:
  static constexpr Seat honest = 1;

  void SetUp() override {
    begin_with_doors();
    pay();
    ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
    for (const Seat seat : {0, 2, 3}) {
      take_over_door(seat).hooks.from_caller = [](const ToDoor& message) {
        return !std::holds_alternative<WalkAccount>(message) && !std::holds_alternative<FindVerdict>(message);
      };
    }
    // The faulty replica is the quickest.
    for (const Seat seat : {0, 2, 3}) {
      Process& other = replica(seat);
      other.hooks.send_to_peer = [&other](PeerId peer, const PeerMessage& message) {
        if (std::get_if<QueryReply>(std::get_if<DoorLinkMessage>(&message)) == nullptr)
          return other.node().send_to(peer, message);
        other.runtime().post(10ms, [&other, peer, message] { other.node().send_to(peer, message); });
      };
    }
    Process& liar = take_over(honest);
    liar.hooks.send_to_peer = [&liar](PeerId peer, PeerMessage message) {
      if (auto* reply = std::get_if<QueryReply>(std::get_if<DoorLinkMessage>(&message))) {
        auto* page = std::get_if<Entries>(&reply->reply);
        if (GetParam() == Reply::none) return;
        if (page != nullptr && GetParam() == Reply::empty) page->entries.clear();
        if (page != nullptr && GetParam() == Reply::false_proof && !page->entries.empty())
          ++page->entries.front().entry.amount;
      }
      liar.node().send_to(peer, message);
    };
  }

  // Of the search, for two visits to the last door.
  static constexpr Duration bound = 1s + 2 * 4 * 16s;
};

TEST_P(LastHonestDoor, GetsHistoryFromAnotherSeatsReplica) {
  member().look_up(1);
  member().read(0, 10);
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, bound));
}

// Each call is a new query, so nothing that a query remembers can help.
TEST_P(LastHonestDoor, DoesSoForACallerThatGivesUpAndAsksAgain) {
  bool is_answered = false;
  for (const Time end = stage().now() + bound; !is_answered && stage().now() < end; stage().run_for(10s)) {
    const auto done = [&](const std::optional<AccountReply>& reply) { is_answered = reply.has_value(); };
    ASSERT_TRUE(member().gateway()->statement(0, 10, member().runtime()->now() + 9900ms, done));
    member().runtime()->wake();
  }
  EXPECT_TRUE(is_answered);
}

INSTANTIATE_TEST_SUITE_P(Replies, LastHonestDoor,
                         testing::Values(Reply::honest, Reply::none, Reply::empty, Reply::false_proof));

}  // namespace
}  // namespace keelhold::sim
