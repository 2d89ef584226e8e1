// The only honest door is in the seat of the faulty replica. Statements and look-ups must still be answered.

#include "protocol/query_source.hpp"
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
        return !std::holds_alternative<WalkAccount>(message) &&
               !std::holds_alternative<FindVerdict>(message) && !std::holds_alternative<ReadPage>(message);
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
        if (GetParam() == Reply::none) return;
        if (auto* proven = std::get_if<Entries>(&reply->reply)) spoil(proven->entries);
        if (auto* paged = std::get_if<PageReply>(&reply->reply)) spoil(paged->page.entries);
      }
      liar.node().send_to(peer, message);
    };
  }

  template <class Shown>
  static void spoil(std::vector<Shown>& entries) {
    if (GetParam() == Reply::empty) entries.clear();
    if (GetParam() == Reply::false_proof && !entries.empty()) ++view_in(entries.front()).head.amount;
  }
  static EntryView& view_in(ProvenEntry& proven) { return std::get<EntryView>(proven.entry); }
  static EntryView& view_in(PageEntry& entry) { return entry.view; }

  // Of the search, for two visits to the last door.
  static constexpr Duration bound = 1s + 2 * 4 * 16s;
};

TEST_P(LastHonestDoor, GetsHistoryFromAnotherSeatsReplica) {
  member().look_up(1);
  member().read(0, 10);
  member().follow_feed(10);
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, bound));
}

// Each call is a new query, so nothing that a query remembers can help.
TEST_P(LastHonestDoor, DoesSoForACallerThatGivesUpAndAsksAgain) {
  bool is_answered = false;
  for (const Time end = stage().now() + bound; !is_answered && stage().now() < end; stage().run_for(10s)) {
    const auto done = [&](const ReadReply<AccountReply>& reply) { is_answered = reply.has_value(); };
    member().gateway()->statement(0, 10, member().runtime()->now() + 9900ms, done);
    member().runtime()->wake();
  }
  EXPECT_TRUE(is_answered);
}

class LinksBetweenReplicas : public Scenario {};

// The replies would share a queue with votes.
TEST_F(LinksBetweenReplicas, CarryNoCallersQueries) {
  begin(4);
  ASSERT_TRUE(settles());
  std::size_t crossed = 0;
  drop([&](Seat from, Seat to, const PeerMessage& message) {
    const auto* link = std::get_if<DoorLinkMessage>(&message);
    if (from != to &&
        (std::get_if<ForwardedQuery>(link) != nullptr || std::get_if<QueryReply>(link) != nullptr))
      ++crossed;
    return false;
  });
  const SigningKey key = TestCluster::gateway_key(0);
  FindVerdict query{
      .query = with_source(7, 1), .gateway = 0, .book = 0, .id = 1, .journal_size = report(0).journal_size};
  query.signature = stage().cluster().sign(key, query_digest(query));
  FakeRuntime runtime(stage().scheduler);
  std::size_t replies = 0;
  Caller caller(stage(), runtime, first_outside_site, key.public_key(),
                [&](const Address& /*door*/, const FromDoor& reply) {
                  replies += std::holds_alternative<Entries>(reply) ? 1 : 0;
                });
  caller.send(replica(0).lease().terms.addresses.door, query);
  stage().run_for(1s);
  EXPECT_EQ(replies, 1U);
  EXPECT_EQ(crossed, 0U);
  heal();
}

INSTANTIATE_TEST_SUITE_P(Replies, LastHonestDoor,
                         testing::Values(Reply::honest, Reply::none, Reply::empty, Reply::false_proof));

}  // namespace
}  // namespace keelhold::sim
