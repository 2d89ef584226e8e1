// `recover` from logs that are damaged, unreadable or incomplete.

#include "scenario/salvages.hpp"

namespace keelhold::sim {
namespace {

// Seat 3 lags while seats 0 to 2 save a transfer. Then seats 0 and 1 are lost.
class DamagedSalvages : public Salvages {
 protected:
  void SetUp() override {
    begin();
    ASSERT_EQ(settle_at_seat_0(order(1, 1)), "ok");
    stage().run_for(100ms);
    log = numbered_name(log_prefix, list_numbered(disk(), log_prefix).value().back());
    const Bytes& bytes = *disk().peek(log);
    end_before = bytes.rend() - std::find_if(bytes.rbegin(), bytes.rend(), [](u8 byte) { return byte != 0; });
    drop([](Seat, Seat to, const PeerMessage&) { return to == 3; });
    ASSERT_EQ(settle_at_seat_0(saved.emplace(order(2, 900))), "ok");
    stage().run_for(100ms);
    cut_all_power();
  }

  fakes::MemoryFiles& disk() { return machines(2).incumbent()->disk().files; }

  void expect_reported_and_kept(LogFlaw::Kind kind) {
    auto salvaged = salvage_from(disks_of({2, 3}), 2);
    ASSERT_TRUE(salvaged) << salvaged.error().message;
    EXPECT_THAT(salvaged->descent.flaws, testing::Contains(LogFlaw{2, kind}));
    expect_paid_once(*salvaged, *saved, 1901);
  }

  std::string log;
  u64 end_before = 0;  // of the log, before the transfer
  std::optional<GatewayRequest> saved;
};

TEST_F(DamagedSalvages, IntactLogsHaveNoFlaw) {
  EXPECT_THAT(salvage_from(disks_of({2, 3})).value().descent.flaws, testing::IsEmpty());
}

TEST_F(DamagedSalvages, AFlippedBitIsReportedAndHidesNothingAfterIt) {
  for (u64 byte = 0; byte < end_before && !HasFailure(); byte += 7) {
    SCOPED_TRACE(byte);
    disk().flip_bit(log, 8 * byte);
    expect_reported_and_kept(LogFlaw::Kind::damaged);
    disk().flip_bit(log, 8 * byte);
  }
}

TEST_F(DamagedSalvages, ABadFirstSectorIsReportedAndHidesNoLaterLock) {
  Bytes bytes = *disk().peek(log);
  std::fill_n(bytes.begin(), 512, 0);
  disk().put(log, bytes);
  expect_reported_and_kept(LogFlaw::Kind::damaged);
}

TEST_F(DamagedSalvages, AFailedReadIsReported) {
  const Bytes amount = encode(saved->command);
  disk().fail_reads([&](ByteView bytes) { return !std::ranges::search(bytes, amount).empty(); });
  EXPECT_THAT(salvage_from(disks_of({2, 3}), 3).value().descent.flaws,
              testing::Contains(LogFlaw{2, LogFlaw::Kind::unreadable}));
}

TEST_F(DamagedSalvages, TheOperatorsMustAcceptDamageThatMayHideATransfer) {
  disk().flip_bit(log, 8 * (end_before - 40));
  const auto recover_from = [&](std::initializer_list<Seat> seats) {
    return salvage(stage().cluster(), {disks_of(seats), stage().keys.gateway_keys(), {}, true},
                   [](const SealedSegment&) { return Expected<>{}; });
  };
  const auto refused = recover_from({2, 3});
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-damage"));
  EXPECT_TRUE(recover_from({0, 1, 2, 3}));
}

TEST_F(DamagedSalvages, OnlyTheSeatedReplicasOwnLogWithAllItsVotesIsIntact) {
  const auto flaws_with = [&](const LogStart& start) {
    for (const u64 number : list_numbered(disk(), log_prefix).value_or(std::vector<u64>{}))
      EXPECT_TRUE(disk().remove(numbered_name(log_prefix, number)));
    FrameBuilder frame(1, 0);
    frame.add(start);
    EXPECT_TRUE(write_atomically(disk(), log, frame.finish()));
    return salvage_from(disks_of({2, 3}), 3).value().descent.flaws;
  };
  const Digest id = stage().cluster().id();
  using enum LogFlaw::Kind;
  EXPECT_THAT(flaws_with({id, 2, Incarnation{2}}), testing::Contains(LogFlaw{2, unseated}));
  EXPECT_THAT(flaws_with({id, 2, Incarnation{1}, Height{}, true}), testing::Contains(LogFlaw{2, forgetful}));
  EXPECT_THAT(flaws_with({id, 2, Incarnation{1}, Height{99}}), testing::Contains(LogFlaw{2, unfollowed}));
  EXPECT_THAT(flaws_with({id, 1, Incarnation{1}}), testing::Contains(LogFlaw{2, foreign}));
}

}  // namespace
}  // namespace keelhold::sim
