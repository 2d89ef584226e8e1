#include "audit/audit.hpp"

#include <gmock/gmock.h>

#include <sstream>
#include <thread>

#include "audit/any_entry.hpp"
#include "fakes/test_cluster.hpp"
#include "ledger/random_commands.hpp"

namespace keelhold {
namespace {

using testing::HasSubstr;

// A real ledger that is kept busy while it is audited. More than f of its seats may be in league, so it can
// attest whatever `journal` has been changed to.
struct BusyCluster final : AuditSource {
  explicit BusyCluster(u64 seed = 1) : traffic(test, seed) {
    traffic.recovers = false;  // that takes another genesis file
    options.founding_keys = founding_keys;
    work(400);
  }

  Expected<AuditReport> run_audit(const EntryObserver& observer = {}) {
    return audit(world.cluster(), *this, observer, options);
  }

  std::string complaint() {
    const auto report = run_audit();
    return report ? "none" : report.error().message;
  }

  // Changes the first such entry.
  void forge(EntryType type, Verdict verdict, const std::function<void(Entry&)>& change) {
    Position position = 1;
    while (test.entry_at(position).type() != type || test.entry_at(position).verdict != verdict) ++position;
    Entry entry = test.entry_at(position);
    change(entry);
    journal.at(position) = encode_entry(entry);
  }

  // No rule looks at the references of transfers.
  void change_a_reference(Position from) {
    while (test.entry_at(from).type() != EntryType::transfer) --from;
    journal.at(from).at(EntryHead::encoded_bytes - 1) ^= 1;
  }

  Expected<BlockHeader> newest_header() override {
    work(2);
    MerkleTree tree;
    for (const Bytes& entry : attests_changes ? journal : test.journal()) tree.append(entry_leaf(entry));
    money_at[tree.size()] = test.state().counters().money;
    return BlockHeader{.journal_size = tree.size(), .journal_root = tree.root()};
  }

  Expected<> read_journal(Position start, const BlockHeader& header, const TakeSlice& take) override {
    const Position end = header.journal_size;
    work(2);
    const u64 width = slice_entries(world.cluster());
    for (; start < end; start += width) {
      HashedSlice slice;
      for (Position position = start; position < std::min<u64>(start + width, end); ++position) {
        std::ranges::copy(journal[position], std::back_inserter(slice.entries));
      }
      slice.root = root_of_run(split_entries(slice.entries));
      KEELHOLD_TRY(take(slice));
    }
    return {};
  }

  Expected<std::vector<Reading>> read_accounts(const std::vector<Reads>& orders) override {
    if (const auto refuse = std::exchange(refuse_once, nullptr)) return refuse(orders.at(0).gateway);
    std::vector<Reading> results;
    std::set<GatewayId> gateways;
    for (const auto& [gateway, accounts] : orders) {
      gateways.insert(gateway);
      EXPECT_LE(gateways.size(), max_readers);
      read_by_members.insert(accounts.begin(), accounts.end());
      work(3);
      CommandBody body;
      for (const AccountId account : accounts) body.reads.emplace_back(ReadBalance{account});
      if (test.state().due_hold(test.time())) test.block();
      const GatewayResult result = test.execute(test.command_of(gateway, body));
      if (result.disposition != Disposition::executed) return failure("not admitted");
      for (const ReadResult& read : result.reads) results.push_back(Reading::of(result.position, read));
    }
    if (after_reads) after_reads(results);
    return results;
  }

  Expected<std::vector<Reading>> read_as_clerk(u64 first, u64 end) override {
    if (!has_clerk) return {};
    const OperatorResult result = test.clerk(ShowBalances{first});
    std::vector<Reading> results;
    for (const BalanceReading& read : std::get<BalancesReport>(result.report).balances)
      results.push_back({result.position, read});
    results.resize(end - first);
    if (after_reads) after_reads(results);
    return results;
  }

  std::optional<PublicKey> key_of(GatewayId gateway) override {
    if (!has_every_key && gateway > 0) return std::nullopt;
    return test.state().books()[gateway].key;
  }

  // Ends the traffic, and leaves each member with a gateway.
  void quieten() {
    is_quiet = true;
    for (const MemberRow& member : std::vector(test.state().members()))
      test.numbered(AdmitGateway{static_cast<GatewayId>(test.state().books().size()), member.id, {1}});
    work(0);
  }

  void work(int steps) {
    for (int step = 0; step < steps && !is_quiet; ++step) traffic.step();
    journal.insert(journal.end(), test.journal().begin() + std::ssize(journal), test.journal().end());
  }

  fakes::TestCluster world{{.opening_version = first_ledger_version}};  // as the TestLedger is
  fakes::TestLedger test{{.opening = world.cluster().genesis().opening}};
  fakes::RandomCommands traffic;
  const std::vector<PublicKey> founding_keys = test.founding_keys();
  AuditOptions options;
  std::map<u64, Amount> money_at;  // by the journal's size

  std::vector<Bytes> journal;
  std::multiset<AccountId> read_by_members;
  bool attests_changes = true;
  bool has_every_key = true;
  bool has_clerk = false;
  bool is_quiet = false;
  std::function<void(std::vector<Reading>&)> after_reads;
  std::function<Expected<std::vector<Reading>>(GatewayId)> refuse_once;
};

TEST(Audit, PassesEveryHonestLedgerAndSeesEachEntryOnce) {
  u64 compared = 0;
  for (u64 seed = 0; seed < 50; ++seed) {
    BusyCluster cluster(seed);
    std::vector<Bytes> seen;
    const auto report = cluster.run_audit([&](Position position, const Entry& entry, ByteView /*bytes*/) {
      EXPECT_EQ(position, seen.size());
      seen.push_back(encode_entry(entry));
    });
    ASSERT_TRUE(report) << "seed " << seed << ": " << report.error().message;
    EXPECT_EQ(report->money, cluster.money_at.at(report->header.journal_size));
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
      tree.append(entry_leaf(cluster.journal.at(position)));
    Genesis genesis = cluster.world.cluster().genesis();
    const auto passes = [&] {
      return audit(Cluster::from(genesis).value(), cluster, {}, cluster.options).has_value();
    };
    genesis.descent = Descent{.journal_size = size, .journal_root = tree.root()};
    EXPECT_TRUE(passes());
    genesis.descent->journal_root[0] ^= 1;
    EXPECT_FALSE(passes());
    genesis.descent->journal_size = 1'000'000;
    EXPECT_FALSE(passes());
  }
}

TEST(Audit, FollowsTheLeapsInItsGenesisFileAndNoOthers) {
  BusyCluster cluster;
  Genesis genesis = cluster.world.cluster().genesis();
  Bytes progress;
  u64 seen = 0;
  for (int recoveries = 0; recoveries < 2; ++recoveries) {
    cluster.test.run(fakes::Recovery{cluster.test.time()});
    EXPECT_THAT(audit(Cluster::from(genesis).value(), cluster, {}).error().message, HasSubstr("do not leap"));
    cluster.work(400);
    const BlockHeader header = cluster.newest_header().value();
    const Numbering positions = cluster.test.state().positions();
    genesis.descent = Descent{.origin = cluster.world.cluster().id(),
                              .journal_size = header.journal_size,
                              .journal_root = header.journal_root,
                              .renumbering = {positions}};
    const auto observe = [&](Position position, const auto&...) {
      EXPECT_EQ(position, positions.number_of(seen++));
    };
    const auto report = audit(Cluster::from(genesis).value(), cluster, observe, {.progress = &progress});
    ASSERT_TRUE(report) << report.error().message;
  }
}

TEST(Audit, ChecksACopyToItsLastByte) {
  for (const std::size_t size : {5, 16, 37, 300}) {
    const auto passes = [&](const std::function<void(Bytes&)>& change) {
      BusyCluster cluster;
      Bytes entries;
      for (Position position = 0; position < size; ++position)
        std::ranges::copy(cluster.journal.at(position), std::back_inserter(entries));
      change(entries);
      std::istringstream copy(std::string(entries.begin(), entries.end()));
      return audit(cluster.world.cluster(), cluster, {}, {.copy = &copy}).has_value();
    };
    EXPECT_TRUE(passes([](Bytes& /*as it is*/) {})) << size;
    EXPECT_FALSE(passes([](Bytes& entries) { entries.back() ^= 1; })) << size;
    EXPECT_FALSE(passes([](Bytes& entries) { entries.push_back(0); })) << size;
  }
}

TEST(Audit, GoesOnIfAGatewayThatItReadsAsHasBeenRevoked) {
  for (const bool is_revoked : {false, true}) {
    BusyCluster cluster;
    cluster.quieten();
    cluster.refuse_once = [&](GatewayId gateway) -> Expected<std::vector<AuditSource::Reading>> {
      if (is_revoked)
        cluster.test.stop(StopGateway{gateway, cluster.test.state().books()[gateway].admissions});
      return failure("no answer");
    };
    EXPECT_EQ(cluster.run_audit().has_value(), is_revoked);
  }
}

TEST(Audit, ComparesTheAccountsThatItHasKeysFor) {
  BusyCluster cluster;
  cluster.quieten();
  const AuditReport all = cluster.run_audit().value();
  EXPECT_EQ(all.accounts_compared, all.accounts);
  cluster.has_every_key = false;
  EXPECT_LT(cluster.run_audit().value().accounts_compared, all.accounts);
}

TEST(Audit, EndsWhileAccountsKeepBeingOpened) {
  BusyCluster cluster;
  cluster.quieten();
  const u64 accounts = cluster.test.state().accounts().size();
  int rounds = 0;
  cluster.after_reads = [&](auto& /*readings*/) {
    if (++rounds > 5) return;
    for (const u64 had = cluster.test.state().accounts().size(); cluster.test.state().accounts().size() == had;)
      cluster.traffic.step();
  };
  const AuditReport report = cluster.run_audit().value();
  EXPECT_EQ(rounds, 1);
  EXPECT_EQ(report.accounts, accounts);
  EXPECT_EQ(report.accounts_compared, accounts);
}

TEST(Audit, SumsUpWhatTheLastRangeLeftOut) {
  for (const bool by_date : {false, true}) {
    BusyCluster cluster;
    Bytes progress;
    Position told = 0;
    for (int day = 0; day < 4; ++day) {
      const Position end = cluster.journal.size() - 200;
      const JournalMark to = by_date ? JournalMark(cluster.test.entry_at(end).time) : JournalMark(end);
      const auto sum_up = [&](Position from, Bytes* state) {
        NetPositions nets({from, to});
        cluster.options = {.progress = state, .nets = &nets};
        EXPECT_TRUE(cluster.run_audit(
            [&](Position position, const Entry& entry, ByteView /*bytes*/) { nets.add(position, entry); }));
        return nets;
      };
      // Both must see one journal, since a later order to set the time can move a range of dates.
      cluster.is_quiet = true;
      const NetPositions resumed = sum_up(0, &progress);
      const NetPositions afresh = sum_up(told, nullptr);
      EXPECT_EQ(resumed.first(), told);
      EXPECT_EQ(resumed.end(), afresh.end());
      EXPECT_FALSE(afresh.flows().empty());
      EXPECT_TRUE(resumed.flows() == afresh.flows());
      told = resumed.end();
      cluster.is_quiet = false;
      cluster.work(800);
    }
  }
}

TEST(Audit, FailsWhicheverEntryDiffersFromTheAttestedJournal) {
  const u64 size = BusyCluster().journal.size();
  for (Position back = 1; back < size - 20; back += 53) {
    BusyCluster cluster;
    cluster.attests_changes = false;
    cluster.change_a_reference(size - back);
    EXPECT_THAT(cluster.complaint(), HasSubstr("do not hash to the root")) << back;
  }
}

struct Forgery {
  EntryType type;
  Verdict verdict;
  std::function<void(Entry&)> change;
  std::string complaint;
};

TEST(Audit, FailsOnAWrongEntryEvenIfItIsAttested) {
  using enum EntryType;
  using enum Verdict;
  const std::vector<Forgery> forgeries{
      {transfer, insufficient_funds, [](auto& entry) { entry.verdict = ok; }, "should be insufficient_funds"},
      {transfer, forbidden, [](auto& entry) { entry.verdict = ok; }, "should be forbidden"},
      {transfer, invalid, [](auto& entry) { entry.verdict = ok; }, "should be invalid"},
      {transfer, ok, [](auto& entry) { entry.verdict = insufficient_funds; },
       "outcome is insufficient_funds"},
      {transfer, ok, [](auto& entry) { entry.first.previous ^= 1; }, "back-pointer"},
      {transfer, ok, [](auto& entry) { entry.second.previous ^= 1; }, "back-pointer"},
      {transfer, ok, [](auto& entry) { ++entry.second.sequence; }, "sequence number"},
      {transfer, ok, [](auto& entry) { entry.time = {}; }, "its time"},
      {transfer, ok, [](auto& entry) { --entry.first.id; }, "its id is"},
      {funding, ok, [](auto& entry) { --entry.first.id; }, "serial"},
      {opening, ok, [](auto& entry) { --entry.credit; }, "accounts"},
  };
  for (const auto& [type, verdict, change, complaint] : forgeries) {
    BusyCluster cluster;
    cluster.work(2000);
    cluster.forge(type, verdict, change);
    EXPECT_THAT(cluster.complaint(), HasSubstr(complaint));
  }
}

TEST(Audit, FailsIfTheJournalIsSoundButTheBalancesAreOfAnother) {
  BusyCluster cluster;
  cluster.quieten();
  cluster.test.numbered(FundAccount{cluster.test.numbered(OpenAccounts{0, 1}).first_account, 5});
  Entry smaller = cluster.test.last_entry();
  --smaller.amount;
  cluster.work(0);
  cluster.journal.back() = encode_entry(smaller);
  EXPECT_THAT(cluster.complaint(), HasSubstr("the journal gives balance 4"));
}

TEST(Audit, ResumesWhereItEndedAndSeesOnlyWhatIsNew) {
  for (u64 seed = 0; seed < 5; ++seed) {
    BusyCluster cluster(seed);
    Bytes progress;
    cluster.options.progress = &progress;
    Position next = 0;
    for (int run = 0; run < 30; ++run) {
      const Position first = next;
      const auto report =
          cluster.run_audit([&](Position position, const auto&...) { EXPECT_EQ(position, next++); });
      ASSERT_TRUE(report) << "seed " << seed << ": " << report.error().message;
      EXPECT_EQ(report->resumed_at, first);
      cluster.work(20);
    }
    cluster.quieten();
    const ReplayTotals resumed = cluster.run_audit().value().totals;
    cluster.options.progress = nullptr;
    EXPECT_EQ(encode(resumed), encode(cluster.run_audit().value().totals));
  }
}

TEST(Audit, DoesNotResumeOverARewrittenPastOrFromADamagedState) {
  BusyCluster cluster;
  cluster.quieten();
  Bytes progress;
  cluster.options.progress = &progress;
  ASSERT_TRUE(cluster.run_audit());
  const Bytes saved = progress;
  cluster.change_a_reference(50);
  EXPECT_THAT(cluster.complaint(), HasSubstr("do not hash to the root"));
  EXPECT_EQ(progress, saved);
  cluster.change_a_reference(50);
  for (std::size_t index = 0; index < saved.size(); index += 97) {
    progress[index] ^= 1;
    EXPECT_THAT(cluster.complaint(), HasSubstr("damaged"));
    progress.resize(index + 1);
    EXPECT_THAT(cluster.complaint(), HasSubstr("damaged"));
    progress = saved;
  }
  Genesis other = cluster.world.cluster().genesis();
  other.salt[0] ^= 1;
  EXPECT_FALSE(audit(Cluster::from(other).value(), cluster, {}, cluster.options));
  EXPECT_EQ(cluster.complaint(), "none");
}

TEST(Audit, FailsOnAWrongOrStaleRead) {
  const std::vector<std::function<void(AuditSource::Reading&)>> lies{
      [](auto& read) { ++read.balance->balance; },
      [](auto& read) { ++read.balance->reserved; },
      [](auto& read) { ++read.balance->newest_entry; },
      [](auto& read) { read.balance.reset(); },
      [](auto& read) { read.position = 0; },
      [](auto& read) { read.position += 1'000'000; }};
  for (const auto& lie : lies) {
    BusyCluster cluster;
    cluster.after_reads = [&](auto& results) { lie(results.back()); };
    EXPECT_THAT(cluster.complaint(), HasSubstr("the cluster read"));
  }
}

TEST(Audit, FailsIfWhatItHasReplayedIsRewritten) {
  BusyCluster cluster;
  cluster.quieten();
  // The change is in the slice that is still open, and is fetched again.
  while (cluster.test.journal().size() % slice_entries(cluster.world.cluster()) != 1)
    cluster.test.numbered(FundAccount{});
  cluster.test.numbered(FundAccount{});
  cluster.after_reads = [&](auto& /*results*/) {
    cluster.journal.back().at(EntryHead::encoded_bytes - 1) ^= 1;
    cluster.test.numbered(FundAccount{});
  };
  EXPECT_THAT(cluster.complaint(), HasSubstr("rewritten"));
}

// More members than one round reads as, and more accounts than it holds.
struct LargeCluster {
  LargeCluster() {
    cluster.test.numbered(RaiseVersion{3});
    for (MemberId member = 1000; member < 1000 + AuditSource::max_readers + 5; ++member) {
      cluster.test.numbered(AddMember{member});
      cluster.test.numbered(OpenAccounts{member, 2});
    }
    cluster.quieten();
    cluster.has_clerk = true;
    cluster.options.accounts_per_round = 100;
  }

  BusyCluster cluster;
};

TEST(LargeAudits, ReadEachAccountOnceAsItsMember) {
  LargeCluster large;
  const AuditReport report = large.cluster.run_audit().value();
  EXPECT_EQ(report.accounts_compared, report.accounts);
  EXPECT_EQ(large.cluster.read_by_members.size(), report.accounts);
  for (AccountId account = 0; account < report.accounts; ++account)
    EXPECT_EQ(large.cluster.read_by_members.count(account), 1U) << account;
}

TEST(LargeAudits, FailOnAWrongBalanceInAnyRound) {
  for (const bool has_every_key : {true, false}) {
    LargeCluster large;
    BusyCluster& cluster = large.cluster;
    cluster.has_every_key = has_every_key;
    int rounds = 0;
    cluster.after_reads = [&](auto& /*readings*/) { ++rounds; };
    EXPECT_EQ(cluster.complaint(), "none");
    EXPECT_GE(rounds, 3);
    for (int lying = 0; lying < rounds; ++lying) {
      cluster.after_reads = [lying, round = 0](auto& readings) mutable {
        if (round++ == lying) ++readings.back().balance->balance;
      };
      EXPECT_THAT(cluster.complaint(), HasSubstr("the cluster read account")) << lying;
    }
  }
}

TEST(LargeAudits, TurnToTheClerkIfAMembersLastKeyIsRevokedMeanwhile) {
  LargeCluster large;
  BusyCluster& cluster = large.cluster;
  cluster.after_reads = [&, is_first = true](auto& /*readings*/) mutable {
    const auto last = static_cast<GatewayId>(cluster.test.state().books().size() - 1);
    if (std::exchange(is_first, false)) cluster.test.numbered(RevokeGateway{last});
  };
  const AuditReport report = cluster.run_audit().value();
  EXPECT_LT(cluster.read_by_members.size(), report.accounts);
  EXPECT_EQ(report.accounts_compared, report.accounts);
}

TEST(LargeAudits, ReplayACopyInOrderWhicheverWorkerIsFirst) {
  BusyCluster cluster;
  cluster.work(2000);
  cluster.quieten();
  std::string entries;
  for (const Bytes& entry : cluster.journal) entries.append(entry.begin(), entry.end());
  std::istringstream copy(entries);
  std::vector<std::jthread> threads;
  cluster.options.copy = &copy;
  cluster.options.workers = {[&](std::function<void()> job) { threads.emplace_back(std::move(job)); }, 1};
  EXPECT_EQ(cluster.complaint(), "none");
  EXPECT_GT(threads.size(), 64U);
}

TEST(ClerksAudits, CompareEveryBalanceWithTheClerksKey) {
  BusyCluster cluster;
  cluster.test.numbered(RaiseVersion{3});
  cluster.has_every_key = false;
  cluster.has_clerk = true;
  const AuditReport report = cluster.run_audit().value();
  EXPECT_EQ(report.accounts_compared, report.accounts);
  cluster.after_reads = [](auto& readings) { ++readings.back().balance->balance; };
  EXPECT_THAT(cluster.complaint(), HasSubstr("the cluster read account"));
}

}  // namespace
}  // namespace keelhold
