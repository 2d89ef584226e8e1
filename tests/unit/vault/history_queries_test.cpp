// Statements, old verdicts and the auditor's reads, wherever the entries are.

#include "fakes/known_bug.hpp"
#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

class Queries : public HistoryWorld {
 protected:
  using HistoryWorld::HistoryWorld;

  void settle(u64 journal_size) {
    start_vaults();
    grow_to(journal_size);
    scheduler.run_for(2s);
    ASSERT_EQ(replicas[0]->archive.report().safe_below, sealed());
  }

  std::vector<ProvenEntry> found(const auto& query) { return ask<Entries>(0, query).entries; }

  // About an entry that only the vaults have, from a caller of its own.
  void ask_for_old_verdict(u64 number) {
    const Written& entry = entries[number % (10 * segment_entries)];
    replicas[0]->archive.on_query(number, entry.question(number, entries.size()));
  }

  std::size_t verdicts_given() const {
    const auto is_verdict = [](const FromDoor& reply) { return !std::get<Entries>(reply).entries.empty(); };
    return static_cast<std::size_t>(std::ranges::count_if(replicas[0]->replies, is_verdict));
  }
};

TEST_F(Queries, EveryEntryIsProvedAgainstEveryEarlierSizeOfTheJournal) {
  settle(7 * segment_entries + 5);
  for (u64 journal_size = 1; journal_size <= entries.size(); ++journal_size) {
    for (Position position = 0; position < journal_size; ++position)
      expect_verdict(0, position, journal_size);
    expect_statement(0, journal_size % 16, journal_size);
  }
}

TEST_F(Queries, EveryRunIsCutAndProvedAtEveryEarlierSizeOfTheJournal) {
  settle(4 * segment_entries + 5);
  for (u64 journal_size = 1; journal_size <= entries.size(); ++journal_size) {
    for (Position start = 0; start < journal_size; start += segment_entries) {
      const auto run = ask<JournalRun>(0, ReadJournal{1, start, 1000, journal_size});
      EXPECT_EQ(run.entries.size() / entry_bytes, std::min(segment_entries, journal_size - start));
      expect_proved({start, entries[start].shown(), run.path}, start, journal_size);
    }
    EXPECT_TRUE(ask<JournalRun>(0, ReadJournal{1, journal_size, 1, journal_size}).entries.empty());
  }
}

TEST_F(Queries, ASegmentIsServedFromTheMomentItIsSealed) {
  replicas[0]->runtime.options().shortest_job = replicas[0]->runtime.options().longest_job = 60s;
  grow_to(segment_entries + 3);
  replicas[0]->runtime.options() = {};
  for (Seat seat = 1; seat < seats; ++seat) replicas[seat].reset();
  expect_all_answers(0);
  EXPECT_TRUE(replica_disks[0].names().empty());
}

TEST_F(Queries, AnAuditorsRunIsProvedAndEndsAtTheSizeThatItNames) {
  settle(7 * segment_entries + 5);
  for (const u64 size : {segment_entries + 3, 6 * segment_entries, entries.size() - 1}) {
    for (Position start = 0; start < size; ++start) {
      const auto run = ask<JournalRun>(0, ReadJournal{1, start, 100, size});
      expect_proved({start, entries[start].shown(), run.path}, start, size);
      EXPECT_EQ(run.entries.size() / entry_bytes,
                std::min(size - start, segment_entries - start % segment_entries));
    }
    EXPECT_TRUE(ask<JournalRun>(0, ReadJournal{1, size, 100, size}).entries.empty());
  }
}

TEST_F(Queries, AWalkSurvivesSealsWhileItRuns) {
  settle(40 * segment_entries + 9);
  const u64 journal_size = entries.size();
  for (Duration wait = 0us; wait < 1ms; wait += 100us) {
    scheduler.after(wait, [&] { grow_to(entries.size() + 7); });
  }
  expect_statement(0, 1, journal_size);
}

TEST_F(Queries, AQueryAheadOfExecutionWaitsBriefly) {
  grow_to(5);
  scheduler.after(100ms, [&] { grow_to(20); });
  expect_verdict(0, 2, 20);
  const Time asked = scheduler.now();
  EXPECT_TRUE(found(entries[2].question(1, 21)).empty());
  EXPECT_LE(scheduler.now() - asked, 1s);
}

TEST_F(Queries, NothingIsShownThatTheCallerMayNotSeeOrCannotCheck) {
  settle(10 * segment_entries + 10);
  const u64 size = entries.size();
  const std::vector<Position> own = statement_of(1, size);
  for (Position start = 0; start <= size; ++start) {
    EXPECT_EQ(found(WalkAccount{1, 1, 1, start, 1, size}).size(), std::ranges::count(own, start)) << start;
  }
  for (const Position position : {Position{3}, size - 1}) {
    EXPECT_TRUE(found(entries[position].question(1, position)).empty());
  }
  EXPECT_TRUE(found(FindVerdict{1, 0, 0, u64{1} << 60, size}).empty());
  EXPECT_TRUE(found(WalkAccount{1, 1, 1, own[0], 0, size}).empty());
  EXPECT_TRUE(found(WalkAccount{1, 1, 1, no_position, 5, no_position}).empty());
  EXPECT_TRUE(ask<JournalRun>(0, ReadJournal{1, no_position, 5}).entries.empty());
}

TEST_F(Queries, OldEntriesComeFromWhicheverStoreHasThem) {
  settle(30 * segment_entries + 3);
  for (Seat seat = 0; seat < seats; ++seat) {
    vaults[seat].reset();
    for (const std::string& file : stores[seat].names()) {
      const ObjectId id = object_in_file(file).value().id;
      const bool goes =
          id.kind == ObjectKind::segment ? id.node.number % seats != seat : id.kind == ObjectKind::index;
      if (goes) {
        ASSERT_TRUE(stores[seat].remove(file) && stores[seat].sync_names());
      }
    }
    start_vault(seat);
    vaults[seat]->store.is_full = [] { return true; };
  }
  scheduler.run_for(3s);
  expect_all_answers(0);
}

TEST_F(Queries, VaultsThatAllRestartAnswerAtOnceWithOneReplicaLeft) {
  settle(30 * segment_entries + 3);
  for (Seat seat = 1; seat < seats; ++seat) replicas[seat].reset();
  start_vaults();
  scheduler.run_for(1s);
  expect_all_answers(0);
}

TEST_F(Queries, ALyingVaultIsFoundOutAndAvoided) {
  settle(30 * segment_entries + 3);
  u64 lies = 0;
  vaults[0]->tamper = falsify(lies);
  expect_all_answers(0);
  EXPECT_EQ(lies, 1U);
  replace_replica(0);
  scheduler.run_for(1s);
  expect_journal(0);
  EXPECT_EQ(lies, 2U);
}

TEST_F(Queries, AVaultCannotSkipAnEntryOfAStatement) {
  settle(30 * segment_entries);
  u64 skipped = 0;
  vaults[0]->tamper = [&](HistoryMessage& message) {
    if (auto* reply = std::get_if<LookedUp>(&message); reply && reply->entries.size() > 2) {
      reply->entries.erase(reply->entries.begin() + 1);
      ++skipped;
    }
    return Duration{};
  };
  expect_statement(0, 1, entries.size());
  EXPECT_EQ(skipped, 1U);
}

TEST_F(Queries, ASeatThatGarblesEverythingHarmsNobody) {
  u64 garbled = 0;
  const auto garble = [&](HistoryMessage& message) {
    fakes::Random& random = scheduler.random();
    Bytes bytes = encode(message);
    const u64 at = random.below(random.percent(70) ? std::min<u64>(bytes.size(), 40) : bytes.size());
    const u8 filler = random.one_of<u8>({0, 1, 3, 255});
    std::fill_n(&bytes[at], std::min(random.between(1, 8), bytes.size() - at), filler);
    if (auto changed = decode<HistoryMessage>(bytes); changed && random.percent(50)) {
      message = std::move(*changed);
      ++garbled;
    }
    return Duration{};
  };
  start_vaults();
  for (int round = 0; round < 20; ++round) {
    replace_replica(0);
    replace_replica(1);
    destroy_vault(0);
    start_vault(0);
    replicas[0]->tamper = vaults[0]->tamper = garble;
    grow_to(entries.size() + 50);
    scheduler.run_for(3s);
    expect_all_answers(1);
    for (AccountId account = 0; account < 16; ++account) {
      const std::vector<Position> own = statement_of(account, entries.size());
      if (own.empty()) continue;
      std::size_t rank = 0;
      for (const ProvenEntry& proven :
           found(WalkAccount{1, ledger.owner(account).value(), account, own[0], 100, entries.size()})) {
        expect_proved(proven, own.at(rank++), entries.size());
      }
    }
    for (Seat seat = 1; seat < seats; ++seat) expect_whole(stores[seat], {0, sealed()});
  }
  EXPECT_GT(garbled, 500U);
}

TEST_F(Queries, ASilentVaultCostsOneShortWait) {
  settle(30 * segment_entries + 3);
  vaults[0]->runtime.pause();
  const Time start = scheduler.now();
  for (Position position = 0; position < 50; ++position) expect_verdict(0, position, entries.size());
  EXPECT_GT(scheduler.now() - start, 100ms);
  EXPECT_LT(scheduler.now() - start, 400ms);
}

TEST_F(Queries, VaultsThatAreAllSlowAreNotEachAskedEverything) {
  settle(30 * segment_entries + 3);
  u64 look_ups = 0;
  for (const auto& vault : vaults) {
    vault->tamper = [&](HistoryMessage& message) {
      if (!std::holds_alternative<LookedUp>(message)) return 0ms;
      ++look_ups;
      return 450ms;
    };
  }
  constexpr u64 queries = 40;
  for (Position position = 0; position < queries; ++position) expect_verdict(0, position, entries.size());
  EXPECT_LE(look_ups, 2 * queries + seats);
}

TEST_F(Queries, AreAnsweredInTheEndThoughEveryVaultTakesFiveSeconds) {
  settle(30 * segment_entries + 3);
  for (const auto& vault : vaults) {
    vault->tamper = [](HistoryMessage& message) {
      return std::holds_alternative<LookedUp>(message) ? 5s : 0s;
    };
  }
  bool is_answered = false;
  for (u64 attempt = 0; attempt < 50 && !is_answered; ++attempt)
    is_answered = !found(entries[0].question(attempt, entries.size())).empty();
  for (const auto& vault : vaults) vault->tamper = nullptr;
  expect_verdict(0, 0, entries.size());
  EXPECT_TRUE(is_answered);
}

// All stores are on one service, which manages five look-ups a second. Each statement needs one to begin.
TEST_F(Queries, StatementsBeginWithinAMinuteIfASlowServiceCanReadThatMuch) {
  settle(200 * segment_entries + 3);
  const auto busy_until = std::make_shared<Time>();
  for (const auto& vault : vaults) {
    vault->tamper = [this, busy_until](HistoryMessage& message) {
      auto* reply = std::get_if<LookedUp>(&message);
      // A vault drops a look-up that has waited so long.
      if (reply != nullptr && *busy_until > scheduler.now() + 3s) reply->entries.clear();
      if (reply == nullptr || reply->entries.empty()) return Duration{};
      *busy_until = std::max(*busy_until, scheduler.now()) + 200ms;
      return *busy_until - scheduler.now();
    };
  }
  std::map<u64, WalkAccount> waiting;
  for (u64 caller = 0; caller < 200; ++caller) {
    const auto account = static_cast<AccountId>(caller % 16);
    const std::vector<Position> statement = statement_of(account, entries.size() - 10 * caller - 100);
    if (statement.empty()) continue;
    waiting[caller] = {caller, ledger.owner(account).value(), account, statement[0], 4, entries.size()};
  }
  ASSERT_GT(waiting.size(), 100U);
  for (const auto& [caller, query] : waiting) replicas[0]->archive.on_query(caller, query);
  for (int second = 0; second < 60; ++second) {
    replicas[0]->runtime.wake();
    scheduler.run_for(1s);
    for (const FromDoor& reply : std::exchange(replicas[0]->replies, {})) {
      const auto& page = std::get<Entries>(reply);
      if (page.entries.empty()) replicas[0]->archive.on_query(page.query, waiting.at(page.query));
      if (!page.entries.empty()) waiting.erase(page.query);
    }
  }
  const KnownBug known("R282");
  EXPECT_EQ(waiting.size(), 0U);
}

TEST_F(Queries, AboutOneEarlierJournalLookItsEndUpOnce) {
  settle(30 * segment_entries + 3);
  u64 look_ups = 0;
  for (const auto& vault : vaults) {
    vault->tamper = [&](HistoryMessage& message) {
      look_ups += std::holds_alternative<LookedUp>(message) ? 1 : 0;
      return Duration{};
    };
  }
  for (Position position = 0; position < 10; ++position) expect_verdict(0, position, 5 * segment_entries + 1);
  for (const auto& vault : vaults) vault->tamper = nullptr;
  EXPECT_EQ(look_ups, 11U);
}

TEST_F(Queries, OfACallerThatHasGoneCostNoLookUp) {
  settle(30 * segment_entries + 3);
  Archive& archive = replicas[0]->archive;
  for (u64 number = 0; number < 30; ++number)
    archive.on_query(1 + number % 3, entries[number].question(number, entries.size()));
  archive.on_callers_gone(2, 2);
  replicas[0]->runtime.wake();
  scheduler.run_for(1s);
  EXPECT_EQ(verdicts_given(), 20U);
}

TEST_F(Queries, AreLookedUpWhileABlockIsExecuted) {
  settle(30 * segment_entries + 3);
  ReplicaProcess& replica = *replicas[0];
  replica.runtime.drive([&] { return replica.archive.poll(); });
  for (u64 number = 1; number <= 500; ++number) ask_for_old_verdict(number);
  for (int gap_between_blocks = 0; gap_between_blocks < 3; ++gap_between_blocks) {
    scheduler.run_for(200ms);
    replica.archive.answer_queries();
    replica.runtime.wake();
  }
  EXPECT_EQ(verdicts_given(), 500U);
}

TEST_F(Queries, DamageMetByAQueryIsBypassedAndRepairedAtOnce) {
  settle(30 * segment_entries + 3);
  damage(stores[0], 2, 0);
  damage(replica_disks[0], 29, 0);
  expect_verdict(0, 2 * segment_entries, entries.size());
  expect_verdict(0, 29 * segment_entries, entries.size());
  scheduler.run_for(200ms);
  EXPECT_EQ(vaults[0]->vault.report().repaired, 1U);
  // The newer verdict came from memory, so only an auditor meets the damage on the replica's disk.
  expect_journal(0);
}

TEST_F(Queries, AnInstitutionWithAnyNumberOfCallersDoesNotShutAnotherOut) {
  settle(30 * segment_entries + 3);
  ReplicaProcess& door = *replicas[0];
  constexpr u64 flood = 20'000;
  for (u64 query = 0; query < flood; ++query)
    door.archive.on_query(100 + query, FindVerdict{query, 0, 0, u64{1} << 60, entries.size()}, 7);
  door.runtime.wake();
  scheduler.run_for(50ms);
  for (u64 query = 0; query < flood; ++query)
    door.archive.on_query(100 + flood + query, FindVerdict{query, 0, 0, u64{1} << 60, entries.size()}, 7);
  door.replies.clear();
  door.archive.on_query(1, entries[0].question(flood, entries.size()), 8);
  door.runtime.wake();
  scheduler.run_for(4s);
  const auto honest = std::ranges::find(door.replies, flood,
                                        [](const FromDoor& one) { return std::get<Entries>(one).query; });
  ASSERT_NE(honest, door.replies.end());
  EXPECT_EQ(std::get<Entries>(*honest).entries.size(), 1U);
}

TEST_F(Queries, AFloodGetsOneReplyEachAndDoesNotShutOthersOut) {
  settle(30 * segment_entries + 3);
  ReplicaProcess& door = *replicas[0];
  constexpr u64 flood = 20'000;
  for (u64 query = 0; query < flood; ++query) {
    door.archive.on_query(100 + query % 10, FindVerdict{query, 0, 0, u64{1} << 60, entries.size()});
  }
  const std::size_t refused = door.replies.size();
  EXPECT_GT(refused, flood / 2);
  door.replies.clear();
  door.archive.on_query(1, entries[0].question(flood, entries.size()));
  door.runtime.wake();
  scheduler.run_for(4s);
  ASSERT_EQ(refused + door.replies.size(), flood + 1);
  const auto honest = std::ranges::find(door.replies, flood,
                                        [](const FromDoor& one) { return std::get<Entries>(one).query; });
  EXPECT_LT(honest - door.replies.begin(), 100);
  EXPECT_EQ(std::get<Entries>(*honest).entries.size(), 1U);
}

TEST_F(Queries, AskedMoreThanTheVaultsCanGiveADoorStillAnswersAllThatTheyCan) {
  settle(30 * segment_entries + 3);
  // Each search takes 50 ms, and 128 run at once: 2,560 a second.
  for (const auto& vault : vaults) vault->tamper = [](HistoryMessage& /*message*/) { return 50ms; };
  u64 number = 0;
  const auto ask_5000_a_second = [&](Duration duration) {
    for (const Time end = scheduler.now() + duration; scheduler.now() < end; scheduler.run_for(1ms)) {
      for (int count = 0; count < 5; ++count) ask_for_old_verdict(++number);
      replicas[0]->runtime.wake();
    }
  };
  ask_5000_a_second(10s);
  replicas[0]->replies.clear();
  ask_5000_a_second(3s);
  EXPECT_GT(verdicts_given(), 3 * 2400U);
}

TEST_F(Queries, CallersGetNoEarlierPlaceByAskingMuchInAdvance) {
  settle(30 * segment_entries + 3);
  for (const auto& vault : vaults) vault->tamper = [](HistoryMessage& /*message*/) { return 50ms; };
  ReplicaProcess& door = *replicas[0];
  for (u64 number = 100; number < 4100; ++number) {
    door.archive.on_query(100 + number % 50, entries[0].question(number, entries.size()));
  }
  const Time asked = scheduler.now();
  ask_for_old_verdict(1);
  door.runtime.wake();
  const auto is_it = [](const FromDoor& reply) { return std::get<Entries>(reply).query == 1; };
  ASSERT_TRUE(scheduler.run_until([&] { return std::ranges::any_of(door.replies, is_it); }, 10s));
  EXPECT_LT(scheduler.now() - asked, 300ms);
  EXPECT_EQ(verdicts_given(), door.replies.size());
}

TEST_F(Queries, LongWalksDoNotKeepANewcomerFromItsTurn) {
  settle(30 * segment_entries + 3);
  // As if each entry took long to find.
  for (const auto& vault : vaults) {
    vault->tamper = [](HistoryMessage& message) {
      auto* reply = std::get_if<LookedUp>(&message);
      if (reply != nullptr && reply->entries.size() > 1) reply->entries.resize(1);
      return 50ms;
    };
  }
  ReplicaProcess& door = *replicas[0];
  const Position newest = statement_of(1, entries.size()).front();
  for (u64 number = 100; number < 228; ++number)
    door.archive.on_query(100 + number % 8, WalkAccount{number, 1, 1, newest, 256, entries.size()});
  door.runtime.wake();
  scheduler.run_for(200ms);
  const Time asked = scheduler.now();
  ask_for_old_verdict(1);
  door.runtime.wake();
  ASSERT_TRUE(scheduler.run_until([&] { return !door.replies.empty(); }, 10s));
  EXPECT_EQ(std::get<Entries>(door.replies.front()).query, 1U);
  EXPECT_EQ(verdicts_given(), 1U);
  EXPECT_LT(scheduler.now() - asked, 300ms);
}

TEST_F(Queries, ADoorThatSeldomGetsRoundToThemTakesMoreStepsEachTime) {
  settle(30 * segment_entries + 3);
  ReplicaProcess& door = *replicas[0];
  door.runtime.pause();
  const Written& newest = entries.back();
  for (u64 turn = 0; turn < 10; ++turn) {
    for (u64 number = 50 * turn; number < 50 * (turn + 1); ++number) {
      door.archive.on_query(number, newest.question(number, entries.size()));
    }
    scheduler.run_for(20ms);
    door.archive.answer_queries();
  }
  EXPECT_EQ(verdicts_given(), 500U);
}

TEST_F(Queries, OneThatIsAskedAgainWhileItIsOpenIsAnsweredOnce) {
  settle(30 * segment_entries + 3);
  for (std::size_t round = 1; round <= 2; ++round) {
    for (int copy = 0; copy < 5; ++copy) ask_for_old_verdict(7);
    replicas[0]->runtime.wake();
    scheduler.run_for(1s);
    EXPECT_EQ(replicas[0]->replies.size(), round);
    EXPECT_EQ(verdicts_given(), round);
  }
}

class QueriesLarge : public Queries {
 protected:
  QueriesLarge() : Queries(13) {}
};

TEST_F(QueriesLarge, AllKindsWorkOnSegmentsOfSeveralSlicesAndTiers) {
  settle(6 * segment_entries + 5000);
  expect_all_answers(0);
  expect_statement(0, 5, segment_entries + 4097);
}

TEST_F(QueriesLarge, ASourceCannotCutARunShortWithJunkThatIsNeverHashed) {
  settle(6 * segment_entries);
  vaults[0]->tamper = [](HistoryMessage& message) {
    if (auto* reply = std::get_if<Chunks>(&message)) {
      reply->chunks.resize(2);
      reply->chunks.emplace_back(limits::chunks_reply_bytes, 1);
    }
    return Duration{};
  };
  EXPECT_EQ(ask<JournalRun>(0, ReadJournal{1, 0, limits::entries_per_slice}).entries.size(),
            limits::entries_per_slice * entry_bytes);
}

TEST_F(QueriesLarge, ThousandsOfResendsAfterAFailoverAreAllAnswered) {
  settle(segment_entries + 1500);
  ReplicaProcess& door = *replicas[0];
  for (Position position = entries.size() - 3000; position < entries.size(); ++position) {
    const Written& entry = entries[position];
    door.archive.on_query(position / 2, entry.question(position, entries.size()));
  }
  door.runtime.wake();
  scheduler.run_for(1s);
  ASSERT_EQ(door.replies.size(), 3000U);
  for (const FromDoor& reply : door.replies) {
    const auto& [position, proofs] = std::get<Entries>(reply);
    ASSERT_EQ(proofs.size(), 1U);
    expect_proved(proofs[0], position, entries.size());
  }
}

}  // namespace
}  // namespace keelhold::history_test
