#include "sync/replica_peers.hpp"

#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"

namespace keelhold {
namespace {

class CheckpointVouchers : public testing::Test, PeerLinks {
 protected:
  void send(std::span<const PeerId> /*peers*/, const PeerMessage& /*message*/) override {}

  // Returns when that process's lease ends.
  Time vouch(Seat seat, Time leased_at) {
    const Lease lease = keys.identity(seat, Role::replica, {++last_link}, leased_at).lease;
    peers.add(last_link, lease);
    peers.find(last_link)->checkpoints = {name};
    return lease.terms.expires;
  }

  fakes::TestCluster keys;
  Verifier verifier{keys.cluster()};
  ReplicaPeers peers{keys.cluster(), *this};
  CheckpointName name{Height{16}, Digest{1}};
  PeerId last_link = 0;
};

TEST_F(CheckpointVouchers, TwoProcessesOfOneSeatAreOneVoucher) {
  vouch(1, fakes::start_of_time);
  vouch(1, fakes::start_of_time);
  EXPECT_TRUE(peers.checkpoints(verifier, fakes::start_of_time, {}).empty());
}

TEST_F(CheckpointVouchers, ALinkThatHasOutlastedItsLeaseVouchesForNothing) {
  const Time first_ends = vouch(1, fakes::start_of_time);
  vouch(2, first_ends - 1min);
  EXPECT_EQ(peers.checkpoints(verifier, first_ends - 1us, {}), std::vector{name});
  EXPECT_TRUE(peers.checkpoints(verifier, first_ends, {}).empty());
}

}  // namespace
}  // namespace keelhold
