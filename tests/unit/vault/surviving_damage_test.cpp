// Damage that leaves all that is needed intact somewhere.

#include "history/file_store.hpp"
#include "history/gathering.hpp"
#include "unit/vault/history_world.hpp"

namespace keelhold::history_test {
namespace {

// Offsets in an object's header.
constexpr u64 size_field = 18;
constexpr u64 first_root = size_field + sizeof(u64);

// With `true`, the last seat is spared the damage.
class SurvivingDamage : public HistoryWorld, public testing::WithParamInterface<bool> {
 protected:
  // The replicas have dropped the early segments and pages, and the last page is open.
  void SetUp() override {
    start_vaults();
    grow_to_segments(41);
    for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
    scheduler.run_for(1s);
    for (auto& disk : replica_disks) ASSERT_TRUE(disk.sync_names());
  }

  static bool spares_a_seat() { return GetParam(); }
  static Seat damaged_seats() { return spares_a_seat() ? seats - 1 : seats; }

  void damage_root(Seat seat, ObjectKind kind, NodeId node, u64 child) {
    const std::string file = fakes::newest_file(stores[seat], kind, node).value();
    stores[seat].flip_bit(file, 8 * (first_root + child * sizeof(Digest)));
  }

  // So that no process remembers a root.
  void restart_and_scrub() {
    for (auto& vault : vaults) vault.reset();
    for (Seat seat = 0; seat < seats; ++seat) start_replica(seat);
    start_vaults();
    scheduler.run_for(30s);
  }

  // As `recover` and `upgrade` do it.
  bool is_gathered(const TreeNode& segment) {
    std::deque<FileStore> readers;
    std::deque<StoredHistory> histories;
    std::vector<StoreAtHand> all;
    all.reserve(seats);
    for (Seat seat = 0; seat < seats; ++seat)
      all.push_back({seat, &histories.emplace_back(shape, readers.emplace_back(stores[seat]))});
    return gather_entries(segment, all).has_value();
  }

  void expect_repair() {
    EXPECT_EQ(vaults[0]->vault.report().lost, std::vector<NodeId>{});
    EXPECT_GT(vaults[0]->vault.report().repaired, 0U);
    EXPECT_TRUE(vault_fills(0, 0s));
  }
};

TEST_P(SurvivingDamage, APageIsMadeAgainFromItsSegments) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    damage_root(seat, ObjectKind::page, {1, 1}, seat);
    damage_root(seat, ObjectKind::index, {1, 1}, seat);
  }
  restart_and_scrub();
  expect_repair();
}

TEST_P(SurvivingDamage, ASegmentHealsIfEachRootAndChunkIsIntactSomewhere) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    damage(stores[seat], 2, (seat + 1) % seats);
    damage_root(seat, ObjectKind::segment, {0, 2}, seat);
  }
  restart_and_scrub();
  expect_repair();
}

TEST_P(SurvivingDamage, AnIntactEntryIsServedBesideALostChunk) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) damage(stores[seat], 2, 0);
  restart_and_scrub();
  expect_verdict(0, 3 * segment_entries, entries.size());
  expect_verdict(0, 3 * segment_entries - 1, entries.size());
}

TEST_P(SurvivingDamage, AnIntactEntryIsServedFromAFileThatIsCutShortEverywhere) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    const std::string file = fakes::segment_file(stores[seat], 2).value();
    Bytes bytes = *stores[seat].peek(file);
    bytes.resize(fakes::chunk_extent(shape, stores[seat], file, 2).value().offset + 5);
    stores[seat].put(file, bytes);
  }
  restart_and_scrub();
  for (Position offset = 0; offset < 2 * shape.fan_out(); ++offset)
    expect_verdict(0, 2 * segment_entries + offset, entries.size());
}

TEST_P(SurvivingDamage, PagesOfAllLevelsAreMadeAgain) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    for (const std::string& file : stores[seat].names()) {
      const bool is_kept = file.starts_with("segment");
      ASSERT_TRUE(is_kept || stores[seat].remove(file));
    }
    ASSERT_TRUE(stores[seat].sync_names());
  }
  restart_and_scrub();
  EXPECT_TRUE(vault_fills(0, 0s));
  expect_all_answers(0);
}

TEST_P(SurvivingDamage, APageIsMadeAgainThoughNoSeatHasAllItsSegments) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    for (const ObjectKind kind : {ObjectKind::page, ObjectKind::index})
      ASSERT_TRUE(stores[seat].remove(fakes::newest_file(stores[seat], kind, {1, 1}).value()));
    ASSERT_TRUE(stores[seat].remove(fakes::segment_file(stores[seat], 4 + seat).value()));
    ASSERT_TRUE(stores[seat].sync_names());
  }
  restart_and_scrub();
  EXPECT_TRUE(vault_fills(0, 0s));
  expect_whole(stores[0], {0, sealed()});
}

TEST_P(SurvivingDamage, AChunkThatIsDamagedDifferentlyInEverySeatHealsBesideALiar) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    const std::string file = fakes::segment_file(stores[seat], 2).value();
    const fakes::FileSpan chunk = fakes::chunk_extent(shape, stores[seat], file, 1).value();
    stores[seat].flip_bit(file, 8 * (chunk.offset + chunk.size * (seat + 1U) / (seats + 1U)));
  }
  start_vaults();
  vaults[1]->tamper = [&](HistoryMessage& message) {
    auto* reply = std::get_if<Chunks>(&message);
    if (reply == nullptr || reply->remnants.empty()) return Duration{};
    ChunkRemnant lie = reply->remnants[0];
    for (std::size_t at = 0; at < lie.packed.size(); at += 10) lie.packed[at] ^= 1;
    reply->remnants.assign(100, lie);
    return Duration{};
  };
  scheduler.run_for(30s);
  expect_repair();
  expect_whole(stores[0], {2, 3});
}

TEST_P(SurvivingDamage, ASegmentHealsThoughItsHeaderIsGoneEverywhere) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    const std::string file = fakes::segment_file(stores[seat], 2).value();
    const u64 header = fakes::chunk_extent(shape, stores[seat], file, 0).value().offset;
    damage(stores[seat], 2, seat);
    Bytes bytes = *stores[seat].peek(file);
    std::fill_n(bytes.begin(), header, seat % 2 == 0 ? 0 : 0x55);
    stores[seat].put(file, bytes);
  }
  restart_and_scrub();
  expect_repair();
}

TEST_P(SurvivingDamage, ChunksBehindAHoleInTheirHeaderAreUsed) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    const std::string file = fakes::segment_file(stores[seat], 2).value();
    const u64 start = fakes::chunk_extent(shape, stores[seat], file, seat == 0 ? 1 : 2).value().offset;
    Bytes bytes = *stores[seat].peek(file);
    if (seat == 0) {
      std::fill_n(bytes.begin(), start + 5, 0);
    } else {
      bytes.resize(start);
    }
    stores[seat].put(file, bytes);
  }
  restart_and_scrub();
  expect_repair();
}

// Seats 0 and 1 each have the only copy of a chunk, behind a hole and in a file that is cut short.
TEST_P(SurvivingDamage, MisnumberedChunksOfTwoSeatsAreUsedByVaultsAndByARecovery) {
  const TreeNode segment{{0, 2}, object_in_file(fakes::segment_file(stores[0], 2).value()).value().id.root};
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    const std::string file = fakes::segment_file(stores[seat], 2).value();
    const fakes::FileSpan last =
        fakes::chunk_extent(shape, stores[seat], file, seat < 2 ? 2 + seat : 1).value();
    Bytes bytes = *stores[seat].peek(file);
    bytes.resize(last.offset + last.size);
    // Seat 1 keeps its roots.
    const u64 hole = seat == 0 ? 0 : first_root + shape.chunks() * sizeof(Digest);
    if (seat < 2) std::fill(bytes.data() + hole, bytes.data() + last.offset, 0);
    stores[seat].put(file, bytes);
  }
  EXPECT_TRUE(is_gathered(segment));
  restart_and_scrub();
  expect_repair();
}

TEST_P(SurvivingDamage, ChunksAreLinedUpIfNoCopyHasAHeader) {
  for (Seat seat = 0; seat < damaged_seats(); ++seat) {
    const std::string file = fakes::segment_file(stores[seat], 2).value();
    const auto start_of = [&](u64 chunk) {
      return fakes::chunk_extent(shape, stores[seat], file, chunk).value().offset;
    };
    Bytes bytes = *stores[seat].peek(file);
    std::fill_n(bytes.begin(), seat == 0 ? start_of(0) : start_of(1) + 5, 0);
    if (seat == 0) bytes.resize(start_of(2));
    stores[seat].put(file, bytes);
  }
  restart_and_scrub();
  expect_repair();
}

TEST_P(SurvivingDamage, NoAmountOfJunkHidesTheLastGoodCopy) {
  const std::string file = fakes::segment_file(stores[1], 2).value();
  const ObjectId id = object_in_file(file).value().id;
  const Bytes good = *stores[1].peek(file);
  const Bytes junk(good.size(), 0x55);
  for (Seat seat = 0; seat < damaged_seats(); ++seat) stores[seat].put(file, junk);
  for (u32 copy = 1; copy < 100; ++copy) stores[1].put(file_name_of({id, copy}), copy == 5 ? good : junk);
  EXPECT_TRUE(is_gathered({id.node, id.root}));
  restart_and_scrub();
  expect_repair();
}

INSTANTIATE_TEST_SUITE_P(SparingASeat, SurvivingDamage, testing::Bool(), testing::PrintToStringParamName());

using FlippedSize = SurvivingDamage;

TEST_F(FlippedSize, IsNeitherStoredInAnIndexNorReported) {
  // The scrub of a large store would come hours later.
  start_vault(1, {.scrub_bytes_per_second = 0, .period = 10s});
  ASSERT_TRUE(vault_fills(1));
  stores[1].flip_bit(fakes::segment_file(stores[1], 40).value(), 8 * size_field + 44);
  grow_to_segments(44);
  scheduler.run_for(5s);
  const auto index_of = [&](Seat seat) {
    return *stores[seat].peek(fakes::newest_file(stores[seat], ObjectKind::index, {1, 10}).value());
  };
  ASSERT_EQ(index_of(0), index_of(2));
  EXPECT_TRUE(index_of(1) == index_of(0));
  EXPECT_EQ(vaults[1]->vault.report().bytes, vaults[0]->vault.report().bytes);
}

using LaggingScrub = HistoryWorld;

TEST_F(LaggingScrub, ReachesEverySegmentInTwoPasses) {
  constexpr SegmentNumber count = 64;
  start_vaults();
  grow_to_segments(count);
  for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
  scheduler.run_for(1s);
  for (SegmentNumber number = 0; number < count; number += 4) damage(stores[0], number, 0);
  const Vault& vault = vaults[0]->vault;
  const u64 goal = vault.report().scrubbed + 2 * count;
  // The store's reads stall, again and again, for longer than a scrub may lag.
  for (u64 round = 0; round < 2 * count && vault.report().scrubbed < goal; ++round) {
    vaults[0]->runtime.stall_bulk_read(39'990ms);
    scheduler.run_for(40s);
  }
  ASSERT_GE(vault.report().scrubbed, goal);
  EXPECT_GE(vault.report().repaired + vault.report().damaged.size(), count / 4);
}

TEST_F(LaggingScrub, IsTakenUpByEachSuccessorWhereItWas) {
  constexpr SegmentNumber count = 64;
  start_vaults();
  grow_to_segments(count);
  for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
  scheduler.run_for(1s);
  for (SegmentNumber number = 0; number < count; number += 4) damage(stores[0], number, 0);
  // Each runs in the same fifth of the clock's pass.
  VaultDuties duties = VaultProcess::usual_duties();
  for (int life = 0; life < 6; ++life) {
    start_vault(0, duties);
    scheduler.run_for(duties.period / 5);
    duties.scrub_from = vaults[0]->vault.report().scrub_from;
    duties.recheck = vaults[0]->vault.report().damaged;
    vaults[0].reset();
    scheduler.run_for(duties.period * 4 / 5);
  }
  expect_whole(stores[0], {0, count});
}

TEST_F(LaggingScrub, ComesRoundThoughTheJournalGrowsFaster) {
  start_vaults();
  grow_to_segments(20);
  for (Seat seat = 0; seat < seats; ++seat) ASSERT_TRUE(vault_fills(seat));
  scheduler.run_for(1s);
  for (const SegmentNumber number : {0, 4}) damage(stores[0], number, 0);
  // One segment a second, or two to catch up.
  start_vault(0, {.scrub_bytes_per_second = 64 * kib, .scrub_from = 2});
  for (int second = 0; second < 100 && vaults[0]->vault.report().repaired < 2; ++second) {
    grow_to_segments(sealed() + 3);
    scheduler.run_for(1s);
  }
  expect_whole(stores[0], {0, 20});
}

}  // namespace
}  // namespace keelhold::history_test
