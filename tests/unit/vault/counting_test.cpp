// Whose word a vault or a replica takes about history. A process that has been paused wakes with links whose
// leases have ended. Their word must not add up with that of seats which the attacker has taken since.

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "vault/top_watch.hpp"

namespace keelhold {
namespace {

struct Counting : testing::Test, fakes::SevenSeats {
  Counting() : SevenSeats(Incarnation{1}) {}

  void hear_from(const Identity& peer) {
    neighbours.on_up(++last_link, peer.lease);
    neighbours.on_holdings(last_link, ArchiveHoldings{.sealed = 1, .safe_below = 1});
  }

  void show_top(const std::vector<Identity>& attesters) {
    JournalTop top{{{.journal_size = cluster.segment_entries(), .journal_root = Digest{1}}}, {Digest{1}}};
    for (const Identity& one : attesters)
      top.attested.endorsements.push_back(one.endorse(cluster, digest_of(top.attested.header)));
    scheduler.run_for(1s);
    watch.poll();
    watch.on_top(last_link, top);
  }

  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::FakePeerLinks links;
  Neighbours neighbours{cluster, runtime};
  JournalTree tree{TreeShape(cluster)};
  TopWatch watch{cluster, runtime, links, neighbours, tree};
  PeerId last_link = 0;
};

TEST_F(Counting, WhatIsSafeTakesReplicasOfDifferentSeatsUnderLiveLeases) {
  hear_from(expiring(0));
  scheduler.run_for(short_lease);
  for (const Identity& peer : {member(1), member(2), successor(2), vault(3)}) hear_from(peer);
  EXPECT_EQ(neighbours.safe_below_by(3), std::nullopt);
  hear_from(member(3));
  EXPECT_EQ(neighbours.safe_below_by(3), 1U);
}

TEST_F(Counting, ATopTakesReplicasOfFPlusOneSeatsUnderLiveLeases) {
  hear_from(member(1));
  scheduler.run_for(short_lease);
  for (const Identity& third : {expiring(0), successor(2), vault(3)}) {
    show_top({member(1), member(2), third});
    EXPECT_FALSE(watch.top());
  }
  show_top({member(1), member(2)});
  EXPECT_FALSE(watch.top());
  show_top({member(1), member(2), member(3)});
  EXPECT_EQ(tree.sealed(), 1U);
}

TEST_F(Counting, OnlyAVaultConfirmsSegments) {
  neighbours.on_up(1, member(0).lease);
  neighbours.on_up(2, vault(0).lease);
  for (const PeerId link : {1, 2}) neighbours.on_holdings(link, VaultHoldings{{4, 8}});
  EXPECT_EQ(neighbours.find(1)->confirmed[0], SegmentRange{});
  EXPECT_EQ(neighbours.find(2)->confirmed[0], (SegmentRange{4, 8}));
}

}  // namespace
}  // namespace keelhold
