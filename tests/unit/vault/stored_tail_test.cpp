// The entries that are in no segment yet reach the stores too.

#include "history/stored_tail.hpp"

#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

using Status = OfferResult::Status;

// Vaults copy the tail in half their lifetime of 10 s.
constexpr Duration a_copy = 6s;

class StoredTails : public HistoryWorld {
 protected:
  StoredTails() : HistoryWorld(10) {}

  StoredTail tail_in(Seat seat) {
    FileStore reader(stores[seat]);
    return stored_tail(cluster, std::array<StoreReader*, 1>{&reader}, sealed() * segment_entries).value();
  }

  void expect_stored(Seat seat) {
    Bytes unsealed;
    for (const Written& one : std::span(entries).subspan(sealed() * segment_entries))
      unsealed.insert(unsealed.end(), one.bytes.begin(), one.bytes.end());
    const TailPart joined = tail_in(seat).joined;
    EXPECT_EQ(joined.end, entries.size());
    EXPECT_TRUE(joined.entries == unsealed);
    EXPECT_EQ(joined.journal_root, tree.root());
  }

  // The earliest first.
  std::vector<std::string> parts_in(Seat seat) const {
    std::vector<std::string> names = stores[seat].names();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("piece_1_"); });
    std::ranges::sort(names, {}, [](const std::string& name) { return object_in_file(name).value(); });
    return names;
  }

  void grow_in_parts(std::initializer_list<u64> ends) {
    for (const u64 end : ends) {
      grow_to(end);
      scheduler.run_for(a_copy);
    }
  }

  TailOffer true_offer() {
    const Journal& journal = ledger.journal();
    return {{attested(), journal.pages().roots()},
            {journal.tail_entries().begin(), journal.tail_entries().end()}};
  }
};

TEST_F(StoredTails, EachEntryIsStoredOnceWhoeverRunsAndAQuietLedgerAddsNothing) {
  start_vaults();
  grow_in_parts({1, 32, 33, 700, segment_entries, segment_entries + 5});
  for (Seat seat = 0; seat < seats; ++seat) expect_stored(seat);
  start_vault(0);
  replace_replica(0);
  scheduler.run_for(3 * a_copy);
  EXPECT_EQ(parts_in(0).size(), 5U);
  const u64 sealed_and_five = segment_entries + 5;
  grow_in_parts({segment_entries + 600});
  expect_stored(0);
  FileStore reader(stores[0]);
  EXPECT_EQ(last_tail_part(reader, 0, entries.size(), [](const TailPart&) { return true; }).value()->first,
            sealed_and_five);
}

TEST_F(StoredTails, ABusyLedgerHasNoneFetchedOrStored) {
  start_vaults();
  u64 requests = 0;
  vaults[0]->tamper = [&](HistoryMessage& message) {
    const auto* fetch = std::get_if<FetchChunks>(&message);
    if (fetch != nullptr && TailServer::is_for_tail(*fetch)) ++requests;
    return Duration{};
  };
  for (u64 number = 1; number <= 6; ++number) {
    grow_to(number * segment_entries + 9);
    scheduler.run_for(3s);
  }
  EXPECT_EQ(requests, 0U);
  EXPECT_TRUE(parts_in(0).empty());
  scheduler.run_for(a_copy);
  expect_stored(0);
}

TEST_F(StoredTails, TheNextVaultRepairsAPartThatIsDamagedOrGone) {
  start_vaults();
  grow_in_parts({10, 20, 300, 310});
  stores[0].flip_bit(parts_in(0).at(1), 200);
  ASSERT_TRUE(stores[0].remove(parts_in(0).at(2)));
  EXPECT_EQ(std::pair(tail_in(0).joined.end, tail_in(0).furthest), std::pair(u64{10}, u64{310}));
  start_vault(0);
  scheduler.run_for(a_copy);
  expect_stored(0);
}

TEST_F(StoredTails, AStoreThatIsEmptiedUnderItsVaultGetsItAgain) {
  start_vaults();
  grow_in_parts({10, 20});
  for (const std::string& part : parts_in(0)) ASSERT_TRUE(stores[0].remove(part));
  scheduler.run_for(a_copy);
  expect_stored(0);
}

TEST_F(StoredTails, AReplicaThatLiesGetsNothingStoredAndSpoilsNoLaterCopy) {
  start_vaults();
  u64 lies = 0;
  replicas[0]->tamper = falsify(lies);
  grow_in_parts({100});
  EXPECT_GT(lies, 0U);
  EXPECT_TRUE(parts_in(0).empty());
  replicas[0]->tamper = {};
  scheduler.run_for(a_copy);
  expect_stored(0);
}

TEST_F(StoredTails, TheCheckerTakesOnlyWhatEnoughLiveSeatsAttest) {
  grow_to(segment_entries + 40);
  FileStore store(stores[0]);
  const auto admit = [&](const TailOffer& offer, Duration later = {}) {
    return TailChecker(cluster, store, store).admit(offer, scheduler.now() + later).status;
  };
  TailOffer lonely = true_offer();
  lonely.top.attested.endorsements.pop_back();
  EXPECT_EQ(admit(lonely), Status::unattested);
  EXPECT_EQ(admit(true_offer(), 24h), Status::unattested);
  TailOffer changed = true_offer();
  changed.entries.back() ^= 1;
  TailOffer shorter = true_offer();
  shorter.entries.resize(shorter.entries.size() - entry_bytes);
  for (const TailOffer& offer : {changed, shorter}) EXPECT_EQ(admit(offer), Status::refused);
  EXPECT_TRUE(parts_in(0).empty());
  EXPECT_EQ(admit(true_offer()), Status::stored);
  expect_stored(0);
}

TEST_F(StoredTails, AHostileVaultGetsNeitherManyPartsNorOldOnes) {
  FileStore store(stores[0]);
  TailChecker checker(cluster, store, store);
  grow_to(10);
  const TailOffer old = true_offer();
  for (const u64 end : {20, 30}) {
    grow_to(end);
    checker.admit(true_offer(), scheduler.now());
  }
  checker.admit(old, scheduler.now() + TailChecker::min_gap);
  EXPECT_EQ(parts_in(0).size(), 1U);
}

}  // namespace
}  // namespace keelhold::history_test
