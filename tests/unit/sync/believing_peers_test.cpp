// What a replica that is behind takes on its peers' word.

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "storage/checkpoint_file.hpp"
#include "sync/catch_up.hpp"
#include "sync/state_transfer.hpp"

namespace keelhold {
namespace {

struct Laggards : testing::Test, fakes::FakeProcess {
  PeerId connect(const Identity& peer, Height executed, std::vector<CheckpointName> checkpoints = {}) {
    peers.add(++last_link, peer.lease);
    peers.find(last_link)->executed = executed;
    peers.find(last_link)->checkpoints = std::move(checkpoints);
    return last_link;
  }

  bool is_decided_after(const Identity& from, const Block& claimed) {
    catch_up.on_claim(from.lease, claimed);
    return catch_up.decided(claimed.height) != nullptr;
  }

  fakes::FakePeerLinks links;
  ReplicaPeers peers{cluster, links};
  CatchUp catch_up{process, peers};
  PeerId last_link = 0;
  const Block block{{}, Height{1}, fakes::start_of_time};
};

TEST_F(Laggards, TakeABlockOnTheWordOfFPlusOneDistinctSeats) {
  Block rival = block;
  rival.time += 1us;
  for (const Identity& claimant : {member(0), member(2), member(2), successor(2), expiring(2)})
    EXPECT_FALSE(is_decided_after(claimant, block));
  EXPECT_FALSE(is_decided_after(member(3), rival));
  EXPECT_TRUE(is_decided_after(member(4), block));
  EXPECT_EQ(*catch_up.decided(block.height), block);
}

TEST_F(Laggards, CountAClaimOnlyWhileItsLeaseIsLive) {
  EXPECT_FALSE(is_decided_after(expiring(0), block));
  EXPECT_FALSE(is_decided_after(member(2), block));
  settle(short_lease);
  EXPECT_FALSE(is_decided_after(member(3), block));
  EXPECT_TRUE(is_decided_after(member(4), block));
}

TEST_F(Laggards, DropWhatAnEpochDecidedBeyondItsEnd) {
  const Block beyond{Epoch{0}, Height{2}};
  const Block of_next{Epoch{1}, Height{3}};
  for (const Block& decided : {beyond, Block{Epoch{0}, Height{3}}, of_next, Block{Epoch{0}, Height{3}}})
    catch_up.on_decided(decided);
  EXPECT_EQ(*catch_up.decided(Height{3}), of_next);
  catch_up.on_executed(Height{1}, Epoch{1});
  EXPECT_EQ(catch_up.decided(Height{2}), nullptr);
  catch_up.on_decided(beyond);
  EXPECT_EQ(catch_up.decided(Height{2}), nullptr);
}

TEST_F(Laggards, FindAFetchedBatchOnlyByItsDigest) {
  const PeerId source = connect(member(0), Height{1});
  runtime.drive([&] { return catch_up.poll(); });
  catch_up.on_batches_missing();
  ASSERT_TRUE(scheduler.run_until([&] { return !links.sent<RecoveryMessage, FetchContents>().empty(); }, 1s));
  const SharedBatch fetched = batch_after({}, opening(0));
  catch_up.on_contents(source, {{fetched}});
  EXPECT_EQ(catch_up.find(batch_after({}, opening(0))->tip()), nullptr);
  EXPECT_EQ(catch_up.find(fetched->tip()), fetched);
}

TEST_F(Laggards, KeepOfAReplyWhatTheBlockVouchesForAndAskAnotherSeatForTheRest) {
  const PeerId source = connect(member(0), Height{1});
  runtime.drive([&] { return catch_up.poll(); });
  catch_up.on_batches_missing();
  ASSERT_TRUE(scheduler.run_until([&] { return !links.sent<RecoveryMessage, FetchContents>().empty(); }, 1s));
  connect(member(2), Height{1});
  const SharedBatch vouched = batch_after({}, opening(0));
  const SharedBatch junk = batch_after({}, opening(0));
  catch_up.on_contents(source, {{vouched, junk}, true});
  catch_up.on_batches_missing({vouched});
  catch_up.poll();
  EXPECT_EQ(catch_up.find(vouched->tip()), vouched);
  EXPECT_EQ(catch_up.find(junk->tip()), nullptr);
  const auto asked = links.sent<RecoveryMessage, FetchContents>();
  EXPECT_EQ(asked.back(), (FetchContents{Height{1}, 1}));
}

// Each reply is one block. Seat 0's come just in time, and the others' at once.
TEST_F(Laggards, SpendLittleOfTheirTimeOnASourceThatIsBarelyOnTime) {
  struct Asked : PeerLinks {
    void send(std::span<const PeerId> to, const PeerMessage& message) override {
      if (std::get_if<FetchContents>(std::get_if<RecoveryMessage>(&message)) != nullptr) source = to.front();
    }
    PeerId source = 0;
  } asked;
  ReplicaPeers sources{cluster, asked};
  CatchUp laggard{process, sources};
  for (const Seat seat : {0, 2, 3, 4}) {
    sources.add(seat + 1, member(seat).lease);
    sources.find(seat + 1)->executed = Height{1000};
  }
  const SharedBatch batch = batch_after({}, opening(0));
  const Time began = runtime.now();
  for (Height height{1}; height <= Height{100}; ++height) {
    laggard.on_batches_missing();
    laggard.poll();
    ASSERT_NE(asked.source, 0U);
    settle(asked.source == 1 ? 95ms : 1ms);
    laggard.on_contents(std::exchange(asked.source, 0), {{batch}, true});
    laggard.on_executed(height, {});
  }
  EXPECT_LT(in_seconds(runtime.now() - began), 1);
}

TEST_F(Laggards, TakeAHeightOrACheckpointOnTheWordOfFPlusOneDistinctSeats) {
  const CheckpointName name{Height{50}, Digest{1}};
  const auto newest = [&] {
    const auto names = peers.checkpoints(verifier, runtime.now(), {});
    return names.empty() ? std::nullopt : std::optional(names.front());
  };
  for (const Identity& peer : {member(0), member(2), successor(2)}) connect(peer, name.height, {name, name});
  EXPECT_EQ(peers.executed(), Height{});
  connect(member(3), name.height, {{name.height, Digest{2}}});
  EXPECT_EQ(peers.executed(), name.height);
  EXPECT_EQ(newest(), std::nullopt);
  connect(expiring(4), name.height, {name});
  EXPECT_EQ(newest(), name);
  settle(short_lease);
  EXPECT_EQ(newest(), std::nullopt);
}

// A checkpoint of one page, which is one piece.
struct OnePage {
  explicit OnePage(u8 byte) : pages{std::make_shared<const Bytes>(Bytes{byte})} {}

  Snapshot pages;
  Manifest manifest = manifest_of(Height{50}, pages);
  CheckpointName name{manifest.height, digest_of(manifest)};
};

struct StateTransfers : Laggards {
  StateTransfers() {
    runtime.drive([this] { return transfer.poll(); });
  }

  // The source answers the request for the target with these.
  bool is_complete_with(const Manifest& manifest, const Snapshot& pages) {
    settle(1s);
    transfer.on_manifest(manifest);
    settle(1s);
    transfer.on_piece(source, {transfer.target(), 0, encode(pages)});
    settle();
    return transfer.is_complete();
  }

  const OnePage agreed{1};
  const OnePage other{2};
  const PeerId source = connect(member(0), Height{50}, {agreed.name, other.name});
  StateTransfer transfer{process, peers};
};

TEST_F(StateTransfers, TakeOnlyTheAgreedManifestAndItsPieces) {
  transfer.aim_at(agreed.name);
  EXPECT_FALSE(is_complete_with(other.manifest, other.pages));
  EXPECT_FALSE(is_complete_with(agreed.manifest, other.pages));
  ASSERT_TRUE(is_complete_with(agreed.manifest, agreed.pages));
  EXPECT_EQ(*transfer.take_pages().at(0), *agreed.pages[0]);
}

TEST_F(StateTransfers, KeepNoPieceThatTheNextTargetLacks) {
  transfer.aim_at(other.name);
  ASSERT_TRUE(is_complete_with(other.manifest, other.pages));
  transfer.aim_at(agreed.name);
  EXPECT_FALSE(transfer.is_complete());
  EXPECT_FALSE(is_complete_with(agreed.manifest, other.pages));
  EXPECT_TRUE(is_complete_with(agreed.manifest, agreed.pages));
}

// The disk may be slower than the sources.
TEST_F(StateTransfers, StallOnlyWhileAPieceIsMissing) {
  transfer.aim_at(agreed.name);
  settle(1min);
  EXPECT_TRUE(transfer.is_stalled());
  ASSERT_TRUE(is_complete_with(agreed.manifest, agreed.pages));
  settle(1min);
  EXPECT_FALSE(transfer.is_stalled());
}

// Two faulty seats have the oldest links, and sites are 30 ms apart. Each of those links sits on its request,
// and sends a false piece just before another would be asked.
struct HoardedPieces : Laggards, PeerLinks {
  void send(std::span<const PeerId> to, const PeerMessage& message) override {
    if (std::get_if<FetchPiece>(std::get_if<RecoveryMessage>(&message)) == nullptr) return;
    const bool is_faulty = sources.find(to.front())->lease.terms.seat >= seats - f;
    runtime.post(is_faulty ? 105ms : 30ms, [=, this, from = to.front()] {
      transfer.on_piece(from, {agreed.name, 0, is_faulty ? Bytes{} : encode(agreed.pages)});
    });
  }

  bool is_fetched_beside(int links_of_a_seat) {
    for (Seat seat = 0; seat < seats; ++seat) gauge.on_sample(seat, 30ms);
    const auto link = [&](Seat seat) {
      sources.add(++last_link, member(seat).lease);
      sources.find(last_link)->checkpoints = {agreed.name};
    };
    for (; links_of_a_seat > 0; --links_of_a_seat) std::ranges::for_each(std::array<Seat, f>{5, 6}, link);
    std::ranges::for_each(std::array<Seat, 4>{0, 2, 3, 4}, link);
    transfer.aim_at(agreed.name);
    runtime.drive([this] {
      if (transfer.is_stalled()) transfer.aim_at(agreed.name);
      transfer.on_manifest(agreed.manifest);
      return transfer.poll();
    });
    runtime.wake();
    return scheduler.run_until([this] { return transfer.is_complete(); }, 1min);
  }

  const OnePage agreed{1};
  ReplicaPeers sources{cluster, *this};
  StateTransfer transfer{process, sources};
};

TEST_F(HoardedPieces, ControlOneComesBesideOneLinkOfEachFaultySeat) {
  EXPECT_TRUE(is_fetched_beside(1));
}

TEST_F(HoardedPieces, OneComesBesideAllTheLinksThatFaultySeatsMayHave) {
  EXPECT_TRUE(is_fetched_beside(4));
}

}  // namespace
}  // namespace keelhold
