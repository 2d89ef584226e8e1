// A door or a replica hides, repeats or reorders a member's events. Its follower must still get each once, in
// order, whether it waits for news or catches up.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

enum class Liar : u8 { door, replica };
enum class Lie : u8 { hides_first, hides_last, hides_all, repeats_one, repeats_a_page, reorders };

class FeedLies : public Scenario, public testing::WithParamInterface<std::tuple<Liar, Lie>> {
 protected:
  static constexpr std::size_t events_per_round = 4;

  void SetUp() override {
    begin_with_doors();
    ASSERT_TRUE(eventually([&] { return member().is_started() && payer().is_started(); }));
    const Seat seat = seat_that_is_asked();
    if (std::get<Liar>(GetParam()) == Liar::door) {
      Process& door = take_over_door(seat);
      door.hooks.send_to_caller = [this, &door](CallerId caller, FromDoor message) {
        lie_about(message);
        door.node().send(caller, std::move(message));
      };
      return;
    }
    Process& replica = take_over(seat);
    replica.hooks.send_to_peer = [this, &replica](PeerId peer, PeerMessage message) {
      if (auto* reply = std::get_if<QueryReply>(std::get_if<DoorLinkMessage>(&message)))
        lie_about(reply->reply);
      replica.node().send_to(peer, message);
    };
  }

  Member& payer() { return *world().members[1]; }

  // Returns the amounts of the events up to `last`.
  std::vector<Amount> follow(FeedCursor& cursor, SequenceNumber last, u16 limit) {
    std::vector<Amount> amounts;
    while (cursor.sequence < last && !HasFailure()) {
      const auto told = std::make_shared<std::optional<ReadReply<FeedEvents>>>();
      member().gateway()->events(cursor, limit, member().runtime()->now() + 30s, never,
                                 [told](const ReadReply<FeedEvents>& events) { *told = events; });
      member().runtime()->wake();
      EXPECT_TRUE(eventually([&] { return told->has_value(); }, 7s));
      const FeedEvents events = told->value_or(FeedEvents{}).value_or(FeedEvents{});
      EXPECT_FALSE(events.entries.empty());
      for (const PageEntry& entry : events.entries) amounts.push_back(entry.view.head.amount);
      cursor = events.next;
    }
    return amounts;
  }

  u64 lies = 0;

 private:
  Seat seat_that_is_asked() {
    std::optional<Seat> asked;
    for (Seat seat = 0; seat < 4; ++seat) {
      door_of(seat).hooks.from_caller = [&asked, seat](const ToDoor& message) {
        if (std::holds_alternative<ReadPage>(message)) asked = seat;
        return true;
      };
    }
    member().follow_feed(1, 1s);
    EXPECT_TRUE(eventually([&] { return asked.has_value(); }));
    for (Seat seat = 0; seat < 4; ++seat) door_of(seat).hooks.from_caller = nullptr;
    return asked.value_or(0);
  }

  void lie_about(auto& message) {
    auto* reply = std::get_if<PageReply>(&message);
    if (reply == nullptr || reply->page.entries.empty()) return;
    std::vector<PageEntry>& entries = reply->page.entries;
    const Bytes truth = encode(entries);
    switch (std::get<Lie>(GetParam())) {
      case Lie::hides_first:
        entries.erase(entries.begin());
        break;
      case Lie::hides_last:
        entries.pop_back();
        break;
      case Lie::hides_all:
        reply->page = {};
        break;
      case Lie::repeats_one:
        entries.back() = entries.front();
        break;
      case Lie::repeats_a_page:  // with its sound proof
        if (!first_page_) first_page_ = reply->page;
        reply->page = *first_page_;
        break;
      case Lie::reorders:
        std::ranges::reverse(entries);
        break;
    }
    if (encode(entries) != truth) ++lies;
  }

  std::optional<EntryPage> first_page_;
};

TEST_P(FeedLies, ChangeNothingThatAFollowerGets) {
  std::vector<Amount> paid;
  std::vector<Amount> followed;
  FeedCursor cursor;
  for (int round = 0; round < 3; ++round) {
    std::vector<Payment> payments(events_per_round);
    for (Payment& payment : payments) payment = {1, 0, paid.emplace_back(paid.size() + 1)};
    payer().pay(payments);
    std::ranges::copy(follow(cursor, paid.size(), 100), std::back_inserter(followed));
  }
  EXPECT_EQ(followed, paid);
  EXPECT_GT(lies, 0U);

  member().crash();
  member().boot();
  ASSERT_TRUE(eventually([&] { return member().is_started(); }));
  cursor = {};
  EXPECT_EQ(follow(cursor, paid.size(), 3), paid);
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(Each, FeedLies,
                         testing::Combine(testing::Values(Liar::door, Liar::replica),
                                          testing::Values(Lie::hides_first, Lie::hides_last, Lie::hides_all,
                                                          Lie::repeats_one, Lie::repeats_a_page,
                                                          Lie::reorders)));

}  // namespace
}  // namespace keelhold::sim
