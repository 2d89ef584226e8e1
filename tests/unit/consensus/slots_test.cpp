// How many blocks a load makes: fewer as it grows, and no wait for a caller that is alone.

#include <gtest/gtest.h>

#include <set>

#include "consensus/lane_writer.hpp"
#include "unit/consensus/voter.hpp"

namespace keelhold {
namespace {

struct Slots : testing::Test, Voter {
  void grow_journal(u32 per_second, Duration length, u32 entries_each = 1) {
    for (; length > 0s; length -= beat) {
      settle(beat);
      for (int block = 0; block < 5; ++block) {
        ++header.height;
        header.result_count = per_second / 100;
        header.journal_size += u64{header.result_count} * entries_each;
        ordering->lanes().on_header(header);
      }
      writer.on_header(header);
    }
  }

  void set_delay(Duration delay) {
    for (Seat seat = 0; seat < seats; ++seat) {
      if (seat != own_seat) gauge.on_sample(seat, delay);
    }
    writer.set_quorum_delay(delay);
  }

  // Between a door's batches, once it has enough under way to keep to the slots.
  Duration batch_gap() {
    Duration gap{};
    for (int batch = 0; batch < 6; ++batch) {
      writer.add({keys.read_request(0, {ReadMember{}})});
      gap = writer.next_batch_at() - runtime.now();
      settle(gap);
    }
    writer.begin_epoch(writer.epoch() + 1);
    return gap;
  }

  void settle_into_next_slot(Duration offset) {
    settle(ordering->lanes().slots().next_after(runtime.now()) + offset - runtime.now());
  }

  // With enough requests to count towards a steady lane.
  Tip send_batch(Seat seat) {
    Tip& end = ends.try_emplace(seat, opening(seat)).first->second;
    const std::vector<Request> requests(8, keys.read_request(0, {ReadMember{}}));
    const SharedBatch batch = make_batch(header_after(epoch, end), requests);
    ordering->on_message(member(seat).lease, batch);
    return end = batch->tip();
  }

  Duration logged_into_slot(const Tip& tip) {
    const Time logged = ordering->lanes().last_logged_among({tip});
    return logged - ordering->lanes().slots().start_of(logged);
  }

  // The seats send lone batches in turn. Returns how many were not logged as they came.
  int held_back(int batches, Duration gap) {
    int held = 0;
    for (int batch = 0; batch < batches; ++batch) {
      const auto seat = static_cast<Seat>(batch % seats);
      const SharedBatch next = batch_after(epoch, ends.try_emplace(seat, opening(seat)).first->second);
      ends[seat] = next->tip();
      ordering->on_message(member(seat).lease, next);
      settle(100us);
      held += ordering->lanes().last_logged_among({next->tip()}) == Time{} ? 1 : 0;
      settle(gap - 100us);
      tips.push_back(next->tip());
    }
    return held;
  }

  LaneWriter writer{cluster, identity.lease, runtime};
  BlockHeader header;
  std::map<Seat, Tip> ends;
  std::vector<Tip> tips;
};

TEST_F(Slots, DoubleAtDoorsAndReplicasWhileTheJournalGrowsFastButGiveTheLeaderNoMoreTime) {
  set_delay(5ms);
  grow_journal(30'000, 3s);
  const Duration slot = ordering->lanes().slots().length();
  const Duration gap = batch_gap();
  const Duration bound = ordering->leader_bound();
  EXPECT_EQ(slot, ClockSlots(cluster, gauge.delay()).length());
  grow_journal(40'000, 2s);
  EXPECT_EQ(ordering->lanes().slots().length(), 2 * slot);
  EXPECT_EQ(batch_gap(), 2 * gap);
  EXPECT_EQ(ordering->leader_bound(), bound);
  grow_journal(30'000, 5s);
  EXPECT_EQ(ordering->lanes().slots().length(), slot);
  EXPECT_EQ(batch_gap(), gap);
}

TEST_F(Slots, AllowNapsOnlyWhileTheyAreLongAndNoSignatureIsBeingChecked) {
  const Lanes& lanes = ordering->lanes();
  set_delay(5ms);
  grow_journal(30'000, 3s);
  EXPECT_EQ(lanes.longest_nap(), 0ms);
  set_delay(20ms);
  grow_journal(120'000, 3s);
  EXPECT_EQ(lanes.longest_nap(), 2ms);
  ordering->lanes().on_proposed({send_batch(own_seat)}, {}, 0);
  EXPECT_EQ(lanes.longest_nap(), 0ms);
  settle();
  EXPECT_EQ(lanes.longest_nap(), 2ms);
}

TEST_F(Slots, DoubleForCoalescedPaymentsButNoPayrollAndNoReads) {
  set_delay(5ms);
  const Duration slot = ordering->lanes().slots().length();
  grow_journal(500, 2s, 1000);
  grow_journal(100'000, 2s, 0);
  EXPECT_EQ(ordering->lanes().slots().length(), slot);
  grow_journal(10'000, 2s, 4);
  EXPECT_EQ(ordering->lanes().slots().length(), 2 * slot);
}

TEST_F(Slots, DoubleForCoalescedPaymentsButNoPayrollAndNoReadsBetweenSites) {
  set_delay(50ms);
  const Duration slot = ordering->lanes().slots().length();
  grow_journal(500, 2s, 1000);
  grow_journal(100'000, 2s, 0);
  EXPECT_EQ(ordering->lanes().slots().length(), slot);
  grow_journal(10'000, 2s, 4);
  EXPECT_EQ(ordering->lanes().slots().length(), 4 * slot);
}

TEST_F(Slots, DoubleSoonerAndTwiceBetweenSitesButGiveTheLeaderNoMoreTime) {
  set_delay(20ms);
  const Duration bound = ordering->leader_bound();
  for (const auto& [rate, slot] : {std::pair(8'000U, 6ms), {12'000U, 12ms}, {40'000U, 24ms}, {8'000U, 6ms}}) {
    grow_journal(rate, 5s);
    EXPECT_EQ(ordering->lanes().slots().length(), slot) << rate;
    EXPECT_EQ(batch_gap(), slot) << rate;
    EXPECT_EQ(ordering->leader_bound(), bound) << rate;
  }
}

TEST_F(Slots, BetweenSitesAReplicaTakesUpNearAndFarBatchesTogetherAndWaitsNoLongerForALateOne) {
  set_delay(20ms);
  grow_journal(40'000, 2s);
  const auto play_slot = [&](Duration far_door) {
    settle_into_next_slot(1ms);
    const Tip first_sent = send_batch(0);
    settle(far_door - 1ms);
    const Tip last_sent = send_batch(2);
    settle(23ms - far_door);
    return std::pair(logged_into_slot(first_sent), logged_into_slot(last_sent));
  };
  // No lane is steady yet, as when they skip slots in an overload.
  EXPECT_EQ(play_slot(15ms), std::pair(Duration(18ms), Duration(18ms)));
  for (int slot = 0; slot < 16; ++slot) play_slot(15ms);
  const auto [near, far] = play_slot(15ms);
  EXPECT_EQ(near, far);
  EXPECT_LT(far, 16ms);
  EXPECT_EQ(play_slot(20ms).first, 18ms);
}

TEST_F(Slots, BetweenSitesOnlyAFullBatchIsFollowedAtOnceAndABacklogMakesFewerBatches) {
  set_delay(50ms);
  grow_journal(40'000, 2s);
  const auto gap_after = [&](std::size_t payrolls) {
    settle_into_next_slot(0ms);
    std::vector<Request> requests(8, fakes::unsigned_request(1));
    requests.insert(requests.end(), payrolls, fakes::unsigned_request(0, 1000));
    writer.add(requests);
    return writer.next_batch_at() - runtime.now();
  };
  for (int batch = 0; batch < 4; ++batch) gap_after(0);
  EXPECT_EQ(gap_after(1), 24ms);
  EXPECT_LT(gap_after(4), 1ms);
  EXPECT_EQ(gap_after(0), 24ms);
  EXPECT_EQ(gap_after(0), 48ms);
  EXPECT_LT(gap_after(4), 1ms);
}

TEST_F(Slots, LoneBatchesThatKeepComingShareThem) {
  settle(1s);
  EXPECT_EQ(held_back(35, 3100us), 0);
  held_back(70, 1600us);
  tips.clear();
  held_back(70, 1600us);
  settle();
  std::set<Time> take_ups;
  for (const Tip& tip : tips) take_ups.insert(ordering->lanes().last_logged_among({tip}));
  EXPECT_LE(take_ups.size(), 70 * 1600us / 4ms + 2);
  settle(1s);
  EXPECT_EQ(held_back(7, 3100us), 0);
}

}  // namespace
}  // namespace keelhold
