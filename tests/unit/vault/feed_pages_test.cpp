// A member's pages of its feed, its books and its calls, wherever the entries are.

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

// Gateway k and account k belong to member k % 2.
class Pages : public HistoryWorld {
 protected:
  using HistoryWorld::HistoryWorld;

  void settle(u64 journal_size) {
    start_vaults();
    grow_to(journal_size);
    scheduler.run_for(2s);
    ASSERT_EQ(replicas[0]->archive.report().safe_below, sealed());
  }

  EntryPage page(GatewayId gateway, const PageStart& start, u16 count = PageQuery::max_entries) {
    return ask<PageReply>(0, ReadPage{1, {gateway, start, count}}).page;
  }

  // Checks each page as a gateway would.
  std::vector<Position> read_on(GatewayId gateway, PageStart place, u16 count) {
    std::vector<Position> positions;
    for (EntryPage next; !(next = page(gateway, place, count)).entries.empty();) {
      const auto checked = check_page(next, gateway % 2, place);
      EXPECT_TRUE(checked) << checked.error().message;
      if (!checked) break;
      EXPECT_LE(next.entries.size(), count);
      EXPECT_EQ(next.attested.header.journal_root, tree.root(next.attested.header.journal_size));
      for (const PageEntry& entry : next.entries) {
        advance(place, entry, gateway % 2);
        positions.push_back(entry.position);
      }
    }
    return positions;
  }

  std::vector<Position> positions_where(const std::function<bool(const Entry&)>& is_wanted) const {
    std::vector<Position> positions;
    for (Position position = 0; position < entries.size(); ++position) {
      if (is_wanted(entries[position].entry)) positions.push_back(position);
    }
    return positions;
  }

  std::vector<Position> feed_of(MemberId member) const {
    return positions_where(
        [&](const Entry& entry) { return entry.first_member == member || entry.second_member == member; });
  }

  // At the end of the feed.
  ReadPage follow(GatewayId gateway, u64 number = 1) const {
    return {number, {gateway, FeedAfter{feed_of(gateway % 2).size()}, PageQuery::max_entries, true}};
  }
};

TEST_F(Pages, GiveAWholeFeedAtEverySizeOfTheJournal) {
  start_vaults();
  while (entries.size() < 18 * segment_entries) {
    grow_to(entries.size() + 1);
    scheduler.run_for(50ms);
    const MemberId member = entries.size() % 2;
    ASSERT_EQ(read_on(member, FeedAfter{}, scheduler.random().one_of<u16>({1, 7, 1000})), feed_of(member));
  }
}

TEST_F(Pages, ComeFromStoresWhenTheReplicaIsNewAndOneVaultLies) {
  settle(40 * segment_entries + 5);
  u64 lies = 0;
  vaults[0]->tamper = falsify(lies);
  replace_replica(0);
  scheduler.run_for(1s);
  EXPECT_EQ(read_on(1, FeedAfter{}, 100), feed_of(1));
  EXPECT_EQ(lies, 1U);
}

TEST_F(Pages, AreWholeThoughAVaultLeavesAnEntryOut) {
  settle(30 * segment_entries);
  u64 skipped = 0;
  vaults[0]->tamper = [&](HistoryMessage& message) {
    if (auto* reply = std::get_if<LookedUp>(&message); reply != nullptr && reply->entries.size() > 2) {
      reply->entries.erase(reply->entries.begin() + 1);
      ++skipped;
    }
    return Duration{};
  };
  EXPECT_EQ(page(1, FeedAfter{}, 50).entries.size(), 50U);
  EXPECT_EQ(skipped, 1U);
}

TEST_F(Pages, GiveABookWithItsVoidIdsToItsMembersGatewaysOnly) {
  settle(20 * segment_entries + 5);
  const auto book = positions_where([](const Entry& entry) { return entry.first.book == 2; });
  EXPECT_EQ(read_on(0, BookAfter{2, 0}, 10), book);
  for (const Position position : book) {
    const EntryPage refused = page(1, BookAfter{2, entries[position].id - 1});
    ASSERT_EQ(encode(refused), encode(EntryPage{})) << "or it would show how far the book's ids go";
  }
  EXPECT_TRUE(page(0, BookAfter{1000, 0}).entries.empty());
}

TEST_F(Pages, ByPositionShowOnlyTheMembersEntriesAndOnlyItsSides) {
  settle(10 * segment_entries + 5);
  const std::vector<Position> own = feed_of(1);
  for (Position position = 0; position < entries.size(); ++position) {
    const EntryPage shown = page(1, EntriesFrom{position});
    ASSERT_EQ(!shown.entries.empty(), std::ranges::binary_search(own, position)) << position;
    EXPECT_EQ(shown.attested.header.journal_size, entries.size());
    // That also refuses a page in which another member's side is open.
    EXPECT_TRUE(shown.entries.empty() || check_page(shown, 1, EntriesFrom{position}));
  }
  EXPECT_EQ(encode(page(1, EntriesFrom{entries.size()})), encode(EntryPage{}));
}

TEST_F(Pages, AndStatementsSealThePayersSideFromThePayee) {
  execute(call(0, {MakeTransfer{0, 1, 5}}));
  const auto statement = ask<Entries>(0, WalkAccount{1, 1, 1, 0, 1, 1}).entries;
  for (const EntryView& view :
       {page(1, FeedAfter{}).entries.at(0).view, std::get<EntryView>(statement.at(0).entry)}) {
    EXPECT_EQ(view.first_side(), nullptr);
    EXPECT_NE(view.second_side(), nullptr);
  }
}

TEST_F(Pages, AheadOfExecutionWaitBriefly) {
  scheduler.after(100ms, [&] { execute(call(0, {MakeTransfer{0, 1, 5}})); });
  EXPECT_EQ(page(0, EntriesFrom{0}).entries.size(), 1U);
}

TEST_F(Pages, ReachAFollowerSoonAfterItsOwnEntryAndNoSooner) {
  for (Duration after = 1ms; after < 1s; after += 37ms) {
    const Time asked = scheduler.now();
    scheduler.after(0ms, [&] { execute(call(0, {MakeTransfer{0, 2, 1}})); });
    scheduler.after(after, [&] { execute(call(0, {MakeTransfer{0, 1, 1}})); });
    const ReadPage read = follow(1);
    EXPECT_TRUE(check_page(ask<PageReply>(0, read).page, 1, read.page.start));
    EXPECT_GE(scheduler.now() - asked, std::max(after, PageQuery::wait_interval));
    EXPECT_LE(scheduler.now() - asked, after + 150ms);
  }
}

TEST_F(Pages, AreEmptyForAFollowerWithNoNews) {
  const Time asked = scheduler.now();
  EXPECT_TRUE(ask<PageReply>(0, follow(1)).page.entries.empty());
  EXPECT_GE(scheduler.now() - asked, PageQuery::max_wait);
  EXPECT_LE(scheduler.now() - asked, PageQuery::max_wait + 150ms);
}

TEST_F(Pages, ThatAreFullDoNotWait) {
  grow_to(50);
  const Time asked = scheduler.now();
  EXPECT_EQ(ask<PageReply>(0, ReadPage{1, {1, FeedAfter{}, 5, true}}).page.entries.size(), 5U);
  EXPECT_LT(scheduler.now() - asked, 10ms);
}

TEST_F(Pages, TellAFollowerNothingOnceItsKeyIsRevoked) {
  scheduler.after(10ms, [&] {
    execute([](ClearingLedger& clearing) { clearing.execute(stop_command(StopGateway{1})); });
  });
  EXPECT_TRUE(ask<PageReply>(0, follow(1)).page.entries.empty());
  EXPECT_FALSE(feed_of(1).empty());
}

TEST_F(Pages, ReachAFollowerHoweverManyOfAnotherMembersWait) {
  ReplicaProcess& replica = *replicas[0];
  for (u64 number = 2; number < 40'000; ++number) replica.archive.on_query(number, follow(0, number), 0);
  EXPECT_GT(replica.replies.size(), 30'000U) << "most are refused";
  replica.replies.clear();
  replica.archive.on_query(1, follow(1), 1);
  execute(call(1, {MakeTransfer{1, 3, 1}}));
  scheduler.run_for(150ms);
  ASSERT_EQ(replica.replies.size(), 1U);
  EXPECT_EQ(std::get<PageReply>(replica.replies[0]).page.entries.size(), 1U);
}

class PagesLarge : public Pages {
 protected:
  PagesLarge() : Pages(10) {}
};

TEST_F(PagesLarge, AndSlicesOfTheLongestEntriesFitAReply) {
  std::string remittance;
  while (remittance.size() < 4 * limits::remittance_characters) remittance += "\U0001F4B6";
  const PlaceHold longest{{0, 1, 1, {}, {1, std::string(limits::end_to_end_id_characters, 'x'), remittance}},
                          1};
  start_vaults();
  while (sealed() < 6) execute(call(0, std::vector<CallOperation>(limits::operations_per_call, longest)));
  scheduler.run_for(2s);
  const JournalRun slice = ask<JournalRun>(0, ReadJournal{1, 0, limits::entries_per_slice, entries.size()});
  EXPECT_EQ(tree_of(slice.entries).root(), tree.root(limits::entries_per_slice));
  EXPECT_LT(encoded_size(slice), limits::from_door_bytes);
  EXPECT_LT(encoded_size(page(0, FeedAfter{5000})), EntryPage::full_bytes + 8 * kib);
  EXPECT_EQ(read_on(0, FeedAfter{5000}, 1000).size(), entries.size() - 5000);
}

}  // namespace
}  // namespace keelhold::history_test
