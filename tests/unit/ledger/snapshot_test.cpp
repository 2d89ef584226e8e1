#include <gtest/gtest.h>

#include "ledger/ledger.hpp"
#include "protocol/limits.hpp"
#include "unit/ledger/random_orders.hpp"

namespace keelhold {
namespace {

// Enough of everything to fill more than one page.
class Snapshots : public testing::Test {
 protected:
  void run(std::initializer_list<Ledger*> ledgers, int steps) {
    for (int step = 0; step < steps; ++step) {
      const GatewayOrder order = orders_.from_gateway();
      const OperatorOrder operators = orders_.from_operators();
      for (Ledger* ledger : ledgers) {
        ledger->execute(order, {});
        ledger->execute(operators, {});
      }
    }
  }

  Expected<Ledger> restore(const Snapshot& pages) const { return Ledger::restore(world_.cluster(), pages); }
  Ledger open() const { return Ledger::open(world_.cluster(), world_.gateway_keys()); }

  const Opening opening_{.accounts = 400, .gateways = 6, .institutions = 2, .balance = 1000};
  fakes::TestCluster world_{{.opening = opening_, .segment_bits = 7}};
  RandomOrders orders_{1, opening_};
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
  }
  EXPECT_EQ(encode(restored.snapshot()), encode(ledger_.snapshot()));
}

TEST_F(Snapshots, ShareThePagesThatWereNotWritten) {
  const Snapshot before = ledger_.snapshot();
  ledger_.execute(OperatorOrder{1, FundAccount{0, 1}}, {});
  const Snapshot after = ledger_.snapshot();
  // All but the table of contents and one page of accounts.
  EXPECT_TRUE(std::equal(before.begin() + 2, before.end(), after.begin() + 2));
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

TEST_F(Snapshots, AreRefusedUnlessTheBalancesAddUpToTheMoneyWithinItsLimit) {
  const auto restores = [](const std::vector<Amount>& balances, Amount money) {
    Bytes page;
    for (const Amount balance : balances) append_encoded(page, Account{balance});
    const Snapshot pages{std::make_shared<const Bytes>(page)};
    UnreadPages unread(pages);
    return Accounts::restore(balances.size(), money, 0, unread).has_value();
  };
  EXPECT_TRUE(restores({limits::money - 1, 1}, limits::money));
  EXPECT_FALSE(restores({limits::money, 1}, limits::money + 1));
  EXPECT_FALSE(restores({4, 5}, 10));
  EXPECT_FALSE(restores({11, ~Amount{0}}, 10));
}

// An order of serial 0 needs no signature, so it must never be due.
TEST_F(Snapshots, AreRefusedIfSerialZeroIsNext) {
  Ledger forged(Accounts(opening_), Gateways(opening_, world_.gateway_keys()), Journal(128),
                /*next_serial=*/0);
  EXPECT_FALSE(restore(forged.snapshot()));
}

TEST_F(Snapshots, AreRefusedIfAnIdThatWasNeverUsedIsMarked) {
  Snapshot pages = ledger_.snapshot();
  auto marks = std::make_shared<Bytes>(*pages.back());
  marks->back() = 1;
  pages.back() = marks;
  EXPECT_FALSE(restore(pages));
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
