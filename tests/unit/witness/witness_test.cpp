#include "witness/witness.hpp"

#include <gtest/gtest.h>

#include <set>

#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

using fakes::TestCluster;
using Pieces = std::vector<Bytes>;

constexpr Seat own_seat = 1;

// Incarnations 1, 2 and 3 run in three bays, and 4 in the bay of 1.
struct OneWitness : testing::Test, WitnessCallers {
  OneWitness() { restart(); }

  void send(CallerId caller, const FromWitness& message) override { told[caller].push_back(message); }
  void close(CallerId caller) override { closed.insert(caller); }

  void restart(Seat seat = own_seat) {
    runtime.reset();
    files.cut_power();
    runtime.emplace(scheduler);
    witness = Witness::open(keys.cluster(), seat, *runtime, files, *this).value();
    runtime->drive([this] { return witness->poll(); });
  }

  void settle() {
    runtime->wake();
    scheduler.run_for(10ms);
  }

  Lease lease_of(u64 incarnation) const {
    return keys.identity(own_seat, Role::replica, {incarnation}).lease;
  }
  Lease signed_again(const Lease& lease) const {
    return grant_lease(keys.cluster(), TestCluster::warden_key(own_seat), lease.terms);
  }

  CallerId call(const Lease& lease, const PublicKey& first_key = {}) {
    witness->on_caller_up(++last_caller, lease.terms.key, {lease, first_key});
    settle();
    return last_caller;
  }
  CallerId call(u64 incarnation, const PublicKey& first_key = {}) {
    return call(lease_of(incarnation), first_key);
  }

  // Nothing if it was shown nothing at all.
  std::optional<Pieces> shown_to(CallerId caller) {
    if (told[caller].empty()) return std::nullopt;
    return std::get<ShownCopy>(told[caller].front()).pieces;
  }

  bool stores(CallerId caller, const StorePiece& message) {
    const std::size_t before = told[caller].size();
    witness->on_store(caller, message);
    settle();
    return told[caller].size() > before &&
           std::get<PieceStored>(told[caller].back()).serial == message.serial;
  }

  fakes::Scheduler scheduler;
  TestCluster keys;
  fakes::MemoryFiles files;
  std::optional<fakes::FakeRuntime> runtime;
  std::unique_ptr<Witness> witness;
  std::map<CallerId, std::vector<FromWitness>> told;
  std::set<CallerId> closed;
  CallerId last_caller = 0;
};

TEST_F(OneWitness, ShowsAMarkOnlyOfASureWriterAndOnlyUntilItRestarts) {
  const auto is_marked = [&](u64 incarnation) {
    return std::get<ShownCopy>(told[call(incarnation)].at(0)).is_marked.value;
  };
  const StorePiece plain{.serial = 1, .piece = {1}};
  const StorePiece sure{.serial = 1, .piece = {1}, .is_sure = {true}};
  ASSERT_TRUE(stores(call(1), plain));
  EXPECT_FALSE(is_marked(1));
  ASSERT_TRUE(stores(call(1), sure));
  ASSERT_TRUE(stores(call(1), plain));
  EXPECT_TRUE(is_marked(1));
  restart();
  EXPECT_FALSE(is_marked(1));
  ASSERT_TRUE(stores(call(1), sure));
  ASSERT_TRUE(stores(call(4), plain));
  EXPECT_FALSE(is_marked(4));
}

TEST_F(OneWitness, ShowsAfterAPowerCutAllThatItHasAnsweredFor) {
  const CallerId caller = call(2);
  ASSERT_EQ(shown_to(caller), Pieces{});
  ASSERT_TRUE(stores(caller, {1, {}, {7}}) && stores(caller, {2, {}, {8}}) && stores(caller, {5, 2, {9}}));
  EXPECT_EQ(shown_to(call(2)), (Pieces{{8}, {9}}));
  restart();
  EXPECT_EQ(shown_to(call(2)), (Pieces{{8}, {9}}));
}

TEST_F(OneWitness, AnswersForNothingThatItCouldNotSyncAndServesOnAfterwards) {
  const CallerId caller = call(2);
  ASSERT_TRUE(stores(caller, {1, {}, {7}}));
  files.fail_after(1);
  EXPECT_FALSE(stores(caller, {2, 1, {8}}));
  EXPECT_TRUE(closed.contains(caller));
  EXPECT_NE(witness->report().trouble, "");
  files.repair();
  EXPECT_TRUE(stores(call(2), {3, {}, {9}}));
}

// R291
TEST_F(OneWitness, MakesItsFilesAgainIfTheyAreRemovedWhileItRuns) {
  const CallerId first = call(1);
  ASSERT_TRUE(stores(first, {1, {}, {7}}) && stores(first, {2, {}, {8}}));
  files.wipe();
  ASSERT_TRUE(stores(call(4), {1, {}, {9}}));
  restart();
  EXPECT_EQ(shown_to(call(4)), Pieces{{9}});
}

TEST_F(OneWitness, AdmitsOnlyItsSeatsReplicasUnderLiveLeases) {
  Lease unsigned_lease = lease_of(2);
  unsigned_lease.signature[0] ^= 1;
  Lease ended = lease_of(2);
  ended.terms.expires = scheduler.now();
  for (const Lease& lease : {keys.identity(2).lease, keys.identity(own_seat, Role::vault).lease,
                             unsigned_lease, signed_again(ended)}) {
    const CallerId caller = call(lease);
    EXPECT_TRUE(closed.contains(caller));
    EXPECT_FALSE(stores(caller, {1, {}, {7}}));
  }
  witness->on_caller_up(99, fakes::test_key("a stranger").public_key(), {lease_of(2)});
  EXPECT_TRUE(closed.contains(99));
  EXPECT_TRUE(witness->report().owners.empty());
  EXPECT_TRUE(files.names().empty());
}

TEST_F(OneWitness, HangsUpWhenTheLeaseEnds) {
  const CallerId caller = call(2);
  scheduler.run_for(lease_of(2).terms.expires - scheduler.now() + 1ms);
  EXPECT_TRUE(closed.contains(caller));
}

TEST_F(OneWitness, TakesADeltaOnlyOnThePieceThatItNames) {
  ASSERT_TRUE(stores(call(2), {1, {}, {7}}));
  EXPECT_FALSE(stores(last_caller, {3, 2, {8}}));
  EXPECT_FALSE(stores(call(2), {2, 1, {8}})) << "the serial is another connection's";
  EXPECT_EQ(shown_to(call(2)), Pieces{{7}});
}

TEST_F(OneWitness, ShowsACopyOnlyOnceTheEarlierConnectionCanWriteNoMore) {
  const CallerId earlier = call(2);
  runtime->stall_log(1s);
  witness->on_store(earlier, {1, {}, {7}});
  const CallerId later = call(2);
  EXPECT_TRUE(closed.contains(earlier));
  scheduler.run_for(2s);
  EXPECT_EQ(shown_to(later), Pieces{{7}});
  EXPECT_FALSE(stores(earlier, {2, {}, {6}}));
  EXPECT_EQ(shown_to(call(2)), Pieces{{7}});
}

TEST_F(OneWitness, KeepsEachBaysCopyUntilALaterIncarnationIsThere) {
  for (const u8 incarnation : {1, 2, 3}) ASSERT_TRUE(stores(call(incarnation), {1, {}, {incarnation}}));
  EXPECT_EQ(shown_to(call(4)), Pieces{});
  ASSERT_TRUE(stores(last_caller, {1, {}, {4}}));
  restart();
  EXPECT_TRUE(closed.contains(call(1)));
  for (const u8 incarnation : {2, 3, 4}) EXPECT_EQ(shown_to(call(incarnation)), Pieces{{incarnation}});
  EXPECT_EQ(witness->report().owners.front().lease, lease_of(4));
  EXPECT_EQ(find_copy_owners(keys.cluster(), own_seat, files)->size(), 3U);
}

TEST_F(OneWitness, ShowsALaterIncarnationNothingThatItsPredecessorWasStillWriting) {
  const CallerId earlier = call(1);
  runtime->stall_log(1s);
  witness->on_store(earlier, {1, {}, {7}});
  const CallerId later = call(4);
  scheduler.run_for(2s);
  EXPECT_EQ(shown_to(later), Pieces{});
}

TEST_F(OneWitness, KeepsTwoMakingsOfOneIncarnationApart) {
  ASSERT_TRUE(stores(call(2, {1}), {1, {}, {7}}));
  EXPECT_TRUE(closed.contains(call(2, {2})));
  Lease elsewhere = lease_of(2);
  ++elsewhere.terms.addresses.peers.port;
  EXPECT_EQ(shown_to(call(signed_again(elsewhere), {2})), Pieces{});
  EXPECT_EQ(shown_to(call(2, {1})), Pieces{{7}});
}

TEST_F(OneWitness, FindsTheCopyOfABayThatHasMoved) {
  ASSERT_TRUE(stores(call(2), {1, {}, {7}}));
  Lease moved = lease_of(2);
  moved.terms.addresses.peers.ip = moved.terms.addresses.peers.ip.v4() + 100;
  EXPECT_EQ(shown_to(call(signed_again(moved))), Pieces{{7}});
}

TEST_F(OneWitness, TheFirstIncarnationHasAnEmptyCopyInItsOwnSeatOnly) {
  ASSERT_TRUE(format_founding_copy(keys.cluster(), own_seat, files));
  restart();
  EXPECT_EQ(shown_to(call(1)), Pieces{Bytes{}});
  restart(2);
  EXPECT_EQ(shown_to(call(keys.identity(2).lease)), Pieces{});
}

TEST_F(OneWitness, BoundsWhatAHostileReplicaCanMakeItKeep) {
  const std::size_t max = WitnessLimits::copy_bytes;
  EXPECT_FALSE(stores(call(2), {1, {}, Bytes(max + 1)}));
  ASSERT_TRUE(stores(call(2), {1, {}, Bytes(max)}));
  EXPECT_FALSE(stores(last_caller, {2, 1, {1}}));
  ASSERT_TRUE(stores(call(2), {1, {}, {}}));
  u64 serial = 1;
  while (serial < 1000 && stores(last_caller, {serial + 1, serial, {1}})) ++serial;
  EXPECT_EQ(serial, WitnessLimits::copy_pieces);

  const CallerId hasty = call(2);
  for (const u64 unanswered : {1, 2}) witness->on_store(hasty, {unanswered, {}, {1}});
  EXPECT_TRUE(closed.contains(hasty));
  for (u8 key = 1; key < 200; ++key) stores(call(2, {key}), {1, {}, {1}});
  ASSERT_EQ(files.names().size(), 2U);
  for (const std::string& name : files.names()) EXPECT_LE(files.peek(name)->size(), max + max / 4);
}

// Only a warden can name new addresses.
TEST_F(OneWitness, KeepsNoMoreCopiesThanASeatHasBaysAndThoseOfTheLatest) {
  const auto at_own_address = [&](u16 incarnation) {
    Lease lease = lease_of(incarnation);
    lease.terms.addresses.peers.port = incarnation;
    return signed_again(lease);
  };
  for (u16 incarnation = 2; incarnation < 200; ++incarnation)
    ASSERT_TRUE(stores(call(at_own_address(incarnation)), {1, {}, {1}}));
  EXPECT_EQ(files.names().size(), 2 * WitnessLimits::replica_bays);
  EXPECT_TRUE(closed.contains(call(at_own_address(1))));
  EXPECT_EQ(shown_to(call(at_own_address(100))), Pieces{{1}});
  EXPECT_EQ(witness->report().owners.size(), WitnessReport::max_owners);
}

}  // namespace
}  // namespace keelhold
