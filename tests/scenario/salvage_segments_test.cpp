// `recover` and the stores: segments that are damaged, or ahead of every log.

#include "fakes/fake_store.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

Bytes first_entries(const Bytes& entries, u64 count) {
  return {entries.data(), &split_entries(entries).at(count - 1).back() + 1};
}

TEST_F(Salvages, ACallThatTheLastSegmentCutsInTwoIsGivenUpWhole) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(1, 5)), "ok");
  const std::vector<CallOperation> batch(stage().cluster().segment_entries(), MakeTransfer{1, 3, 1});
  const GatewayRequest cut = stage().keys.request(1, batch);
  ASSERT_EQ(settle_at_seat_0(cut), "ok");
  stage().run_for(2s);
  cut_all_power();
  Salvaged salvaged = salvage_from(disks_of({1}, Role::vault), 1).value();
  EXPECT_EQ(kept_entries().size(), 1U);
  EXPECT_EQ(execute_in(salvaged.ledger, cut), Disposition::executed);
  expect_paid_once(salvaged, cut, 1005 + batch.size());
}

TEST_F(Salvages, VaultsAloneGiveEverySealedSegment) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(1, 5)), "ok");
  ASSERT_EQ(settle_at_seat_0(stage().keys.request(numbered_command(1, FundAccount{3, 10})),
                             TestCluster::operator_key(0)),
            "ok");
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  const u64 sealed_entries =
      last_header().journal_size / stage().cluster().segment_entries() * stage().cluster().segment_entries();
  EXPECT_THAT(salvage_from(disks_of({1}, Role::vault)).error().message, HasSubstr("nothing confirms"));
  auto salvaged = salvage_from(disks_of({1, 2}, Role::vault), 1).value();
  EXPECT_EQ(kept_entries().size(), sealed_entries);
  EXPECT_GT(salvaged.ledger.state().books()[0].last_id, last_header().journal_size)
      << "no lost id comes again";
  EXPECT_EQ(salvaged.descent.proved_size, 0U);
  expect_paid_once(salvaged, order(1, 5), 1015);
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
  const u64 sealed_entries =
      kept_entries().size() - kept_entries().size() % stage().cluster().segment_entries();
  ASSERT_GT(sealed_entries, behind + 32);
  const Bytes sealed = first_entries(entries, sealed_entries);
  for (SurvivingDisk& disk : disks) disk.seat = 3;
  ASSERT_TRUE(salvage_from(disks, 3));
  EXPECT_TRUE(std::ranges::mismatch(sealed, entries).in1 == sealed.end());
}

// No log gives the segment's root, and the damaged entry obeys the ledger's rules.
TEST_F(Salvages, ATrustedSeatsDamagedSegmentIsNeitherBelievedNorPassedOver) {
  begin();
  ASSERT_EQ(settle_at_seat_0(order(1, 1)), "ok");
  pay_for(100ms);
  stage().run_for(2s);
  cut_all_power();
  ASSERT_EQ(salvage_from(disks_of({1}, Role::vault), 1).value().ledger.state().accounts()[3].balance, 1001U);
  const TreeShape shape(stage().cluster());
  Bytes forged = first_entries(entries, shape.segment_entries());
  Entry entry = kept_entries().at(0);
  entry.amount ^= 256;
  std::ranges::copy(encode_entry(entry), forged.begin());
  ObjectContents contents = segment_contents(shape, 0, forged).value();
  derive_rows(shape, contents);
  machines(1).store().put(fakes::segment_file(machines(1).store(), 0).value(),
                          encode_object(shape, contents));
  const auto expect_refused = [&](const std::vector<SurvivingDisk>& disks) {
    const auto salvaged = salvage_from(disks, 1);
    ASSERT_FALSE(salvaged) << "account 3 has " << salvaged->ledger.state().accounts()[3].balance;
    EXPECT_THAT(salvaged.error().message, HasSubstr("no intact segment 0"));
  };
  std::vector<SurvivingDisk> disks = disks_of({1}, Role::vault);
  expect_refused(disks);
  fakes::MemoryFiles liars_disk;
  liars_disk.put(file_name_of({{.node = {0, 1'000'000}}}), {});
  disks.push_back({2, &liars_disk});
  expect_refused(disks);
}

TEST_F(Salvages, DamagedHistoryComesFromAnotherSeatOrIsMissed) {
  begin();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  const auto damage = [&](Seat seat) {
    for (const SurvivingDisk& disk : disks_of({seat})) {
      auto& files = static_cast<MemoryFiles&>(*disk.files);
      if (const auto name = fakes::segment_file(files, 0)) files.put(*name, Bytes(files.peek(*name)->size()));
    }
  };
  damage(1);
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2}))));
  damage(2);
  EXPECT_THAT(salvage_from(disks_of({1, 2})).error().message, HasSubstr("no survivor has segment 0"));
}

TEST_F(Salvages, ASegmentDamagedAtADifferentChunkInEachSeatIsPiecedTogether) {
  begin();
  pay_for(600ms);
  stage().run_for(2s);
  cut_all_power();
  for (const SurvivingDisk& disk : disks_of({1, 2})) {
    auto& files = static_cast<MemoryFiles&>(*disk.files);
    if (const auto name = fakes::segment_file(files, 0))
      files.flip_bit(
          *name,
          8 * fakes::chunk_extent(TreeShape(stage().cluster()), files, *name, disk.seat).value().offset);
  }
  EXPECT_TRUE(keeps_everything(salvage_from(disks_of({1, 2}))));
}

// Over 100 days at peak. Only the names matter here.
TEST_F(Salvages, ASeatMayHoldAnyNumberOfSegments) {
  struct LongHistory : StoreReader {
    Expected<> list(ObjectKind kind, u8 /*level*/,
                    const std::function<bool(const ObjectId&)>& visit) override {
      for (SegmentNumber number = 0; number <= 4'000'000; ++number) visit({kind, {0, number}});
      return {};
    }
    Expected<Bytes> read(const StoredCopy& /*copy*/, u64 /*offset*/, std::size_t /*size*/) override {
      return failure("unused");
    }
    Expected<std::vector<StoredCopy>> copies(const ObjectId& /*id*/) override { return failure("unused"); }
  } store;
  begin();
  const auto remains = read_remains(stage().cluster(), {{0, nullptr, Role::vault, &store}});
  ASSERT_TRUE(remains) << remains.error().message;
  EXPECT_EQ(remains->segments.size(), 1U);
}

}  // namespace
}  // namespace keelhold::sim
