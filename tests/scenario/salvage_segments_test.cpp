// `recover` and the vaults: segments that are damaged, or ahead of every log.

#include "history/segment_file.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

TEST_F(Salvages, VaultsAloneGiveEverySealedSegment) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(20'000, 5)), Outcome::ok);
  ASSERT_EQ(settle_at_seat_0(stage().keys.request(OperatorOrder{1, FundAccount{3, 10}}),
                             TestCluster::operator_key(0)),
            Outcome::ok);
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  const u64 sealed_entries =
      last_header().journal_size / stage().cluster().segment_entries() * stage().cluster().segment_entries();
  EXPECT_THAT(salvage_from(disks_of({1}, Role::vault)).error().message, HasSubstr("nothing confirms"));
  auto salvaged = salvage_from(disks_of({1, 2}, Role::vault), 1).value();
  EXPECT_EQ(salvaged.descent.journal_size, sealed_entries);
  EXPECT_EQ(salvaged.descent.proved_size, 0U);
  expect_paid_once(salvaged, order(20'000, 5), 1015);
}

TEST_F(Salvages, VaultsThatAreAheadOfTheOnlyLogCarryItOn) {
  begin();
  pay_for(30ms);
  stage().run_for(100ms);
  const u64 behind = report(3).journal_size;
  drop([](Seat, Seat to, const PeerMessage&) { return to == 3; });
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  std::vector<SurvivingDisk> disks = disks_of({1, 2}, Role::vault);
  disks.push_back(disks_of({3}, Role::replica).at(0));
  const auto refused = salvage_from(disks, 3);
  ASSERT_FALSE(refused) << "it kept " << refused->descent.journal_size << " entries";
  EXPECT_THAT(refused.error().message, HasSubstr("seats {1, 2} have segments"));
  EXPECT_GT(salvage_from(disks, 1).value().descent.journal_size, behind + 32);

  // That made no use of the log. If its own seat has the segments, they carry on from the middle of one.
  ASSERT_NE(behind % stage().cluster().segment_entries(), 0U);
  ASSERT_TRUE(keeps_everything(salvage_from(disks_of({0, 1, 2}))));
  Bytes sealed = entries;
  sealed.resize(sealed.size() - sealed.size() % SegmentLayout(stage().cluster()).entry_bytes());
  ASSERT_GT(sealed.size() / JournalEntry::encoded_bytes, behind + 32);
  for (SurvivingDisk& disk : disks) disk.seat = 3;
  ASSERT_TRUE(salvage_from(disks, 3));
  EXPECT_TRUE(std::ranges::mismatch(sealed, entries).in1 == sealed.end());
}

// No log gives the segment's root, and the damaged entry obeys the ledger's rules.
TEST_F(Salvages, ATrustedSeatsDamagedSegmentIsNeitherBelievedNorPassedOver) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(1, 1)), Outcome::ok);
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  ASSERT_EQ(salvage_from(disks_of({1}, Role::vault), 1).value().ledger.accounts()[3].balance, 1001U);
  for (const SeatMachines::Room& room : machines(1).rooms()) {
    const Bytes* stored = room.disk().files.peek(segment_name(0));
    if (stored == nullptr) continue;
    Bytes bytes = *stored;
    JournalEntry entry = decode<JournalEntry>(ByteView(bytes).first(JournalEntry::encoded_bytes)).value();
    entry.amount ^= 256;
    encode_at(bytes.data(), entry);
    room.disk().files.put(segment_name(0), bytes);
  }
  const auto expect_refused = [&](const std::vector<SurvivingDisk>& disks) {
    const auto salvaged = salvage_from(disks, 1);
    ASSERT_FALSE(salvaged) << "account 3 has " << salvaged->ledger.accounts()[3].balance;
    EXPECT_THAT(salvaged.error().message, HasSubstr("no intact " + segment_name(0)));
  };
  std::vector<SurvivingDisk> disks = disks_of({1}, Role::vault);
  expect_refused(disks);
  fakes::MemoryFiles liars_disk;
  liars_disk.put(segment_name(1'000'000), {});
  disks.push_back({2, &liars_disk});
  expect_refused(disks);
}

TEST_F(Salvages, DamagedHistoryComesFromAnotherSeatOrIsMissed) {
  begin();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  const auto damage = [&](Seat seat) {
    for (const SeatMachines::Room& room : machines(seat).rooms()) {
      if (const Bytes* bytes = room.disk().files.peek(segment_name(0)))
        room.disk().files.put(segment_name(0), Bytes(bytes->size()));
    }
  };
  damage(1);
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2}))));
  damage(2);
  EXPECT_THAT(salvage_from(disks_of({1, 2})).error().message,
              HasSubstr("no survivor has " + segment_name(0)));
}

TEST_F(Salvages, ASegmentDamagedAtADifferentEntryInEachSeatIsPiecedTogether) {
  begin();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  for (const Seat seat : {1, 2}) {
    for (const SeatMachines::Room& room : machines(seat).rooms()) {
      if (room.disk().files.peek(segment_name(0)) != nullptr)
        room.disk().files.flip_bit(segment_name(0), 8 * JournalEntry::encoded_bytes * seat);
    }
  }
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2}))));
}

// Over 100 days at peak. Only the names matter here.
TEST_F(Salvages, ASeatMayHoldAnyNumberOfSegments) {
  struct LongHistory : Files {
    Expected<std::vector<std::string>> list() override {
      std::vector<std::string> names;
      for (SegmentNumber number = 0; number <= 4'000'000; ++number) names.push_back(segment_name(number));
      return names;
    }
    Expected<std::shared_ptr<File>> create(const std::string& /*name*/) override { return failure("unused"); }
    Expected<std::shared_ptr<File>> open(const std::string& /*name*/) override { return failure("unused"); }
    Expected<> rename(const std::string& /*from*/, const std::string& /*to*/) override { return {}; }
    Expected<> remove(const std::string& /*name*/) override { return {}; }
    Expected<> sync_names() override { return {}; }
  } disk;
  begin();
  const auto remains = read_remains(stage().cluster(), {{0, &disk, Role::vault}});
  ASSERT_TRUE(remains) << remains.error().message;
  EXPECT_EQ(remains->segments.size(), 1U);
}

}  // namespace
}  // namespace keelhold::sim
