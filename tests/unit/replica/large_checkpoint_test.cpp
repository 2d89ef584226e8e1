// Checkpoints whose pieces are packed by several jobs at once, which end in any order.

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "fakes/memory_files.hpp"
#include "replica/checkpoint_fetcher.hpp"
#include "storage/numbered_files.hpp"
#include "sync/supplier.hpp"
#include "sync/thinning.hpp"

namespace keelhold {
namespace {

constexpr Height height{16};

struct LargeCheckpoints : testing::Test, fakes::FakeProcess {
  LargeCheckpoints() { runtime.options().longest_job = 30ms; }

  Snapshot state_at(Height at) {
    Ledger ledger = Ledger::open(cluster, keys.gateway_keys());
    return StateMachine::snapshot_after({.height = at - 1}, Roster(seats, first_incarnation), ledger);
  }

  // It has as many pieces as a large state: all but one are empty.
  CheckpointFile write_large(Files& files, Height at, std::size_t pieces = 1100) {
    CheckpointFile::Writer writer(files, at);
    for (std::size_t piece = 0; piece < pieces; ++piece)
      EXPECT_TRUE(writer.append(piece == pieces / 2 ? state_at(at) : Snapshot{}));
    return writer.finish().value();
  }

  // Each differs from the others, and makes one piece.
  static Snapshot numbered_pages(u8 count) {
    Snapshot pages;
    for (u8 number = 0; number < count; ++number)
      pages.push_back(std::make_shared<const Bytes>(piece_bytes, number));
    return pages;
  }

  void begin_writing(const Snapshot& pages) {
    write_large(disk, Height{8});
    ASSERT_TRUE(checkpoints.read());
    runtime.drive([this] { return checkpoints.poll(0); });
    checkpoints.save(height, pages, 0);
  }

  bool has_name() const { return disk.peek(numbered_name(checkpoint_prefix, height.value)) != nullptr; }

  fakes::MemoryFiles disk;
  Checkpoints checkpoints{cluster, runtime, disk};
};

TEST_F(LargeCheckpoints, HaveTheirPiecesInOrderAndAreWholeOnceTheyHaveAName) {
  const Snapshot pages = numbered_pages(42);
  begin_writing(pages);
  ASSERT_TRUE(scheduler.run_until([&] { return has_name(); }, 1min));
  disk.cut_power();
  const CheckpointFile file = CheckpointFile::open(disk, height).value();
  EXPECT_EQ(file.manifest().pieces, manifest_of(height, pages).pieces);
  EXPECT_EQ(encode(file.read_pages().value()), encode(pages));
}

TEST_F(LargeCheckpoints, WaitForTheirLastPiecesWhicheverJobEndsFirst) {
  const Snapshot pages = numbered_pages(2);
  for (const std::size_t slow : {0, 1}) {
    const Checkpoints::Incoming file = checkpoints.expect(height, 1100);
    for (std::size_t piece = 0; piece < pages.size(); ++piece) {
      runtime.options().shortest_job = runtime.options().longest_job = piece == slow ? 100ms : 1ms;
      file->add({{{pages[piece]}}});
    }
    std::vector<Digest> written;
    file->finish([&](const CheckpointFile& finished) { written = finished.manifest().pieces; });
    settle(1s);
    EXPECT_EQ(written, manifest_of(height, pages).pieces) << slow;
  }
}

TEST_F(LargeCheckpoints, GetTheirNameOnlyAfterWhatWasQueuedForTheDiskBeforeThem) {
  bool has_segment = false;
  runtime.options().shortest_job = runtime.options().longest_job = 10s;
  runtime.submit(Queue::bulk_write, [&] { has_segment = true; }, [] {});
  runtime.options().shortest_job = runtime.options().longest_job = 1ms;
  begin_writing(numbered_pages(6));
  ASSERT_TRUE(scheduler.run_until([&] { return has_name(); }, 1min));
  EXPECT_TRUE(has_segment);
}

TEST_F(LargeCheckpoints, LeaveTheUrgentThreadsToVotesWhileTheyKeepTheirPace) {
  runtime.stall_compute(1h);
  begin_writing(numbered_pages(42));
  EXPECT_TRUE(scheduler.run_until([&] { return has_name(); }, 1min));
}

TEST_F(LargeCheckpoints, LeaveTheBackgroundOnceTheyLag) {
  runtime.stall_bulk_read(10s);
  begin_writing(numbered_pages(42));
  settle(5s);
  runtime.stall_bulk_read(1h);
  EXPECT_TRUE(scheduler.run_until([&] { return has_name(); }, 1min));
}

TEST_F(LargeCheckpoints, HaltAndGetNoNameIfAWriteFailsOnce) {
  begin_writing(numbered_pages(20));
  disk.fail_after(7, [&] { scheduler.after(0us, [&] { disk.repair(); }); });
  settle(1min);
  EXPECT_TRUE(runtime.halted());
  EXPECT_FALSE(has_name());
}

TEST_F(LargeCheckpoints, LeaveNoFileIfAbandonedWhilePiecesAreBeingPacked) {
  const Checkpoints::Incoming file = checkpoints.expect(height, 1100);
  for (int run = 0; run < 20; ++run) file->add({std::vector<Snapshot>(16)});
  ASSERT_TRUE(scheduler.run_until([&] { return !disk.names().empty(); }, 1min));
  file->abandon();
  settle(1min);
  EXPECT_TRUE(disk.names().empty());
}

// Execution has reached the block of the checkpoint that is being installed.
TEST_F(LargeCheckpoints, AreNotSpoiltByAnOwnOneOfTheSameBlock) {
  runtime.drive([this] { return checkpoints.poll(0); });
  const Checkpoints::Incoming file = checkpoints.expect(height, 1100);
  file->add({{state_at(height)}});
  for (int run = 0; run < 60; ++run) file->add({std::vector<Snapshot>(16)});
  bool is_installed = false;
  checkpoints.install(file, state_at(height), std::nullopt, [&](const StateMachine& /*state*/) {
    is_installed = CheckpointFile::open(disk, height).and_then(&CheckpointFile::read_pages).has_value();
  });
  checkpoints.save(height, state_at(height), 0);
  settle(1min);
  EXPECT_TRUE(is_installed);
  EXPECT_FALSE(runtime.halted());
  EXPECT_EQ(checkpoints.newest().manifest, digest_of(manifest_of(height, state_at(height))));
}

// Three seats offer it. One, 30 ms away, has a real Supplier, and the others are silent.
struct SuppliedCheckpoints : LargeCheckpoints, PeerLinks {
  static constexpr PeerId successor_link = 100;

  SuppliedCheckpoints() { runtime.options().longest_job = 500us; }

  void offer(std::size_t pieces) {
    offered = write_large(remote, height, pieces).name();
    ASSERT_TRUE(remote_checkpoints.read());
    for (const Seat seat : {2, 3, 4}) {
      peers.add(seat, member(seat).lease);
      peers.find(seat)->checkpoints = {offered};
      gauge.on_sample(seat, 30ms);
    }
    customers.add(successor_link, successor(own_seat).lease);
    runtime.drive(
        [this] { return std::min(supplier.poll(), state ? never : fetcher.poll(std::nullopt, true)); });
  }

  void send(std::span<const PeerId> to, const PeerMessage& sent) override {
    if (to.front() != 2 && to.front() != successor_link) return;
    const auto message = decode_for<PeerMessage>(encode_for(sent, version), version).value();
    runtime.post(15ms, [this, message = std::get<RecoveryMessage>(message)] {
      const Lease& lease = customers.find(successor_link)->lease;
      if (const auto* fetch = std::get_if<FetchManifest>(&message))
        supplier.on_fetch(successor_link, lease, *fetch);
      if (const auto* fetch = std::get_if<FetchPiece>(&message))
        supplier.on_fetch(successor_link, lease, *fetch);
      if (const auto* manifest = std::get_if<Manifest>(&message)) fetcher.on_manifest(*manifest);
      if (const auto* piece = std::get_if<Piece>(&message)) {
        thinned += piece->is_thinned.value ? 1 : 0;
        const std::optional<Bytes> told = std::exchange(lie, std::nullopt);
        fetcher.on_piece(2, told ? Piece{piece->checkpoint, piece->index, *told, {true}} : *piece);
      }
    });
  }

  Duration time_until_fetched(std::size_t pieces) {
    const Time began = scheduler.now();
    EXPECT_TRUE(scheduler.run_until([&] { return fetcher.pieces_fetched() >= pieces; }, 1min));
    return scheduler.now() - began;
  }

  bool is_installed() {
    if (!scheduler.run_until([&] { return state.has_value(); }, 1min)) return false;
    disk.cut_power();
    const CheckpointFile file = CheckpointFile::open(disk, height).value();
    return file.name() == offered && file.read_pages() && state->height() == height;
  }

  codec::Version version = 6;
  std::size_t thinned = 0;
  std::optional<Bytes> lie;  // in place of the next piece
  CheckpointName offered;
  fakes::MemoryFiles remote;
  Checkpoints remote_checkpoints{cluster, runtime, remote};
  Log remote_log{runtime, remote};
  ReplicaPeers customers{cluster, *this};
  Supplier supplier{process, customers, remote_log, remote_checkpoints};
  ReplicaPeers peers{cluster, *this};
  std::optional<StateMachine> state;
  CheckpointFetcher fetcher{process, peers, checkpoints,
                            [this](StateMachine installed) { state.emplace(std::move(installed)); }};
};

TEST_F(SuppliedCheckpoints, ComeThinned) {
  offer(1100);
  EXPECT_TRUE(is_installed());
  EXPECT_EQ(thinned, 1U);
}

TEST_F(SuppliedCheckpoints, ComeTrueThoughAThinnedPieceWasFalse) {
  lie = thin(encode(numbered_pages(1)));
  offer(1100);
  EXPECT_TRUE(is_installed());
  EXPECT_FALSE(lie);
}

TEST_F(SuppliedCheckpoints, ComePlainOverALinkToTheReleaseBefore) {
  version = 5;
  offer(1100);
  EXPECT_TRUE(is_installed());
  EXPECT_EQ(thinned, 0U);
}

// In simulated time. Four requests at once would take 15 s, and the usual price 32 s.
TEST_F(SuppliedCheckpoints, ComeQuicklyOnlyUntilTheSeatsSavingsAreSpent) {
  offer(2600);
  EXPECT_LT(time_until_fetched(2000), 6s);
  time_until_fetched(2200);
  EXPECT_GT(time_until_fetched(2500), 4s);
  EXPECT_TRUE(is_installed());
}

}  // namespace
}  // namespace keelhold
