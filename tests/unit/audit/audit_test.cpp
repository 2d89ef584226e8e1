#include "audit/audit.hpp"

#include <gmock/gmock.h>

#include <sstream>

#include "ledger/ledger.hpp"
#include "unit/ledger/random_orders.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;

// A real ledger that is kept busy while it is audited. More than f of its seats may be in league, so it can
// attest whatever `journal` has been changed to.
struct BusyCluster final : AuditSource {
  explicit BusyCluster(u64 seed = 1) : traffic(seed, world.cluster().genesis().opening) { work(400); }

  Expected<AuditReport> run_audit(const EntryObserver& observer = {}) {
    return audit(world.cluster(), *this, observer);
  }

  std::string complaint() {
    const auto report = run_audit();
    return report ? "none" : report.error().message;
  }

  JournalEntry& first(EntryKind kind, Outcome outcome, Position from = 0) {
    while (journal.at(from).kind != kind || journal[from].outcome != outcome) ++from;
    return journal[from];
  }

  Expected<BlockHeader> newest_header() override {
    work(2);
    MerkleTree tree;
    for (const JournalEntry& entry : journal) tree.append(digest_of(entry));
    return BlockHeader{.journal_size = journal.size(),
                       .journal_root = attests_changes ? tree.root() : ledger.journal().root()};
  }

  Expected<> read_journal(Position start, const BlockHeader& header, const TakeSlice& take) override {
    const Position end = header.journal_size;
    work(2);
    const u64 width = slice_entries(world.cluster());
    for (; start < end; start += width) {
      HashedSlice slice;
      for (Position position = start; position < std::min<u64>(start + width, end); ++position) {
        append_encoded(slice.entries, journal[position]);
      }
      slice.root = root_of_run(slice.entries);
      KEELHOLD_TRY(take(slice));
    }
    return {};
  }

  Expected<std::vector<OperationResult>> read_accounts(const std::vector<Reads>& orders) override {
    if (const auto refuse = std::exchange(refuse_once, nullptr)) return refuse(orders.at(0).gateway);
    std::vector<OperationResult> results;
    for (const auto& [gateway, accounts] : orders) {
      work(3);
      GatewayOrder order{.gateway = gateway, .key = *key_of(gateway)};
      for (const AccountId account : accounts) order.operations.emplace_back(ReadAccount{account});
      std::ranges::copy(ledger.execute(order, time), std::back_inserter(results));
    }
    if (after_reads) after_reads(results);
    return results;
  }

  std::optional<PublicKey> key_of(GatewayId gateway) override {
    if (!has_every_key && gateway > 0) return std::nullopt;
    return fakes::TestCluster::gateway_key(gateway).public_key();
  }

  void work(int steps) {
    for (int step = 0; step < steps; ++step) {
      time += 1ms;
      ledger.execute(traffic.from_gateway(), time);
      if (step % 4 == 3) ledger.execute(traffic.from_operators(), time);
    }
    for (const SealedSegment& segment : ledger.journal().take_sealed()) {
      history.insert(history.end(), segment.entries->begin(), segment.entries->end());
    }
    Bytes all = history;
    std::ranges::copy(ledger.journal().tail_entries(), std::back_inserter(all));
    codec::Reader reader(ByteView(all).subspan(journal.size() * JournalEntry::encoded_bytes));
    for (JournalEntry entry; reader.read(entry);) journal.push_back(entry);
  }

  fakes::TestCluster world;
  Ledger ledger = Ledger::open(world.cluster(), world.gateway_keys());
  RandomOrders traffic;
  Bytes history;
  Time time;

  std::vector<JournalEntry> journal;
  bool attests_changes = true;
  bool has_every_key = true;
  std::function<void(std::vector<OperationResult>&)> after_reads;
  std::function<Expected<std::vector<OperationResult>>(GatewayId)> refuse_once;
};

TEST(Audit, PassesEveryHonestLedgerAndSeesEachEntryOnce) {
  u64 compared = 0;
  for (u64 seed = 0; seed < 50; ++seed) {
    BusyCluster cluster(seed);
    std::vector<JournalEntry> seen;
    const auto report = cluster.run_audit([&](Position position, const JournalEntry& entry) {
      EXPECT_EQ(position, seen.size());
      seen.push_back(entry);
    });
    ASSERT_TRUE(report) << "seed " << seed << ": " << report.error().message;
    EXPECT_EQ(report->money, cluster.ledger.accounts().money());
    cluster.journal.resize(report->header.journal_size);
    EXPECT_EQ(seen, cluster.journal);
    compared += report->accounts_compared;
  }
  EXPECT_GT(compared, 0U);
}

TEST(Audit, HoldsARecoveredJournalToTheRootInItsGenesisFile) {
  BusyCluster cluster;
  for (const u64 size : {5, 16, 37}) {
    MerkleTree tree;
    for (Position position = 0; position < size; ++position)
      tree.append(digest_of(cluster.journal.at(position)));
    Genesis genesis = cluster.world.cluster().genesis();
    const auto passes = [&] { return audit(Cluster::from(genesis).value(), cluster, {}).has_value(); };
    genesis.descent = Descent{.journal_size = size, .journal_root = tree.root()};
    EXPECT_TRUE(passes());
    genesis.descent->journal_root[0] ^= 1;
    EXPECT_FALSE(passes());
    genesis.descent->journal_size = 1'000'000;
    EXPECT_FALSE(passes());
  }
}

TEST(Audit, ChecksACopyToItsLastByte) {
  for (const std::size_t size : {5, 16, 37}) {
    const auto passes = [&](const std::function<void(Bytes&)>& change) {
      BusyCluster cluster;
      Bytes entries;
      for (Position position = 0; position < size; ++position)
        append_encoded(entries, cluster.journal.at(position));
      change(entries);
      std::istringstream copy(std::string(entries.begin(), entries.end()));
      return audit(cluster.world.cluster(), cluster, {}, &copy).has_value();
    };
    EXPECT_TRUE(passes([](Bytes& /*as it is*/) {})) << size;
    EXPECT_FALSE(passes([](Bytes& entries) { entries.back() ^= 1; })) << size;
    EXPECT_FALSE(passes([](Bytes& entries) { entries.push_back(0); })) << size;
  }
}

TEST(Audit, GoesOnIfAGatewayThatItReadsAsHasBeenRevoked) {
  for (const bool is_revoked : {false, true}) {
    BusyCluster cluster;
    cluster.refuse_once = [&](GatewayId gateway) -> Expected<std::vector<OperationResult>> {
      const auto orders = std::ranges::count_if(cluster.journal, [](const JournalEntry& entry) {
        return entry.kind != EntryKind::transfer && entry.kind != EntryKind::void_ids;
      });
      if (is_revoked)
        cluster.ledger.execute(OperatorOrder{static_cast<u64>(orders) + 1, RevokeGateway{gateway}},
                               cluster.time);
      return failure("no answer");
    };
    EXPECT_EQ(cluster.run_audit().has_value(), is_revoked);
  }
}

TEST(Audit, ComparesTheAccountsThatItHasKeysFor) {
  BusyCluster cluster;
  const AuditReport all = cluster.run_audit().value();
  EXPECT_EQ(all.accounts_compared, all.accounts);
  cluster.has_every_key = false;
  EXPECT_LT(cluster.run_audit().value().accounts_compared, all.accounts);
}

TEST(Audit, FailsWhicheverEntryDiffersFromTheAttestedJournal) {
  const u64 size = BusyCluster().journal.size();
  for (Position back = 1; back <= size; back += 53) {
    BusyCluster cluster;
    cluster.attests_changes = false;
    cluster.journal[size - back].reference[15] ^= 1;
    EXPECT_THAT(cluster.complaint(), HasSubstr("do not hash to the root")) << back;
  }
}

struct Forgery {
  EntryKind kind;
  Outcome outcome;
  std::function<void(JournalEntry&)> change;
  std::string complaint;
};

TEST(Audit, FailsOnAWrongEntryEvenIfItIsAttested) {
  using enum EntryKind;
  using enum Outcome;
  const std::vector<Forgery> forgeries{
      {transfer, insufficient_funds, [](auto& entry) { entry.outcome = ok; }, "should be insufficient_funds"},
      {transfer, forbidden, [](auto& entry) { entry.outcome = ok; }, "should be forbidden"},
      {transfer, invalid, [](auto& entry) { entry.outcome = ok; }, "should be invalid"},
      {transfer, ok, [](auto& entry) { entry.outcome = insufficient_funds; }, "should be ok"},
      {transfer, ok, [](auto& entry) { entry.previous_of_debit ^= 1; }, "back-pointer"},
      {transfer, ok, [](auto& entry) { entry.previous_of_credit ^= 1; }, "back-pointer"},
      {transfer, ok, [](auto& entry) { entry.time -= 1s; }, "its time"},
      {transfer, ok, [](auto& entry) { entry.gateway = 99; }, "not admitted"},
      {transfer, ok, [](auto& entry) { entry.id += u64{1} << 60; }, "window"},
      {transfer, ok, [](auto& entry) { --entry.amount; }, "the journal gives balance"},
      {void_ids, ok, [](auto& entry) { ++entry.id; }, "lowest undecided"},
      {void_ids, ok, [](auto& entry) { entry.amount = ~u64{0}; }, "are undecided"},
      {funding, ok, [](auto& entry) { ++entry.amount; }, "the journal gives balance"},
      {funding, ok, [](auto& entry) { --entry.id; }, "serial"},
      {funding, invalid, [](auto& entry) { entry.outcome = ok; }, "should be invalid"},
      {opening, ok, [](auto& entry) { --entry.credit; }, "next account"},
      {admission, invalid, [](auto& entry) { entry.outcome = ok; }, "should be invalid"},
  };
  for (const auto& [kind, outcome, change, complaint] : forgeries) {
    BusyCluster cluster;
    change(cluster.first(kind, outcome, 1));
    EXPECT_THAT(cluster.complaint(), HasSubstr(complaint));
  }
}

TEST(Audit, NoEntryVoidsMuchOfTheUpperHalfOfTheIds) {
  constexpr TransferId half = TransferId{1} << 63;
  constexpr u64 step = u64{1} << 22;
  Replay replay(Opening{.accounts = 2, .gateways = 1, .institutions = 1});
  EXPECT_TRUE(replay.apply({.kind = EntryKind::void_ids, .id = 1, .amount = half - 1}));
  EXPECT_TRUE(replay.apply({.kind = EntryKind::void_ids, .id = half, .amount = step}));
  EXPECT_FALSE(replay.apply({.kind = EntryKind::void_ids, .id = half + step, .amount = step + 1}));
}

TEST(Audit, TheOnlyStepBackInTimeIsAnOperatorsOrderToSetIt) {
  const auto accepts = [](JournalEntry second) {
    Replay replay(Opening{.accounts = 2, .gateways = 1, .institutions = 1});
    EXPECT_TRUE(replay.apply({.kind = EntryKind::revocation, .id = 1, .time = Time(1000h)}));
    second.id = 2;
    second.time = Time(5us);
    return replay.apply(second).has_value();
  };
  EXPECT_TRUE(accepts({.kind = EntryKind::set_time, .amount = 5}));
  EXPECT_FALSE(accepts({.kind = EntryKind::set_time, .amount = 6}));
  EXPECT_FALSE(accepts({.kind = EntryKind::set_time, .outcome = Outcome::invalid, .amount = ~u64{0}}));
  EXPECT_FALSE(accepts({.kind = EntryKind::revocation}));
}

TEST(Audit, FailsIfAnIdHasTwoVerdicts) {
  BusyCluster cluster;
  JournalEntry again = cluster.first(EntryKind::transfer, Outcome::invalid);
  JournalEntry& later = cluster.first(EntryKind::transfer, Outcome::invalid, 100);
  again.time = later.time;
  later = again;
  EXPECT_THAT(cluster.complaint(), HasSubstr("decided before"));
}

TEST(Audit, FailsOnAWrongOrStaleRead) {
  const std::vector<std::function<void(OperationResult&)>> lies{
      [](auto& read) { ++read.value; }, [](auto& read) { ++read.newest_entry; },
      [](auto& read) { read.position = 0; }, [](auto& read) { read.position += 1'000'000; }};
  for (const auto& lie : lies) {
    BusyCluster cluster;
    cluster.after_reads = [&](auto& results) { lie(results.back()); };
    EXPECT_THAT(cluster.complaint(), HasSubstr("the cluster read"));
  }
}

TEST(Audit, FailsIfWhatItHasReplayedIsRewritten) {
  BusyCluster cluster;
  Position replayed = 0;
  cluster.after_reads = [&](auto& /*results*/) { cluster.journal[replayed].reference[15] ^= 1; };
  EXPECT_FALSE(cluster.run_audit([&](Position position, const auto& /*entry*/) { replayed = position; }));
}

}  // namespace
}  // namespace keelhold
