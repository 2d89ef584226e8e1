#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "ledger/ledger.hpp"
#include "ledger/random_commands.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// Enough of everything to fill more than one page.
class Snapshots : public testing::Test {
 protected:
  void run(std::initializer_list<Ledger*> ledgers, int steps) {
    source_.block();
    for (int step = 0; step < steps; ++step) {
      commands_.step();
      for (; steps_run_ < source_.steps().size(); ++steps_run_) {
        for (Ledger* ledger : ledgers) {
          fakes::run_input(ledger->clearing(), source_.steps()[steps_run_].input);
          ledger->append_written();
        }
      }
    }
  }

  Expected<Ledger> restore(const Snapshot& pages) const { return Ledger::restore(world_.cluster(), pages); }
  Ledger open() const {
    return {ClearingLedger(source_.first_state()), Journal(world_.cluster().segment_entries())};
  }

  const Opening opening_{.accounts = 5000, .gateways = 6, .institutions = 2, .balance = 1000};
  fakes::TestCluster world_{{.opening = opening_, .segment_bits = 7}};
  fakes::TestLedger source_{{opening_}};
  fakes::RandomCommands commands_{source_, 1};
  std::size_t steps_run_ = 0;
  Ledger ledger_ = open();
};

TEST_F(Snapshots, DoNotChangeAsExecutionGoesOn) {
  for (int round = 0; round < 20; ++round) {
    const Snapshot pages = ledger_.snapshot();
    const Bytes before = encode(pages);
    Ledger restored = restore(pages).value();
    run({&ledger_, &restored}, 10);
    ASSERT_EQ(encode(pages), before);
    ASSERT_NE(encode(ledger_.snapshot()), before);
  }
}

TEST_F(Snapshots, AreTheSameHoweverTheStateWasReached) {
  Ledger restored = open();
  for (int round = 0; round < 100; ++round) {
    run({&ledger_, &restored}, 3);
    restored = restore(restored.snapshot()).value();
    if (!source_.journal().empty()) {
      ASSERT_EQ(restored.journal().root(), source_.journal_root());
    }
  }
  EXPECT_EQ(encode(restored.snapshot()), encode(ledger_.snapshot()));
}

TEST_F(Snapshots, KeepWhoHadEachKey) {
  u64 serial = 0;
  for (const AdmitGateway& admit : {AdmitGateway{3, 1, {7}}, {1, 1, {7}}, {1, 1, {8}}})
    ledger_.clearing().execute(numbered_command(++serial, admit));
  ledger_.append_written();
  Ledger restored = restore(ledger_.snapshot()).value();
  for (const Ledger* ledger : {&ledger_, &restored}) {
    EXPECT_EQ(ledger->state().find_key({{7}, 0}), 1U);
    EXPECT_EQ(ledger->state().find_key({{8}, 0}), 1U);
  }
}

TEST_F(Snapshots, ShareThePagesThatWereNotWritten) {
  const Snapshot before = ledger_.snapshot();
  ledger_.clearing().execute(numbered_command(1, FundAccount{0, 1}));
  ledger_.append_written();
  const Snapshot after = ledger_.snapshot();
  // All but the table of contents, one page of accounts, the members and the seed. A table's last page is
  // always copied, if it is not full: those of the accounts, the nets and the books.
  EXPECT_EQ(std::ranges::count_if(
                before, [&](const SharedBytes& page) { return std::ranges::count(after, page) == 0; }),
            7);
}

TEST_F(Snapshots, LeaveOutOnlyWhatTheSealedSegmentsHold) {
  run({&ledger_}, 1000);
  Bytes history;
  for (const SealedSegment& segment : ledger_.journal().take_sealed()) {
    EXPECT_EQ(segment.root, tree_of(*segment.entries).root());
    history.insert(history.end(), segment.entries->begin(), segment.entries->end());
  }
  ASSERT_FALSE(history.empty());
  std::ranges::copy(restore(ledger_.snapshot()).value().journal().tail_entries(),
                    std::back_inserter(history));
  Bytes written;
  for (const Bytes& entry : source_.journal()) written.insert(written.end(), entry.begin(), entry.end());
  EXPECT_TRUE(history == written);
}

TEST_F(Snapshots, AreRefusedWithAPageMissingAddedOrCut) {
  run({&ledger_}, 100);
  const Snapshot good = ledger_.snapshot();
  EXPECT_FALSE(restore({}));
  for (std::ptrdiff_t index = 0; index < std::ssize(good); ++index) {
    Snapshot pages = good;
    const auto page = pages.begin() + index;
    *page = std::make_shared<Bytes>((*page)->begin(), (*page)->end() - 1);
    EXPECT_FALSE(restore(pages));
    *page = nullptr;
    EXPECT_FALSE(restore(pages));
    pages.erase(page);
    EXPECT_FALSE(restore(pages));
    pages = good;
    pages.insert(pages.begin() + index, good.back());
    EXPECT_FALSE(restore(pages));
  }
}

TEST_F(Snapshots, AreRefusedIfMoneyWasMintedInThem) {
  Snapshot pages = ledger_.snapshot();
  auto accounts = std::make_shared<Bytes>(*pages[1]);
  ++accounts->front();
  pages[1] = accounts;
  EXPECT_FALSE(restore(pages));
}

// The first page begins with them.
void set_counters(Snapshot& pages, const LedgerCounters& counters) {
  auto page = std::make_shared<Bytes>(*pages[0]);
  encode_at(page->data(), counters);
  pages[0] = page;
}

TEST_F(Snapshots, AreRefusedUnlessTheBalancesAddUpToTheMoneyWithinItsLimit) {
  const fakes::TestCluster small({.opening = {.accounts = 2, .gateways = 1, .institutions = 1}});
  const auto restores = [&](const std::vector<Amount>& balances, Amount money) {
    Snapshot pages = Ledger::open(small.cluster(), small.gateway_keys()).snapshot();
    set_counters(pages, {.version = small.cluster().opening_version(), .money = money});
    Bytes page;
    for (const Amount balance : balances) append_encoded(page, AccountRow{.balance = balance});
    pages[1] = std::make_shared<const Bytes>(page);
    return restore(pages).has_value();
  };
  EXPECT_TRUE(restores({limits::money - 1, 1}, limits::money));
  EXPECT_FALSE(restores({limits::money, 1}, limits::money + 1));
  EXPECT_FALSE(restores({4, 5}, 10));
  EXPECT_FALSE(restores({11, ~Amount{0}}, 10));
}

// A command of serial 0 needs no signature, so it must never be due.
TEST_F(Snapshots, AreRefusedIfSerialZeroIsNext) {
  for (const u64 serial : {0, 1}) {
    Snapshot pages = ledger_.snapshot();
    set_counters(pages, {.money = ledger_.state().counters().money, .next_serial = serial});
    EXPECT_EQ(restore(pages).has_value(), serial == 1);
  }
}

// Some damage only a checkpoint's hash can show, such as another key. It must still do no harm here.
TEST_F(Snapshots, AreRefusedOrUsableAfterAnyDamage) {
  run({&ledger_}, 100);
  const Snapshot good = ledger_.snapshot();
  fakes::Random random(2);
  int refused = 0;
  int accepted = 0;
  for (int attempt = 0; attempt < 3000; ++attempt) {
    Snapshot pages = good;
    SharedBytes& page = random.pick(pages);
    auto damaged = std::make_shared<Bytes>(*page);
    random.pick(*damaged) ^= static_cast<u8>(random.between(1, 255));
    page = damaged;
    auto ledger = restore(pages);
    ++(ledger ? accepted : refused);
    if (!ledger) continue;
    ASSERT_EQ(encode(ledger->snapshot()), encode(pages));
    run({&*ledger}, 10);
    ASSERT_TRUE(restore(ledger->snapshot()));
  }
  EXPECT_GT(refused, 0);
  EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace keelhold
