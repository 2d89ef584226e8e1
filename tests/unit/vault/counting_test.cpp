// Whose word a vault or a replica takes about history.

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"
#include "vault/root_list.hpp"

namespace keelhold {
namespace {

struct Witnesses : testing::Test, fakes::SevenSeats {
  Witnesses() : SevenSeats(Incarnation{1}) {}

  // It says that five segments are sealed and safe, and gives the first one's root if it is asked.
  void hear_from(const Identity& peer, const Digest& root = agreed) {
    neighbours.on_up(++last_link, peer.lease);
    neighbours.on_standing(last_link, ArchiveStanding{.sealed = 5, .safe_below = 5});
    roots.on_standing();
    said[last_link] = root;
    roots.poll(runtime.now());
    for (const auto& [link, its_root] : said) roots.on_roots(link, {0, {its_root}});
  }

  static constexpr Digest agreed{1};
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  fakes::FakePeerLinks links;
  Neighbours neighbours{cluster, runtime};
  RootList roots{cluster, links, neighbours, {0, 10}};
  PeerId last_link = 0;
  std::map<PeerId, Digest> said;
};

TEST_F(Witnesses, WhatIsSealedOrSafeTakesReplicasOfFPlusOneSeatsUnderLiveLeases) {
  hear_from(expiring(0));
  scheduler.run_for(short_lease);
  for (const Identity& peer : {member(1), member(2), successor(2), vault(3)}) hear_from(peer);
  EXPECT_EQ(roots.sealed(), std::nullopt);
  EXPECT_EQ(neighbours.vouched_safe_below(), 0U);
  hear_from(member(3));
  EXPECT_EQ(roots.sealed(), 5U);
  EXPECT_EQ(neighbours.vouched_safe_below(), 5U);
}

TEST_F(Witnesses, ARootTakesFPlusOneSeatsThatGiveTheSameUnderLiveLeases) {
  hear_from(expiring(0));
  hear_from(member(4), Digest{2});
  hear_from(member(5), Digest{3});
  scheduler.run_for(short_lease);
  for (const Identity& peer : {member(1), member(2), successor(2)}) hear_from(peer);
  EXPECT_EQ(roots.root(0), std::nullopt);
  hear_from(member(3));
  EXPECT_EQ(roots.root(0), agreed);
  // A late copy of the first root says nothing about the second.
  hear_from(member(6));
  EXPECT_EQ(roots.root(1), std::nullopt);
}

TEST_F(Witnesses, OnlyAVaultHoldsSegmentsAndOnlyThoseOfItsRange) {
  neighbours.on_up(1, member(0).lease);
  neighbours.on_up(2, vault(0).lease);
  for (const PeerId link : {1, 2}) neighbours.on_standing(link, VaultStanding{{4, 8}, 100});
  EXPECT_EQ(neighbours.find(1)->held, SegmentRange{});
  EXPECT_EQ(neighbours.find(2)->held, (SegmentRange{4, 8}));
}

}  // namespace
}  // namespace keelhold
