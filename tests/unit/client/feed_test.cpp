// A member reads its feed, and single entries of it, through doors that may hide, repeat or reorder them.

#include "unit/client/gateway_fixture.hpp"

namespace keelhold::fakes {
namespace {

class Feed : public OneGateway {
 protected:
  explicit Feed(Seat seats = 4) : OneGateway(seats) {}

  // Member 1 pays: to this member's account 0, or within itself.
  void receive(std::size_t count, AccountId credit = 0) {
    std::optional<bool> is_paid;
    ASSERT_TRUE(other.transfer(std::vector(count, Payment{1, credit, 1}), never,
                               [&](auto /*replies*/) { is_paid = true; }));
    await(is_paid);
  }

  ReadReply<FeedEvents> events(const FeedCursor& after, u16 limit = 1000, Duration wait = 0s) {
    return ask<FeedEvents>(&Gateway::events, after, limit, in(wait), in(wait + 10s));
  }

  // Checks that the events are the journal's for this member, each once and in order.
  void follow(FeedCursor& cursor, SequenceNumber last, Duration wait = 0s) {
    while (cursor.sequence < last) {
      const auto page = events(cursor, 1000, wait);
      ASSERT_TRUE(page && !page->entries.empty());
      for (const PageEntry& entry : page->entries) {
        ASSERT_EQ(entry.view, view_of(service.journal.at(entry.position), 0));
        ASSERT_EQ(entry.view.sequence_of(0), ++cursor.sequence);
      }
      ASSERT_EQ(page->next.sequence, cursor.sequence);
      cursor = page->next;
    }
  }

  void tamper_with_pages(Seat seat, std::function<bool(EntryPage&)> change) {
    service.manners[seat].tamper = [this, change = std::move(change)](FromDoor& message) {
      auto* reply = std::get_if<PageReply>(&message);
      if (reply == nullptr || reply->page.entries.empty()) return true;
      ++tampered;
      return change(reply->page);
    };
  }

  TestGateway other{service, trust, 1};
  u64 tampered = 0;
};

TEST_F(Feed, HasWhatNamesTheMemberFromAnyCursor) {
  EXPECT_TRUE(events({}).value().entries.empty());
  pay();
  receive(3, 3);
  receive(4);
  const FeedEvents start = events({}, 2).value();
  ASSERT_EQ(start.entries.size(), 2U);
  EXPECT_EQ(start.entries[1].position, 4U);
  EXPECT_EQ(start.entries[1].view.first_side(), nullptr);
  restart();
  const FeedEvents rest = events(start.next).value();
  EXPECT_EQ(rest.entries.size(), 3U);
  EXPECT_EQ(events({4}).value().next, rest.next);
  EXPECT_EQ(events(rest.next).value().next, rest.next);
  receive(1);
  EXPECT_EQ(events(rest.next).value().entries.size(), 1U) << "a short page has all that was settled before";
}

TEST_F(Feed, AnEmptyPageGivesABareNumberItsTag) {
  receive(3);
  const FeedCursor end = events({}).value().next;
  restart();
  EXPECT_EQ(events({end.sequence}).value().next, end);
}

TEST_F(Feed, RefusesACursorThatIsBeyondItOrOfAnotherEntry) {
  receive(3);
  FeedCursor wrong = events({}, 2).value().next;
  for (const SequenceNumber sequence : {u64{0}, u64{3}, u64{4}, ~u64{0}}) {
    wrong.sequence = sequence;
    EXPECT_EQ(events(wrong, 10, 5s), tl::unexpected(ReadError::cursor_lost));
  }
  EXPECT_EQ(events({4}), tl::unexpected(ReadError::cursor_lost));
  receive(1);
  EXPECT_TRUE(events({4})) << "another gateway may have told that cursor";
}

TEST_F(Feed, IsRefusedOnlyWhileTheGatewayIsRevoked) {
  operate(RevokeGateway{0});
  EXPECT_EQ(events({}), tl::unexpected(ReadError::not_admitted));
  operate(AdmitGateway{0, 0, TestCluster::gateway_key(0).public_key()});
  EXPECT_EQ(events({}).value().entries.size(), 2U);
}

TEST_F(Feed, CallersThatWaitShareOneQueryAndHearAtOnce) {
  receive(1);
  std::size_t told = 0;
  for (int caller = 0; caller < 100; ++caller) {
    gateway()->events({1}, 10, in(30s), in(40s),
                      [&](const auto& page) { told += page.value().entries.size(); });
  }
  const u64 connections = service.connections;
  run_for(20s);
  EXPECT_LE(service.page_queries, 11U);
  EXPECT_EQ(service.connections, connections) << "a quiet feed is no reason to look for other doors";
  receive(2);
  run_for(PageQuery::wait_interval + 10ms);
  EXPECT_EQ(told, 200U);
}

TEST_F(Feed, AWaitForNewsHoldsUpNoQueryBehindThoseForLostHistory) {
  receive(20);
  for (Seat seat = 0; seat < 4; ++seat) {
    tamper_with_pages(seat, [](EntryPage& page) {
      page.entries.clear();
      return true;
    });
  }
  for (Position position = 0; position < 20; ++position)
    gateway()->entry_at(position, never, [](const auto& /*lost*/) {});
  run_for(20s);
  gateway()->events({20}, 10, in(30s), in(40s), [](const auto& /*page*/) {});
  run_for(1s);
  std::optional<bool> is_answered;
  gateway()->statement(0, 1, in(3s), [&](const auto& reply) { is_answered = reply.has_value(); });
  await(is_answered);
  EXPECT_EQ(is_answered, true);
}

TEST_F(Feed, SaysThatThereWasNothingOnlyOnAnOrderedRead) {
  EXPECT_TRUE(events({}, 10, 3s).value().entries.empty());
  service.scheduler.after(2s, [this] { service.is_stalled = true; });
  EXPECT_EQ(events({}, 10, 3s), tl::unexpected(ReadError::unavailable));
}

TEST_F(Feed, IsCaughtUpOnWithPagesInParallel) {
  receive(80'000);
  service.network.weather = {.shortest_delay = 20ms, .longest_delay = 21ms};
  FeedCursor cursor;
  const Time start = in(0s);
  follow(cursor, 80'000);
  EXPECT_LT(in(0s) - start, 800ms) << "that is under 100,000 a second";
  EXPECT_LE(service.page_queries, 100U);
}

TEST_F(Feed, ADoorThatHidesNewsDelaysItOnce) {
  for (const bool is_silent : {false, true}) {
    restart();
    FeedCursor cursor = events({}).value().next;
    tamper_with_pages(first_seat(), [=](EntryPage& page) {
      page = {};
      return !is_silent;
    });
    const Time start = in(0s);
    for (int payment = 0; payment < 10; ++payment) {
      service.scheduler.after(20ms,
                              [this] { other.transfer(std::array{Payment{1, 0, 1}}, never, [](auto) {}); });
      follow(cursor, cursor.sequence + 1, 30s);
    }
    EXPECT_GT(std::exchange(tampered, 0), 0U);
    EXPECT_LT(in(0s) - start, PageQuery::max_wait + 2s);
  }
}

TEST_F(Feed, NewsThatEveryDoorHidesFromWaitingQueriesIsFoundByCounting) {
  for (Manners& manners : service.manners) {
    manners.misread = [](ToDoor& message) {
      auto* read = std::get_if<ReadPage>(&message);
      if (read != nullptr && read->page.waits) read->page.start = FeedAfter{1000};
    };
  }
  service.scheduler.after(1s, [this] { other.transfer(std::array{Payment{1, 0, 1}}, never, [](auto) {}); });
  const Time start = in(0s);
  EXPECT_EQ(events({}, 10, 30s).value().entries.size(), 1U);
  EXPECT_LT(in(0s) - start, 6s);
}

class FeedOfSevenSeats : public Feed {
 protected:
  FeedOfSevenSeats() : Feed(7) {}
};

TEST_F(FeedOfSevenSeats, TwoDoorsCannotHandItOutAnEventAtATime) {
  receive(5000);
  service.network.weather = {.shortest_delay = 10ms, .longest_delay = 11ms};
  for (const Seat seat : {favourites()[0], favourites()[1]}) {
    service.manners[seat].misread = [](ToDoor& message) {
      if (auto* read = std::get_if<ReadPage>(&message)) read->page.count = 1;
    };
  }
  FeedCursor cursor;
  const Time start = in(0s);
  follow(cursor, 5000);
  EXPECT_LT(in(0s) - start, 2s);
}

TEST_F(Feed, EitherPartyGetsAnEntryAndItsReceiptAndNobodyElse) {
  for (int round = 0; round < 6; ++round) {
    pay();
    receive(1, 3);
    receive(1);
  }
  for (Position position = 0; position < 19; ++position) {
    const auto entry = ask<PageEntry>(&Gateway::entry_at, position, in(1s));
    const auto receipt = ask<Receipt>(&Gateway::receipt_at, position, in(1s));
    if (position % 3 == 1 || position == 18) {
      EXPECT_EQ(entry, tl::unexpected(ReadError::not_found));
      EXPECT_EQ(receipt, tl::unexpected(ReadError::not_found));
      continue;
    }
    EXPECT_EQ(entry.value().view, view_of(service.journal[position], 0));
    const Receipt verified = verify_receipt(service.cluster(), to_text(receipt.value()), in(0s)).value();
    EXPECT_EQ(std::get<EntryView>(verified.proven.entry), view_of(service.journal[position], std::nullopt));
  }
}

TEST_F(Feed, DoorsCannotDenyAnEntry) {
  receive(9);
  for (Manners& manners : service.manners) {
    manners.misread = [](ToDoor& message) {
      auto* read = std::get_if<ReadPage>(&message);
      if (read != nullptr && std::holds_alternative<EntriesFrom>(read->page.start))
        read->page.start = EntriesFrom{99};
    };
  }
  for (Position position = 0; position < 9; ++position)
    EXPECT_EQ(ask<PageEntry>(&Gateway::entry_at, position, in(1s)).value().position, position);
}

struct PageLie {
  const char* name;
  // Changes a true page of at least three entries.
  void (*tell)(EntryPage& page, FakeService& service);
};

// The proofs are sound, so only the entries' numbers show the lie.
void prove_again(EntryPage& page, FakeService& service) {
  std::vector<Position> positions;
  positions.reserve(page.entries.size());
  for (const PageEntry& entry : page.entries) positions.push_back(entry.position);
  page.proof = service.prove_jointly(positions);
}

const std::array page_lies{
    PageLie{"hides_the_first",
            [](EntryPage& page, FakeService& service) {
              page.entries.erase(page.entries.begin());
              prove_again(page, service);
            }},
    PageLie{"hides_one_within",
            [](EntryPage& page, FakeService& service) {
              page.entries.erase(page.entries.begin() + 1);
              prove_again(page, service);
            }},
    PageLie{"repeats_one", [](EntryPage& page, FakeService&) { page.entries[1] = page.entries[0]; }},
    PageLie{"repeats_the_one_before",
            [](EntryPage& page, FakeService& service) {
              const Position before = page.entries.front().position - 1;
              page.entries.pop_back();
              page.entries.insert(page.entries.begin(),
                                  {before, view_of(service.journal[before], 0).value()});
              prove_again(page, service);
            }},
    PageLie{"swaps_two", [](EntryPage& page, FakeService&) { std::swap(page.entries[0], page.entries[1]); }},
    PageLie{"changes_an_amount", [](EntryPage& page, FakeService&) { ++page.entries[2].view.head.amount; }},
    PageLie{"seals_the_members_side",
            [](EntryPage& page, FakeService& service) {
              page.entries[2].view = view_of(service.journal[page.entries[2].position], std::nullopt).value();
            }},
    PageLie{"has_a_journal_of_its_own",
            [](EntryPage& page, FakeService&) {
              ++page.entries[0].view.head.amount;
              page.entries = {{0, page.entries[0].view}};
              page.proof.clear();
              page.attested.header.journal_size = 1;
              page.attested.header.journal_root = view_leaf(page.entries[0].view).value();
            }},
};

class LiesAboutPages : public Feed, public testing::WithParamInterface<PageLie> {
 protected:
  void SetUp() override {
    Feed::SetUp();
    pay();
    paid = pay_all(std::vector<Payment>(6, {0, 1, 10}));
  }

  void corrupt(Seat seat) {
    tamper_with_pages(seat, [this](EntryPage& page) {
      GetParam().tell(page, service);
      return true;
    });
  }

  void TearDown() override { EXPECT_GT(tampered, 0U); }

  std::vector<TransferReply> paid;
};

TEST_P(LiesAboutPages, TheTrueFeedComesFromAnotherDoor) {
  corrupt(first_seat());
  FeedCursor cursor{1};
  follow(cursor, 7);
}

TEST_P(LiesAboutPages, TrueNewsComesFromAnotherDoor) {
  corrupt(first_seat());
  service.scheduler.after(1s,
                          [this] { other.transfer(std::vector(3, Payment{1, 0, 1}), never, [](auto) {}); });
  FeedCursor cursor{7};
  const Time start = in(0s);
  follow(cursor, 10, 30s);
  EXPECT_LT(in(0s) - start, 1500ms);
}

TEST_P(LiesAboutPages, ARetrysTrueVerdictComesFromAnotherDoor) {
  corrupt(first_seat());
  EXPECT_EQ(ask_again(paid[3]).position, 4U);
}

TEST_P(LiesAboutPages, WithNoHonestDoorNothingIsHandedOver) {
  for (Seat seat = 0; seat < 4; ++seat) corrupt(seat);
  EXPECT_EQ(events({1}), tl::unexpected(ReadError::unavailable));
  EXPECT_EQ(ask_again(paid[3], 3s).status, PayStatus::unknown);
}

INSTANTIATE_TEST_SUITE_P(Each, LiesAboutPages, testing::ValuesIn(page_lies),
                         [](const auto& lie) { return lie.param.name; });

}  // namespace
}  // namespace keelhold::fakes
