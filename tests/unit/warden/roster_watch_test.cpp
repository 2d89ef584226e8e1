// Disks are wiped on what the watch believes.

#include "warden/roster_watch.hpp"

#include <gtest/gtest.h>

#include "fakes/fake_process.hpp"

namespace keelhold {
namespace {

// The watch of seat 0, whose second incarnation has been handed over to its third.
struct RosterWatches : testing::Test, fakes::SevenSeats, WardenLinks {
  RosterWatches() : SevenSeats(Incarnation{2}) { ++header.roster[0]; }

  void send_to_agent(HostId /*host*/, const ToAgent& /*message*/) override {}
  void send_to_warden(Seat /*seat*/, const ClockMessage& /*message*/) override {}
  void send_to_door(const Address& to, const ToDoor& message) override {
    if (const auto* probe = std::get_if<Probe>(&message); probe != nullptr && to == door)
      nonce = probe->query;
  }

  // One door, which may relay what any seat has signed, answers the next probe.
  void answer(const std::function<DoorStanding()>& make) {
    scheduler.run_for(1s);
    watch.poll(true);
    DoorStanding standing = make();
    standing.query = nonce;
    watch.on_standing(door, standing);
  }

  bool believes(const AttestedHeader& attested) {
    answer([&] { return DoorStanding{.attested = attested}; });
    return watch.header() == attested.header;
  }

  bool is_outlived_after(const Identity& signer, const BlockHeader& synced,
                         const BlockHeader& signed_header) {
    answer([&] {
      return DoorStanding{.synced = {{synced, signer.endorse(cluster, synced_digest(signed_header, nonce))}}};
    });
    return watch.is_outlived(incarnation);
  }
  bool is_outlived_after(const Identity& signer) { return is_outlived_after(signer, header, header); }

  Address door = cluster.genesis().seats[1].replica_hosts[0].door;
  BlockHeader header{.height = {10}, .roster = Roster(seats, incarnation)};
  u64 nonce = 0;
  fakes::Scheduler scheduler;
  fakes::FakeRuntime runtime{scheduler};
  RosterWatch watch{cluster, 0, runtime, *this};
};

TEST_F(RosterWatches, BelieveAHeaderOnFPlusOneSeatsAndNeverAnOlderOne) {
  AttestedHeader one_short = keys.attest(header);
  one_short.endorsements.pop_back();
  EXPECT_FALSE(believes(one_short));
  EXPECT_TRUE(believes(keys.attest(header)));
  header.height = {9};
  EXPECT_FALSE(believes(keys.attest(header)));
}

TEST_F(RosterWatches, CallAnIncarnationOutlivedOnceAQuorumOfMembersHasItsHandoverOnDisk) {
  for (const Seat seat : {1, 2, 3, 4, 4}) EXPECT_FALSE(is_outlived_after(member(seat)));
  for (const Identity& stranger : {successor(5), predecessor(5), member(0), vault(5), expiring(5)})
    EXPECT_FALSE(is_outlived_after(stranger));
  BlockHeader before = header;
  before.roster[0] = incarnation;
  EXPECT_FALSE(is_outlived_after(member(5), before, before));
  EXPECT_FALSE(is_outlived_after(member(5), header, before));
  EXPECT_TRUE(is_outlived_after(member(5)));
  EXPECT_FALSE(watch.is_outlived(incarnation + 1));
}

TEST_F(RosterWatches, ProbeAnAddedHostOnlyWhileAWardenNamesIt) {
  door = {0x0a636363, 7402};
  const auto is_probed = [&] {
    nonce = 0;
    scheduler.run_for(2s);
    watch.poll(true);
    return nonce != 0;
  };
  watch.set_added_hosts({{1, {.door = door}}});
  EXPECT_TRUE(is_probed());
  LeaseTerms there = member(1).lease.terms;
  there.addresses.door = door;
  watch.on_standing(door, {.replicas = {grant_lease(cluster, fakes::TestCluster::warden_key(1), there)}});
  watch.set_added_hosts({});
  EXPECT_FALSE(is_probed());
}

TEST_F(RosterWatches, AWardenThatClaimsTheOtherSeatsAddressesDoesNotMakeThemSeemDown) {
  for (const Seat seat : {1, 2, 3, 4, 5}) {
    Identity moved = member(seat);
    door = moved.lease.terms.addresses.door = {0x0a636300U + seat, 7402};
    moved.lease = grant_lease(cluster, fakes::TestCluster::warden_key(seat), moved.lease.terms);
    watch.set_added_hosts({{6, moved.lease.terms.addresses}});
    watch.poll(true);
    watch.on_standing(door, {.query = nonce,
                             .state = DoorState::open,
                             .synced = {{header, moved.endorse(cluster, synced_digest(header, nonce))}}});
  }
  EXPECT_TRUE(watch.others_can_commit());
}

TEST_F(RosterWatches, CountASeatsDiskOnlyWhileItsLeaseIsLive) {
  for (const Seat seat : {1, 2, 3, 4}) is_outlived_after(member(seat));
  ASSERT_TRUE(is_outlived_after(member(5)));
  scheduler.run_for(cluster.genesis().max_lease);
  EXPECT_FALSE(watch.is_outlived(incarnation));
}

// A stolen warden leases as many doors as are probed, and each answers every probe with false leases.
TEST_F(RosterWatches, CheckOnlySoManySignaturesASecondForOneSeatsDoors) {
  std::vector<Address> doors{door};
  DoorStanding leased;
  for (u16 port = 1; port <= 8; ++port) {
    LeaseTerms terms = member(1).lease.terms;
    terms.addresses.door.port = port;
    doors.push_back(terms.addresses.door);
    leased.replicas.push_back({terms, cluster.sign(fakes::TestCluster::warden_key(1), digest_of(terms))});
  }
  answer([&] { return leased; });
  DoorStanding forged{.replicas = std::vector(64, member(1).lease)};
  for (Lease& lease : forged.replicas) lease.signature[0] ^= 1U;
  for (int beat = 0; beat < 20; ++beat) {
    scheduler.run_for(50ms);
    watch.poll(true);
    for (const Address& one : doors) watch.on_standing(one, forged);
  }
  EXPECT_GT(watch.verifier().checks(), 64U);
  EXPECT_LT(watch.verifier().checks(), 1500U);
  EXPECT_TRUE(believes(keys.attest(header)));
}

TEST_F(RosterWatches, CheckOnlySoManyHeadersASecondForOneSeatAndSilenceNoOtherDoor) {
  std::vector<AddedHost> hostile;
  for (u16 port = 1; port <= 24; ++port) hostile.push_back({1, {.door = {door.ip, port}}});
  watch.set_added_hosts(hostile);
  // The chain has any number of true headers, which are too many to remember.
  BlockHeader old = header;
  old.height = Height{1};
  for (int beat = 0; beat < 100; ++beat) {
    scheduler.run_for(50ms);
    watch.poll(true);
    for (const AddedHost& host : hostile) {
      ++old.journal_size;
      watch.on_standing(host.addresses.door, DoorStanding{.attested = keys.attest(old)});
    }
    // A hostile warden can have an honest seat's door counted as its own.
    ++header.height;
    watch.on_standing(door, DoorStanding{.attested = keys.attest(header)});
    if (beat % 2 == 1) ASSERT_GE(watch.header()->height.value + 2, header.height.value);
  }
  EXPECT_LT(watch.verifier().checks(), 5500U);
}

}  // namespace
}  // namespace keelhold
