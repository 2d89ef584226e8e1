// Which stored checkpoint a restore takes, whatever their dates, and whichever read fails.

#include <deque>

#include "cluster/store_check.hpp"
#include "disaster/later_clusters.hpp"
#include "fakes/fake_store.hpp"
#include "history/file_store.hpp"
#include "history/store_marks.hpp"
#include "history/stored_checkpoint.hpp"
#include "history/watched_reader.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

// Two checkpoints lie within the last segment, so that only the later one has all of its entries.
class FurthestCheckpoints : public Salvages {
 protected:
  void SetUp() override {
    begin(calm_plan({.segment_bits = 8}));
    while (report(0).journal_size < 2 * stage().cluster().segment_entries()) pay_for(20ms);
    for (MemoryFiles& kept : checkpoints) {
      pay_for(20ms);
      stage().run_for(100ms);
      order_blocks_through(report(0).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
      stage().run_for(2s);
      kept.copy_from(machines(0).incumbent()->disk().files);
      states.push_back(newest_checkpoint(0));
    }
    cut_all_power();
    ASSERT_EQ(states[0].ledger().journal().sealed(), states[1].ledger().journal().sealed());
    ASSERT_LT(position_of(0), position_of(1));
  }

  Position position_of(std::size_t which) { return states[which].ledger().state().next_position(); }

  // With all segments, and those checkpoints by their slots.
  FileStore& new_store(const std::map<u64, std::size_t>& slots) {
    MemoryFiles& files = contents.emplace_back();
    for (const std::string& name : machines(0).store().names()) {
      const ObjectKind kind = object_in_file(name).value().id.kind;
      if (kind != ObjectKind::checkpoint && kind != ObjectKind::piece)
        files.put(name, *machines(0).store().peek(name));
    }
    FileStore& store = readers.emplace_back(files);
    for (const auto& [slot, which] : slots) {
      const auto file = CheckpointFile::open(checkpoints.at(which), states[which].height()).value();
      const StoredCheckpoint stored{slot, file.manifest()};
      EXPECT_TRUE(store_manifest(stage().cluster(), stored, store).is_stored());
      for (std::size_t piece = 0; piece < stored.manifest.pieces.size(); ++piece)
        EXPECT_TRUE(store_piece(stored.piece(piece), file.read_piece(piece).value(), store).is_stored());
    }
    return store;
  }

  void damage(ObjectKind kind, std::size_t nth) {
    std::vector<std::string> names = contents.back().names();
    std::erase_if(names, [&](const std::string& name) { return object_in_file(name)->id.kind != kind; });
    contents.back().flip_bit(names.at(nth), 0);
  }

  Expected<Salvaged> restore(const std::vector<StoreReader*>& stores, bool keeps_stores = false) {
    SalvageOrders orders{
        .opening_keys = stage().keys.gateway_keys(), .trusted = 0, .keep_stores = keeps_stores};
    for (StoreReader* store : stores) orders.disks.push_back({0, nullptr, Role::vault, store});
    return salvage(stage().cluster(), orders, [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  }

  Expected<Salvaged> verify(StoreReader& store) {
    return verify_store(stage().cluster(), store, {.opening_keys = stage().keys.gateway_keys()});
  }

  static Position end_of(const Expected<Salvaged>& restored) {
    return restored.value().end_of_stores->position;
  }

  // Each call to the last store's files fails in turn, and is not repeated.
  void fail_each_call(const std::function<Expected<Salvaged>()>& command) {
    const Salvaged whole = command().value();
    u64 calls = 0;
    for (u64 failing = 0; failing == 0 || calls >= failing; ++failing) {
      calls = 0;
      contents.back().set_unreadable([&] { return calls++ == failing; });
      const auto found = command();
      contents.back().set_unreadable({});
      if (!found) {
        EXPECT_THAT(found.error().message,
                    testing::Not(testing::ContainsRegex("lacks|no intact|hold no|is lost")))
            << "call " << failing;
        continue;
      }
      EXPECT_TRUE(found->descent == whole.descent) << "call " << failing;
      EXPECT_EQ(found->stores_ahead.size(), whole.stores_ahead.size()) << "call " << failing;
      EXPECT_EQ(found->end_of_stores->checkpoint, whole.end_of_stores->checkpoint) << "call " << failing;
    }
    EXPECT_GT(calls, 10U);
  }

  std::array<MemoryFiles, 2> checkpoints;
  std::deque<StateMachine> states;
  std::deque<MemoryFiles> contents;
  std::deque<FileStore> readers;
};

TEST_F(FurthestCheckpoints, WinWhateverTheirDatesAndTheOrderOfTheStores) {
  FileStore& early = new_store({{5, 0}});
  for (FileStore* late : {&new_store({{5, 1}}), &new_store({{4, 1}})}) {
    EXPECT_EQ(end_of(restore({&early, late})), position_of(1));
    EXPECT_EQ(end_of(restore({late, &early})), position_of(1));
  }
  FileStore& misdated = new_store({{1, 1}, {365, 0}});
  EXPECT_EQ(end_of(restore({&misdated}, true)), position_of(1));
  EXPECT_EQ(end_of(verify(misdated)), position_of(1));
  EXPECT_EQ(verify(misdated)->end_of_stores->checkpoints_passed_over, 0U);
}

TEST_F(FurthestCheckpoints, FailTheTestOfABackupIfTheyAreDamaged) {
  FileStore& misdated = new_store({{1, 1}, {365, 0}});
  damage(ObjectKind::piece, 0);
  EXPECT_FALSE(verify(misdated));
  EXPECT_EQ(end_of(restore({&misdated})), position_of(0));
  EXPECT_EQ(restore({&misdated})->end_of_stores->checkpoints_passed_over, 1U);
  for (const std::size_t which : {0, 1}) {
    FileStore& store = new_store({{1, 0}, {2, 1}});
    damage(ObjectKind::checkpoint, which);
    EXPECT_EQ(verify(store).has_value(), which == 0) << "a damaged manifest is placed by its date";
  }
}

TEST_F(FurthestCheckpoints, ShowALaterClusterWhicheverReadFails) {
  FileStore& store = new_store({{1, 1}, {365, 0}});
  Genesis genesis = stage().cluster().genesis();
  genesis.descent =
      Descent{.origin = {1}, .parent = {2}, .journal_size = states[0].ledger().journal().size()};
  for (const Digest& owner : {genesis.descent->origin, genesis.descent->parent, stage().cluster().id()})
    ASSERT_TRUE(store.create(owner_mark(owner, 0), bytes_of("-")).is_stored());
  const Cluster ended = Cluster::from(genesis).value();
  const auto patient = with_retries({std::shared_ptr<void>(), &store});
  u64 calls = 0;
  for (u64 failing = 0; calls >= failing; ++failing) {
    contents.back().set_unreadable([&] { return calls++ == failing; });
    calls = 0;
    EXPECT_TRUE(was_used_by_later_cluster(ended, *patient).value()) << "call " << failing;
    calls = 0;
    EXPECT_TRUE(was_used_by_later_cluster(ended, store).value_or(true)) << "call " << failing;
  }
  contents.back().set_unreadable({});
}

TEST_F(FurthestCheckpoints, AreRestoredOrTheFailedReadIsNamed) {
  FileStore& store = new_store({{1, 0}, {2, 1}});
  fail_each_call([&] { return restore({&store}); });
  fail_each_call([&] { return restore({&store}, true); });
  fail_each_call([&] { return verify(store); });
}

TEST_F(FurthestCheckpoints, OfAnotherSeatAreListedOrTheFailedReadIsNamed) {
  const std::vector<SurvivingDisk> stores{{0, nullptr, Role::vault, &new_store({{1, 0}})},
                                          {1, nullptr, Role::vault, &new_store({{1, 1}})}};
  ASSERT_EQ(salvage_from(stores, 0).value().stores_ahead.size(), 1U);
  fail_each_call([&] { return salvage_from(stores, 0); });
}

TEST_F(FurthestCheckpoints, AreNotGivenUpUnaskedWithTheNewestSegment) {
  SalvageOrders orders{.opening_keys = stage().keys.gateway_keys(), .trusted = 0, .refuse_damage = true};
  const auto with_one_more_store = [&] {
    const auto seat = static_cast<Seat>(orders.disks.size());
    orders.disks.push_back({seat, nullptr, Role::vault, &new_store({{1, 1}})});
    const SegmentNumber last = states[1].ledger().journal().sealed() - 1;
    EXPECT_TRUE(contents.back().remove(fakes::segment_file(contents.back(), last).value()));
  };
  const auto run = [&] {
    return salvage(stage().cluster(), orders, [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  };
  const auto refusal = [&] {
    const auto found = run();
    return found ? "" : found.error().message;
  };
  with_one_more_store();
  EXPECT_THAT(refusal(), HasSubstr("--accept-lost-history"));
  orders.refuse_damage = false;
  EXPECT_EQ(run().value().stores_ahead.size(), 1U);
  with_one_more_store();
  EXPECT_THAT(refusal(), HasSubstr("--accept-lost-history"));
  orders.keep_stores = orders.accept_lost_history = true;
  EXPECT_EQ(end_of(run()), position_of(1));
}

TEST_F(FurthestCheckpoints, AreNotNeededToTellAFailedReadFromDamage) {
  FileStore& store = new_store({});
  // Into the roots in its header, which are then derived from what is left.
  contents.back().flip_bit(contents.back().names().back(), 8 * 40);
  fail_each_call([&] { return restore({&store}); });
}

}  // namespace
}  // namespace keelhold::sim
