#include "replica/checkpoint_fetcher.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "fakes/memory_files.hpp"
#include "storage/numbered_files.hpp"

namespace keelhold {
namespace {

// Its pieces are many, but tiny, and make no state.
CheckpointFile write_pieces(Files& files, Height height, u64 pieces) {
  CheckpointFile::Writer writer(files, height);
  for (u64 piece = 0; piece < pieces; ++piece)
    EXPECT_TRUE(writer.append({std::make_shared<const Bytes>(encode(height.value * pieces + piece))}));
  return writer.finish().value();
}

std::string partial_name(Height height) {
  return numbered_name(checkpoint_prefix, height.value) + std::string(partial_suffix);
}

// The sources with the two oldest links never answer, and nobody sends the last piece.
struct IncomingCheckpoints : testing::Test, fakes::FakeProcess, PeerLinks {
  static constexpr u32 pieces = 1000;

  IncomingCheckpoints() {
    for (Seat seat = 2; seat < seats; ++seat) sources.add(seat, member(seat).lease);
    runtime.drive([this] { return fetcher.poll(executed, true); });
  }

  void offer(Height height) {
    offered = write_pieces(remote, height, pieces);
    for (Seat seat = 2; seat < seats; ++seat) sources.find(seat)->checkpoints = {offered->name()};
    runtime.wake();
  }

  void send(std::span<const PeerId> to, const PeerMessage& message) override {
    if (to.front() < 4) return;
    runtime.post(10ms, [this, from = to.front(), request = std::get<RecoveryMessage>(message)] {
      const auto* fetch = std::get_if<FetchPiece>(&request);
      if (fetch == nullptr) return fetcher.on_manifest(offered->manifest());
      if (fetch->checkpoint != offered->name() || fetch->index + 1 == pieces) return;
      fetcher.on_piece(from, {fetch->checkpoint, fetch->index, offered->read_piece(fetch->index).value()});
    });
  }

  bool fetches_half() {
    return scheduler.run_until([this] { return fetcher.pieces_fetched() >= pieces / 2; }, 1min);
  }

  fakes::MemoryFiles remote;
  std::optional<CheckpointFile> offered;
  fakes::MemoryFiles disk;
  std::optional<Height> executed;
  ReplicaPeers sources{cluster, *this};
  Checkpoints checkpoints{cluster, runtime, disk};
  CheckpointFetcher fetcher{process, sources, checkpoints, [](const StateMachine& /*state*/) {}};
};

TEST_F(IncomingCheckpoints, AreWrittenAsTheyComeThoughSilentSourcesWereAskedForTheFirstPieces) {
  offer(Height{8});
  ASSERT_TRUE(fetches_half());
  ASSERT_EQ(disk.names(), std::vector{partial_name(Height{8})});
  EXPECT_GE(disk.peek(partial_name(Height{8}))->size(), offered->offset_of(pieces / 4));
}

TEST_F(IncomingCheckpoints, StartAgainInANewFileWhenTheSourcesHaveMovedOn) {
  offer(Height{8});
  ASSERT_TRUE(fetches_half());
  offer(Height{16});
  settle(20s);
  ASSERT_EQ(disk.names(), std::vector{partial_name(Height{16})});
  const ByteView whole = *remote.peek(numbered_name(checkpoint_prefix, 16));
  EXPECT_TRUE(
      std::ranges::equal(*disk.peek(partial_name(Height{16})), whole.first(offered->offset_of(pieces - 1))));
}

TEST_F(IncomingCheckpoints, TurnAtOnceToANewerOneThatTheLastPeersToBeMetOffer) {
  offer(Height{8});
  settle(100ms);
  offer(Height{16});
  settle(700ms);
  EXPECT_EQ(disk.names(), std::vector{partial_name(Height{16})});
}

TEST_F(IncomingCheckpoints, AreWrittenManyPiecesAtATimeWhenEachJobWaitsForACpu) {
  runtime.options().shortest_job = runtime.options().longest_job = 20ms;
  offer(Height{8});
  ASSERT_TRUE(fetches_half());
  EXPECT_GE(disk.peek(partial_name(Height{8}))->size(), offered->offset_of(pieces / 10));
}

TEST_F(IncomingCheckpoints, LeaveNoFileWhenTheBlocksComeAfterAll) {
  executed = Height{1};
  offer(Height{8});
  ASSERT_TRUE(fetches_half());
  executed = Height{8};
  settle(1s);
  EXPECT_FALSE(fetcher.is_busy());
  EXPECT_TRUE(disk.names().empty());
}

struct OwnCheckpoints : testing::Test, fakes::FakeProcess {
  // Of 64 pieces, which are due 20 ms apart.
  Duration time_to_write(Duration job) {
    runtime.options().shortest_job = runtime.options().longest_job = job;
    runtime.drive([&] { return checkpoints.poll(0); });
    const Snapshot pages(64 * piece_bytes / limits::page_bytes,
                         std::make_shared<const Bytes>(limits::page_bytes, u8{0}));
    const Time began = scheduler.now();
    checkpoints.save(Height{8}, pages, 0);
    EXPECT_TRUE(scheduler.run_until([&] { return !checkpoints.names().empty(); }, 1min));
    return scheduler.now() - began;
  }

  fakes::MemoryFiles disk;
  Checkpoints checkpoints{cluster, runtime, disk};
};

TEST_F(OwnCheckpoints, AreSpreadOverTime) {
  EXPECT_GT(time_to_write(1ms), 1200ms);
}

TEST_F(OwnCheckpoints, AreNotMuchLaterWhenEachJobWaitsForACpu) {
  EXPECT_LT(time_to_write(100ms), 2s);
}

struct OldCheckpoints : testing::Test, fakes::FakeProcess {
  std::size_t left_of_twenty(u64 pieces, std::optional<Height> in_use) {
    fakes::MemoryFiles disk;
    for (u64 height = 1; height <= 20; ++height) write_pieces(disk, Height{height}, pieces);
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    const Roster roster(seats, first_incarnation);
    EXPECT_TRUE(CheckpointFile::write(disk, Height{20},
                                      StateMachine::snapshot_after({.height = Height{19}}, roster, ledger)));
    Checkpoints checkpoints(cluster, runtime, disk);
    EXPECT_TRUE(checkpoints.read());
    checkpoints.prune(in_use);
    settle(1s);
    return disk.names().size();
  }
};

TEST_F(OldCheckpoints, AreFewerForALargeStateEvenIfAPeerHoldsThemBack) {
  EXPECT_EQ(left_of_twenty(150, std::nullopt), 3U);
  EXPECT_EQ(left_of_twenty(150, Height{1}), 12U);
  EXPECT_EQ(left_of_twenty(1500, std::nullopt), 2U);
  EXPECT_EQ(left_of_twenty(1500, Height{1}), 4U);
}

}  // namespace
}  // namespace keelhold
