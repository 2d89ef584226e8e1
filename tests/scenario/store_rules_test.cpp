// A store is written once. No rebuild, no warden and no vault changes what is in it, and whatever else harms
// it is reported and repaired.

#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

using Snapshot = std::map<std::string, Bytes>;

Snapshot snapshot_of(const MemoryFiles& files) {
  Snapshot all;
  for (const std::string& name : files.names()) all[name] = *files.peek(name);
  return all;
}

class Stores : public StoreScenario {
 protected:
  std::vector<Snapshot> snapshots() {
    std::vector<Snapshot> all;
    for (const auto& seat : world().seats) all.push_back(snapshot_of(seat->store()));
    return all;
  }

  bool still_has(Seat seat, const Snapshot& earlier) {
    return std::ranges::includes(snapshot_of(store(seat)), earlier);
  }

  void damage(Seat seat, SegmentNumber segment, u64 chunk) {
    const std::string file = segment_file(store(seat), segment).value();
    const auto extent = chunk_extent(TreeShape(stage().cluster()), store(seat), file, chunk).value();
    store(seat).flip_bit(file, 8 * (extent.offset + extent.size / 2));
  }

  // Four times a second.
  bool holds_throughout(Duration duration, const std::function<bool()>& holds) {
    for (Duration passed{}; passed < duration; passed += 250ms) {
      if (!holds()) return false;
      stage().run_for(250ms);
    }
    return true;
  }

  bool has_no_alarm(Seat seat) { return status(seat).alarms.empty() && status(seat).history_complete; }
};

TEST_F(Stores, RebuildsCopyNothingAndChangeNothing) {
  begin_with_segments(40);
  const std::vector<Snapshot> before = snapshots();
  u64 fetches = 0;
  stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
    fetches += is<FetchChunks>(message) && from.lease().terms.role == Role::vault ? 1 : 0;
  };
  stage().run_for(4 * period);
  stage().on_send = nullptr;
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_GE(status(seat).vault_rebuilds, 3U);
  EXPECT_EQ(fetches, 0U);
  EXPECT_TRUE(snapshots() == before);
  EXPECT_TRUE(settles());
}

TEST_F(Stores, AVaultServesAtEveryMomentOfItsRebuild) {
  begin_with_segments(40);
  const u64 before = status(0).vault_rebuilds;
  const auto serves = [](const SeatMachines::Room& room) {
    return room.process()->vault()->report().serving;
  };
  EXPECT_FALSE(eventually([&] { return std::ranges::none_of(vaults(0), serves); }, 2 * period));
  EXPECT_GT(status(0).vault_rebuilds, before);
}

TEST_F(Stores, TwentyTimesTheHistoryTakesNoMoreProcessesLinksOrState) {
  const auto footprint = [&](u64 segments) {
    begin_with_segments(segments);
    stage().run_for(start_of_time + 3 * period + period / 3 - stage().now());
    return std::tuple(machines(0).rooms().size(), vault(0).process()->node().peers().size(),
                      replica(0).node().peers().size(), machines(0).warden_disk().peek("state")->size());
  };
  const auto small = footprint(10);
  EXPECT_EQ(stage().failure(), std::nullopt);
  EXPECT_EQ(footprint(200), small);
}

TEST_F(Stores, AnAttackerThatTakesEveryVaultInTurnAddsAndChangesNothing) {
  begin_with_segments(10);
  const std::vector<Snapshot> before = snapshots();
  for (Seat seat = 0; seat < 4; ++seat) {
    ASSERT_TRUE(eventually([&] { return vaults(seat).size() == 1; }));
    Process& hostile = *vault(seat).process();
    const auto offers = std::make_shared<u64>(0);
    hostile.store()->tamper = [offers](Offer& offer) {
      ++*offers;
      (offer.entries.empty() ? offer.children.back()[0] : offer.entries.back()) ^= 1;
    };
    const Snapshot taken = snapshot_of(store(seat));
    const Incarnation incarnation = hostile.lease().terms.incarnation;
    seal(4);
    stage().run_for(2s);
    ASSERT_EQ(status(seat).vaults.back().incarnation, incarnation) << "its turn came too soon";
    EXPECT_GT(*offers, 0U);
    EXPECT_TRUE(snapshot_of(store(seat)) == taken);
    ASSERT_TRUE(becomes_whole(seat, lease()));
    stage().run_for(1s);
  }
  const std::vector<Entry> journal = read_journal(stage(), 60s).value();
  for (Seat seat = 0; seat < 4; ++seat) {
    EXPECT_TRUE(still_has(seat, before[seat]));
    EXPECT_TRUE(holds_history(stage().cluster(), store(seat), journal));
  }
}

// Each successor is taken too, and says that it does not serve.
TEST_F(Stores, NoVaultOutlivesItsLeaseByHoldingUpItsSuccessors) {
  begin_with_segments(10);
  const Lease first = vault(0).process()->lease();
  const auto hold_up_successors = [&] {
    bool first_runs = false;
    for (const SeatMachines::Room& room : vaults(0)) {
      Process* process = room.process();
      if (process->lease().terms.incarnation == first.terms.incarnation) {
        first_runs = true;
      } else if (!process->hooks.report) {
        process->hooks.report = [process](const FromProcess& /*report*/) { process->report(VaultReport{}); };
      }
    }
    return first_runs;
  };
  ASSERT_TRUE(
      eventually([&] { return hold_up_successors() && has_alarm(0, "vault_rebuild_late"); }, lease()));
  ASSERT_TRUE(eventually([&] { return !hold_up_successors(); }, lease()));
  EXPECT_LE(stage().now(), first.terms.expires + limits::clock_skew);
  EXPECT_TRUE(eventually([&] { return !hold_up_successors() && has_alarm(0, "vault_down"); }));
  EXPECT_TRUE(eventually([&] { return has_no_alarm(0); }, 2 * period));
}

TEST_F(Stores, AFullOneIsReportedHoldsUpNothingAndCatchesUp) {
  begin_with_segments(10);
  const Snapshot before = snapshot_of(store(2));
  set_full(2, true);
  seal(10);
  EXPECT_TRUE(
      eventually([&] { return has_alarm(2, "store_full") && has_alarm(2, "store_incomplete"); }, 10s));
  EXPECT_EQ(report(0).archive.safe_below, world().sealed());
  const u64 rebuilds = status(2).vault_rebuilds;
  EXPECT_TRUE(holds_throughout(2 * period,
                               [&] { return has_alarm(2, "store_full") && !status(2).history_complete; }));
  EXPECT_GT(status(2).vault_rebuilds, rebuilds);
  EXPECT_TRUE(snapshot_of(store(2)) == before);
  set_full(2, false);
  EXPECT_TRUE(becomes_whole(2, 10s));
  EXPECT_TRUE(eventually([&] { return has_no_alarm(2); }, 10s));
}

TEST_F(Stores, WhileTwoAreFullReplicasPassTheirSegmentsOnThroughRebuilds) {
  begin_with_segments(4);
  for (Seat seat = 0; seat < 4; ++seat) set_full(seat, seat >= 2);
  seal(12);
  order_blocks_through(report(1).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
  const Incarnation before = seated(3);
  stage().run_for(3 * period);
  EXPECT_GE(seated(3), before + 2);
  ASSERT_TRUE(eventually([&] { return machines(3).is_voting(); }));
  EXPECT_EQ(report(3).archive.safe_below, 4U);
  // Nothing but replicas has the new segments now.
  for (const Seat seat : {0, 1}) {
    set_full(seat, true);
    store(seat).wipe();
  }
  stage().run_for(period);
  for (Seat seat = 0; seat < 4; ++seat) set_full(seat, false);
  for (Seat seat = 0; seat < 4; ++seat) EXPECT_TRUE(becomes_whole(seat));
  EXPECT_TRUE(settles());
}

TEST_F(Stores, OneThatCannotBeReadIsReportedAndNotWrittenAgain) {
  begin_with_segments(20);
  const Snapshot before = snapshot_of(store(1));
  store(1).set_unreadable([] { return true; });
  EXPECT_TRUE(eventually([&] { return has_alarm(1, "store_failing"); }, 15s));
  const u64 rebuilds = status(1).vault_rebuilds;
  EXPECT_TRUE(holds_throughout(
      2 * period, [&] { return !has_alarm(1, "segment_damaged") && !has_alarm(1, "history_lost"); }));
  EXPECT_GT(status(1).vault_rebuilds, rebuilds);
  store(1).set_unreadable({});
  EXPECT_TRUE(eventually([&] { return has_no_alarm(1); }, 15s));
  EXPECT_TRUE(snapshot_of(store(1)) == before);
}

TEST_F(Stores, AnEmptiedOneIsReportedAndRefillsWhileItsSeatVotes) {
  begin_with_segments(40);
  drop([](Seat, Seat to, const PeerMessage& message) { return to == 1 && is<Chunks>(message); });
  store(1).wipe();
  EXPECT_TRUE(eventually([&] { return has_alarm(1, "store_incomplete"); }, 15s));
  EXPECT_FALSE(status(1).history_complete);
  silence(3);
  pay();
  EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 5s));
  heal();
  EXPECT_TRUE(becomes_whole(1));
  EXPECT_FALSE(has_alarm(1, "history_lost"));
}

TEST_F(Stores, AVaultThatStartsAfterAFileVanishedNeverCallsHistoryCompleteWithoutIt) {
  begin_with_segments(70);
  const std::vector<std::pair<ObjectKind, NodeId>> objects{{ObjectKind::segment, {0, 21}},
                                                           {ObjectKind::page, {1, 9}},
                                                           {ObjectKind::index, {2, 1}},
                                                           {ObjectKind::segment, {0, world().sealed() - 1}}};
  for (const auto& [kind, node] : objects) {
    const std::string file = newest_file(store(1), kind, node).value();
    const Incarnation last = status(1).vaults.back().incarnation;
    for (const auto& room : vaults(1)) room.host->crash(room.bay, "it crashed");
    ASSERT_TRUE(store(1).remove(file));
    set_full(1, true);
    ASSERT_TRUE(
        eventually([&] { return !status(1).vaults.empty() && status(1).vaults[0].incarnation > last; }));
    EXPECT_TRUE(holds_throughout(10s, [&] { return !status(1).history_complete; })) << file;
    set_full(1, false);
    ASSERT_TRUE(
        eventually([&] { return status(1).history_complete && store(1).peek(file) != nullptr; }, 2 * period));
  }
}

TEST_F(Stores, TheScrubRepairsASegmentThatIsDamagedInEverySeatAndKeepsTheDamagedFiles) {
  begin_with_segments(40);
  for (Seat seat = 0; seat < 4; ++seat) damage(seat, 7, seat);
  const std::vector<Snapshot> damaged = snapshots();
  const auto is_repaired = [&](Seat seat) { return store(seat).names().size() > damaged[seat].size(); };
  stage().run_for(period + 5s);
  for (Seat seat = 0; seat < 4; ++seat) {
    EXPECT_TRUE(is_repaired(seat) && is_whole(stage().cluster(), store(seat), world().sealed())) << seat;
    EXPECT_TRUE(still_has(seat, damaged[seat]));
  }
  stage().run_for(2 * period);
  for (Seat seat = 0; seat < 4; ++seat) {
    EXPECT_EQ(store(seat).names().size(), damaged[seat].size() + 1);
    EXPECT_TRUE(eventually([&] { return has_no_alarm(seat); }, 5s));
  }
  EXPECT_TRUE(settles());
}

TEST_F(Stores, AChunkThatIsLostEverywhereStaysReportedThroughRebuildsUntilACopyTurnsUp) {
  begin_with_segments(40);
  const std::string file = segment_file(store(3), 7).value();
  const Bytes intact = *store(3).peek(file);
  for (Seat seat = 0; seat < 4; ++seat) damage(seat, 7, 1);
  const auto all_report_it = [&] {
    return std::ranges::all_of(std::array<Seat, 4>{0, 1, 2, 3}, [&](Seat seat) {
      return has_alarm(seat, "history_lost") && !status(seat).history_complete;
    });
  };
  ASSERT_TRUE(eventually(all_report_it, period + 10s));
  const Incarnation before = seated(0);
  seal(8);
  EXPECT_TRUE(holds_throughout(3 * period, all_report_it));
  EXPECT_GE(seated(0), before + 2);
  ASSERT_TRUE(eventually([&] { return machines(0).is_voting(); }));
  EXPECT_EQ(report(0).archive.safe_below, world().sealed());

  store(3).put(file, intact);
  for (Seat seat = 0; seat < 4; ++seat) {
    EXPECT_TRUE(becomes_whole(seat, 10s));
    EXPECT_TRUE(eventually([&] { return has_no_alarm(seat); }, 10s));
  }
  EXPECT_TRUE(settles());
}

}  // namespace
}  // namespace keelhold::sim
