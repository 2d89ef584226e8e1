// A restore of a quiet ledger, whose last entries are in no segment and in no stored checkpoint.

#include <deque>

#include "cluster/store_check.hpp"
#include "fakes/known_bug.hpp"
#include "history/file_store.hpp"
#include "history/stored_tail.hpp"
#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

class RestoredTails : public Salvages {
 protected:
  void pay_and_wait(Duration wait) {
    pay_for(20ms);
    stage().run_for(wait);
  }

  // Each store then has three parts, and the last ends with the closing of a window.
  void lose_a_quiet_cluster() {
    begin(calm_plan({.segment_bits = 8, .checkpoint_blocks = 4096}, 16min));
    while (report(0).journal_size < stage().cluster().segment_entries()) pay_and_wait({});
    stage().run_for(25s);
    pay_and_wait(25s);
    ASSERT_EQ(settle_at_seat_0(stage().keys.clerk_request(CloseWindow{1}), TestCluster::operator_key(0)),
              "ok");
    stage().run_for(25s);
    cut_all_power();
    ASSERT_EQ(parts_of(0).size(), 3U);
  }

  std::vector<std::string> parts_of(Seat seat) {
    std::vector<std::string> names = machines(seat).store().names();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with("piece_1_"); });
    std::ranges::sort(names, {}, [](const std::string& name) { return object_in_file(name).value(); });
    return names;
  }

  std::vector<SurvivingDisk> stores(std::initializer_list<Seat> seats) {
    std::vector<SurvivingDisk> disks;
    for (const Seat seat : seats)
      disks.push_back({seat, nullptr, Role::vault, &readers.emplace_back(machines(seat).store())});
    return disks;
  }

  Expected<Salvaged> restore(SalvageOrders orders) {
    orders.opening_keys = stage().keys.gateway_keys();
    return salvage(stage().cluster(), orders, [](const SealedSegment& /*segment*/) { return Expected<>{}; });
  }

  std::string refusal_of(const Expected<Salvaged>& restored) {
    return restored ? "" : restored.error().message;
  }

  // Of the last part that ends before `end`.
  TailPart store_a_rival_below(u64 end) {
    FileStore store(machines(0).store());
    TailPart rival = last_tail_part(store, 0, end - 1, [](const TailPart&) { return true; }).value().value();
    rival.entries.back() ^= 1;
    EXPECT_TRUE(store_tail_part(rival, store, store).is_stored());
    return rival;
  }

  // Of seat 0's store alone.
  void expect_given_up_only_when_asked(u64 kept) {
    EXPECT_THAT(refusal_of(restore({.disks = stores({0}), .trusted = 0, .refuse_damage = true})),
                HasSubstr("--accept-damage"));
    EXPECT_THAT(refusal_of(verify_store(stage().cluster(), readers.back(),
                                        {.opening_keys = stage().keys.gateway_keys()})),
                HasSubstr("GAP"));
    const Salvaged rest = salvage_from(stores({0}), 0).value();
    EXPECT_LE(rest.end_of_stores->position, kept);
    ASSERT_EQ(rest.stores_ahead.size(), 1U);
    EXPECT_EQ(rest.stores_ahead[0].entries, last_header().journal_size);
  }

  std::deque<FileStore> readers;
};

TEST_F(RestoredTails, HaveEveryEntryWithOrWithoutKeepingTheStores) {
  lose_a_quiet_cluster();
  const auto whole = salvage_from(stores({0, 1, 2, 3}), 0);
  ASSERT_TRUE(keeps_everything(whole));
  EXPECT_TRUE(whole->stores_ahead.empty());
  EXPECT_EQ(restore({.disks = stores({0}), .trusted = 0, .keep_stores = true}).value().descent.journal_root,
            whole->descent.journal_root);
}

TEST_F(RestoredTails, ThatOtherSeatsHaveAreNotGivenUpUnasked) {
  lose_a_quiet_cluster();
  ASSERT_TRUE(machines(0).store().remove(parts_of(0).back()));
  EXPECT_THAT(refusal_of(salvage_from(stores({0, 1, 2}))), HasSubstr("seats {1, 2} are FURTHER AHEAD"));
  EXPECT_THAT(refusal_of(salvage_from(stores({0, 1, 2}), 0)), HasSubstr("seats {1, 2} have later"));
  EXPECT_EQ(salvage_from(stores({0, 1}), 0).value().stores_ahead.at(0).entries, last_header().journal_size);
}

TEST_F(RestoredTails, BehindADamagedPartAreNotGivenUpUnasked) {
  lose_a_quiet_cluster();
  machines(0).store().flip_bit(parts_of(0).at(1), 200);
  EXPECT_THAT(refusal_of(restore({.disks = stores({0}), .trusted = 0, .refuse_damage = true})),
              HasSubstr("some between are missing"));
  EXPECT_THAT(refusal_of(verify_store(stage().cluster(), readers.back(),
                                      {.opening_keys = stage().keys.gateway_keys()})),
              HasSubstr("GAP"));
  EXPECT_EQ(salvage_from(stores({0}), 0).value().end_of_stores->position,
            object_in_file(parts_of(0).at(0))->id.node.number);
}

TEST_F(RestoredTails, InADamagedLastPartAreNotGivenUpUnasked) {
  lose_a_quiet_cluster();
  machines(0).store().flip_bit(parts_of(0).back(), 100);
  expect_given_up_only_when_asked(object_in_file(parts_of(0).at(1))->id.node.number);
}

TEST_F(RestoredTails, BehindALostSegmentAreNotGivenUpUnasked) {
  lose_a_quiet_cluster();
  const SegmentNumber last = last_header().journal_size / stage().cluster().segment_entries() - 1;
  ASSERT_TRUE(machines(0).store().remove(fakes::segment_file(machines(0).store(), last).value()));
  expect_given_up_only_when_asked((last + 1) * stage().cluster().segment_entries() - 1);
}

TEST_F(RestoredTails, NeedNoCheckpointAndNoSegment) {
  begin(calm_plan({.segment_bits = 10, .checkpoint_blocks = 4096}, 16min));
  pay_and_wait(25s);
  cut_all_power();
  ASSERT_LT(last_header().journal_size, stage().cluster().segment_entries());
  for (const std::string& name : machines(0).store().names()) {
    if (name.starts_with("piece_0_")) machines(0).store().flip_bit(name, 100);
  }
  const auto whole = salvage_from(stores({0}), 0);
  ASSERT_TRUE(keeps_everything(whole));
  EXPECT_FALSE(whole->end_of_stores->checkpoint);
}

TEST_F(RestoredTails, ThatDifferAreNamedAndNeitherIsChosen) {
  lose_a_quiet_cluster();
  const std::vector<std::string> before = parts_of(0);
  const TailPart rival = store_a_rival_below(last_header().journal_size + 1);
  const std::string refusal = refusal_of(salvage_from(stores({0}), 0));
  for (const std::string& name : parts_of(0)) {
    const ObjectId id = object_in_file(name)->id;
    if (id.node.number == rival.end) EXPECT_THAT(refusal, HasSubstr(key_prefix(id)));
    if (std::ranges::count(before, name) == 0) ASSERT_TRUE(machines(0).store().remove(name));
  }
  EXPECT_TRUE(keeps_everything(salvage_from(stores({0}), 0)));
}

TEST_F(RestoredTails, AreRestoredBesideARivalThatNoLaterPartFollows) {
  lose_a_quiet_cluster();
  store_a_rival_below(last_header().journal_size);
  const KnownBug known("W3021", KnownBug::Saying{"differ on entry"});
  EXPECT_EQ(refusal_of(salvage_from(stores({0}), 0)), "");
}

TEST_F(RestoredTails, AreNotTakenFromAnotherClusterOrUnderAnotherRoot) {
  lose_a_quiet_cluster();
  FileStore store(machines(0).store());
  TailPart last = last_tail_part(store, 0, last_header().journal_size, [](const TailPart&) { return true; })
                      .value()
                      .value();
  ASSERT_TRUE(machines(0).store().remove(parts_of(0).back()));
  last.cluster[0] ^= 1;
  ASSERT_TRUE(store_tail_part(last, store, store).is_stored());
  EXPECT_EQ(salvage_from(stores({0}), 0).value().end_of_stores->position, last.first);
  EXPECT_EQ(refusal_of(restore({.disks = stores({0}), .trusted = 0, .refuse_damage = true})), "");
  last.cluster[0] ^= 1;
  last.journal_root[0] ^= 1;
  ASSERT_TRUE(store_tail_part(last, store, store).is_stored());
  EXPECT_THAT(refusal_of(salvage_from(stores({0}), 0)), HasSubstr("do not follow"));
}

TEST_F(RestoredTails, AreRestoredOrTheFailedReadIsNamed) {
  lose_a_quiet_cluster();
  u64 calls = 0;
  for (u64 failing = 0; failing == 0 || calls >= failing; ++failing) {
    calls = 0;
    machines(0).store().set_unreadable([&] { return calls++ == failing; });
    const auto restored = salvage_from(stores({0}), 0);
    machines(0).store().set_unreadable({});
    if (restored) EXPECT_TRUE(keeps_everything(restored)) << "call " << failing;
  }
}

TEST_F(RestoredTails, LackNoEntryForAMinuteThroughRebuilds) {
  begin(calm_plan({.segment_bits = 10, .checkpoint_blocks = 4096}, 80s));
  std::deque<u64> sizes;
  for (int step = 0; step < 24; ++step) {
    ASSERT_TRUE(settles());
    sizes.push_back(last_header().journal_size);
    stage().run_for(10s);
    if (sizes.size() < 5) continue;
    for (const SurvivingDisk& disk : stores({0, 1, 2, 3}))
      EXPECT_GE(stored_tail(stage().cluster(), std::array{disk.store}, 0).value().joined.end, sizes.front());
    sizes.pop_front();
  }
}

}  // namespace
}  // namespace keelhold::sim
