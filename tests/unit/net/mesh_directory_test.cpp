#include "net/mesh_directory.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

class MeshDirectories : public testing::Test {
 protected:
  Lease lease(Seat seat, u64 incarnation = 1) const {
    return keys.identity(seat, Role::replica, {incarnation}).lease;
  }

  Lease door_lease(Seat seat, u8 slot, u64 incarnation = 1) const {
    Lease door = keys.identity(seat, Role::door, {incarnation}).lease;
    door.terms.slot = slot;
    door.terms.key[0] ^= slot;
    return door;
  }

  // How often `host` is dialled in ten seconds in which every dial fails.
  std::size_t count_dials(const Lease& host) {
    std::size_t dials = 0;
    for (const Time end = now + 10s; now < end; now = directory.next_due()) {
      for (const auto& due : directory.take_due_dials(now)) {
        if (due.second == host.terms.addresses.peers && due.first == host.terms.seat) ++dials;
        directory.on_dial_ended(due, now);
      }
    }
    return dials;
  }

  fakes::TestCluster keys;
  Time now = fakes::start_of_time;
  MeshDirectory directory{keys.cluster(), lease(0)};
};

TEST_F(MeshDirectories, AHostThatTheWardenNamesIsDialledWithoutALeaseAndPassedOnAsNews) {
  Lease moved = lease(1);
  moved.terms.addresses.peers = {0x0a636363, 7401};
  const AddedHost added[] = {{1, moved.terms.addresses}};
  directory = MeshDirectory(keys.cluster(), lease(0), added);
  EXPECT_GT(count_dials(moved), 4U);
  EXPECT_GT(count_dials(moved), 3U);
  directory.on_up(1, moved, true, now);
  EXPECT_EQ(directory.news(lease(2).terms), std::vector{moved});
}

// The network guard allows ten connections a second to one address.
TEST_F(MeshDirectories, LeasesThatNameAnotherSeatsAddressDoNotUseUpItsConnections) {
  const Lease honest = lease(1);
  directory.learn(honest);
  std::vector stolen{lease(2), lease(3)};
  for (const Duration length : {30ms, 60'000ms}) {
    std::map<Seat, std::size_t> dials;
    for (int step = 0; step < 1000; ++step, now += 10ms) {
      for (Lease& one : stolen) {
        one.terms.addresses = honest.terms.addresses;
        one.terms.expires = now + length;
        if (step % 5 == 0) directory.learn(one);
      }
      for (const auto& due : directory.take_due_dials(now)) {
        if (due.second == honest.terms.addresses.peers) ++dials[due.first];
        directory.on_dial_ended(due, now);
      }
    }
    EXPECT_GE(dials[1], 39U);
    EXPECT_GE(dials[2], 10U) << "a host may really pass to another seat";
    EXPECT_LT(dials[1] + dials[2] + dials[3], 100U);
  }
}

TEST_F(MeshDirectories, AShunnedPeerIsSeldomDialledAndNeverAdmittedButItsSuccessorIs) {
  directory.learn(lease(1));
  directory.shun(lease(1), now);
  directory.learn(lease(1));
  EXPECT_FALSE(directory.consider(lease(1), false, now).admitted);
  EXPECT_TRUE(directory.consider(lease(1, 2), false, now).admitted);
  EXPECT_LT(count_dials(lease(1)), 16U);
}

TEST_F(MeshDirectories, ASeatWithEndlessKeysMakesOnlyItsOwnBeForgotten) {
  directory.shun(lease(2), now);
  for (u64 incarnation = 1; incarnation <= MeshDirectory::shunned_per_seat + 1; ++incarnation)
    directory.shun(lease(1, incarnation), now);
  EXPECT_TRUE(directory.consider(lease(1, 1), false, now).admitted);
  EXPECT_FALSE(directory.consider(lease(1, 2), false, now).admitted);
  EXPECT_FALSE(directory.consider(lease(2), false, now).admitted);
}

TEST_F(MeshDirectories, BothEndsKeepTheSameOfTwoLinksInAnyOrder) {
  const auto keeps_link_dialled_by_seat_0 = [&](Seat own, bool first_by_seat_0) {
    MeshDirectory end(keys.cluster(), lease(own));
    const bool first_dialled_here = first_by_seat_0 == (own == 0);
    const Lease other = lease(1 - own);
    end.on_up(1, other, first_dialled_here, now);
    const auto second = end.consider(other, !first_dialled_here, now);
    EXPECT_EQ(second.admitted, second.displaced == 1U);
    return first_by_seat_0 != second.admitted;
  };
  const bool kept = keeps_link_dialled_by_seat_0(0, true);
  EXPECT_EQ(keeps_link_dialled_by_seat_0(0, false), kept);
  EXPECT_EQ(keeps_link_dialled_by_seat_0(1, true), kept);
  EXPECT_EQ(keeps_link_dialled_by_seat_0(1, false), kept);
}

TEST_F(MeshDirectories, AFullSeatMakesRoomForNewerLeasesOnly) {
  for (PeerId peer = 1; peer <= MeshDirectory::replica_links_per_seat; ++peer) {
    directory.on_up(peer, lease(1, 10 + peer), false, now);
  }
  EXPECT_FALSE(directory.consider(lease(1, 2), false, now).admitted);
  EXPECT_EQ(directory.consider(lease(1, 99), false, now).displaced, 1U);
  const auto other_seat = directory.consider(lease(2), false, now);
  EXPECT_TRUE(other_seat.admitted && !other_seat.displaced);
}

TEST_F(MeshDirectories, ASeatThatReconnectsWithoutPauseIsRefusedAlone) {
  const Lease restless = lease(1);
  for (std::size_t count = 0; count < MeshDirectory::links_per_seat_per_second; ++count) {
    ASSERT_TRUE(directory.consider(restless, false, now).admitted);
  }
  EXPECT_FALSE(directory.consider(restless, false, now).admitted);
  EXPECT_TRUE(directory.consider(lease(2), false, now).admitted);
  EXPECT_TRUE(directory.consider(restless, false, now + 1s).admitted);
}

TEST_F(MeshDirectories, DialsAnEmptyHostRarelyALostPeerOftenAndALinkedOneNever) {
  EXPECT_LT(count_dials(lease(1)), 16U);
  directory.on_up(1, lease(1), false, now);
  EXPECT_EQ(count_dials(lease(1)), 0U);
  directory.on_down(1, now);
  EXPECT_GE(count_dials(lease(1)), 38U);
}

TEST_F(MeshDirectories, ALeaseThatClaimsAnotherSeatsAddressDoesNotHideIt) {
  Lease liar = lease(2);
  liar.terms.addresses = lease(1).terms.addresses;
  directory.on_up(1, liar, false, now);
  EXPECT_GT(count_dials(lease(1)), 0U);
}

TEST_F(MeshDirectories, ForgetsALearnedHostWhenItsLeaseEnds) {
  Lease unlisted = lease(1);
  unlisted.terms.addresses.peers.port = 1;
  directory.learn(unlisted);
  EXPECT_GT(count_dials(unlisted), 0U);
  now = unlisted.terms.expires;
  EXPECT_EQ(count_dials(unlisted), 0U);
}

TEST_F(MeshDirectories, ADoorThatReconnectsWithoutPauseKeepsOutNeitherItsReplicaNorAnotherDoor) {
  const Lease restless = door_lease(1, 1);
  std::size_t admitted = 0;
  for (int count = 0; count < 1000; ++count)
    admitted += directory.consider(restless, false, now).admitted ? 1 : 0;
  EXPECT_EQ(admitted, MeshDirectory::links_per_door_slot_per_second);
  EXPECT_TRUE(directory.consider(lease(1), false, now).admitted);
  EXPECT_TRUE(directory.consider(door_lease(1, 2), false, now).admitted);
}

TEST_F(MeshDirectories, ADoorsSlotHasOneLinkWhichNoOlderLeaseCanTakeOrBlock) {
  directory.on_up(1, door_lease(1, 1, 5), false, now);
  directory.on_up(2, door_lease(1, 2, 4), false, now);
  EXPECT_EQ(directory.consider(door_lease(1, 1, 6), false, now).displaced, 1U);
  directory.on_down(1, now);
  const Lease stolen = door_lease(1, 1, 5);
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(directory.consider(stolen, false, now).admitted);
  EXPECT_TRUE(directory.consider(door_lease(1, 1, 6), false, now).admitted);
}

}  // namespace
}  // namespace keelhold
