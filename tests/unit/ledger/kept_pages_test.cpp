// The order of kept calls in their pages is agreed, so it must stay as it was however they are indexed.

#include <gtest/gtest.h>

#include "fakes/random.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold {
namespace {

using namespace fakes;

// Gateways are behind by anything from nothing to far more than their member may keep.
std::string digest_of_late_calls(LedgerVersion version, bool restores) {
  constexpr u64 ring = 160;  // so a member keeps 10
  TestLedger test({.ring = ring, .version = version});
  Random random(1);
  std::vector<Call> calls;
  std::array<TransferId, 6> read_to{};
  Digest all{};
  u64 forgotten_unread = 0;
  for (u64 step = 0; step < 6000; ++step) {
    const auto book = static_cast<BookId>(random.below(read_to.size()));
    const TransferId forgotten = std::get<BookReading>(test.read(book, ReadBook{book})).dropped_to;
    forgotten_unread += forgotten > read_to[book] ? 1 : 0;
    read_to[book] = std::max(read_to[book], forgotten);
    if (random.percent(10))
      read_to[book] = std::min(read_to[book] + random.below(12), test.state().books()[book].last_id);
    const std::size_t operations = 1 + random.below(3);
    calls.push_back(test.call_of(book, std::vector<CallOperation>(operations, CancelKey{})));
    calls.back().read_to = read_to[book];
    const Call& again = calls[calls.size() - 1 - random.below(std::min<u64>(calls.size(), 2 * ring))];
    const CallResult first = test.call(book, calls.back());
    const CallResult second = test.call(again.book, again);
    all = sha256({all, encode(first), encode(second)});
    if (step % 50 != 0) continue;
    const Snapshot pages = pages_of(test.ledger());
    all = sha256({all, encode(pages), encode(test.ledger().state_bytes())});
    if (restores) test.ledger() = ledger_from(pages).value();
    test.block();
  }
  EXPECT_GT(forgotten_unread, 1000U) << "no member's quota was full";
  return to_hex(all);
}

// The digest is that of 0.4.0.
TEST(KeptPages, AreThoseThatVersion3AlwaysHadWhileQuotasAreFull) {
  for (const bool restores : {false, true})
    EXPECT_EQ(digest_of_late_calls(3, restores),
              "2c0be89f2a65f14d78ef212ab8585e8e07dc3aad090b2bdf335e346b48ae8f35");
}

// The digest is that of the first build with version 4, which kept each book's calls in a heap.
TEST(KeptPages, AreThoseThatVersion4AlwaysHadWhileQuotasAreFull) {
  for (const bool restores : {false, true})
    EXPECT_EQ(digest_of_late_calls(4, restores),
              "6d043e671a126a00b8c7a925bd8865f91a780521b58d4dd98106270d467e5608");
}

}  // namespace
}  // namespace keelhold
