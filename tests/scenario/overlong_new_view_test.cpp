// However many lanes the last blocks used, a NewView must be short enough to be sent.

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {
namespace {

// The first f seats are the attacker's, wardens included, and so are the doors of all the others.
class OverlongNewViews : public Scenario {
 protected:
  void attack(Seat seats, u8 doors_of_an_honest_seat) {
    begin(seats);
    const Cluster& cluster = stage().cluster();
    const auto f = static_cast<Seat>(cluster.f());
    stage().run_for(300ms);
    std::map<Seat, SharedSummary> newest;
    for (Seat seat = 0; seat < f; ++seat)
      take_over(seat).hooks.send_to_peer = [](PeerId, const PeerMessage&) {};
    Process& leader = replica(0);
    leader.hooks.from_peer = [&](PeerId /*from*/, PeerMessage& message) {
      if (const auto* summary = as<SharedSummary>(message)) newest[(*summary)->endorsement.seat()] = *summary;
      return false;
    };
    for (Seat seat = f; seat < seats; ++seat) drop_what_the_mesh_would_not_send(replica(seat));

    PeerId link = ~PeerId{0};
    for (Seat seat = 0; seat < seats; ++seat) {
      const std::size_t slots = seat < f ? limits::lanes_per_seat - 1 : doors_of_an_honest_seat;
      for (u8 slot = 1; slot <= slots; ++slot) write_one_batch(seat, slot, --link);
    }
    stage().run_for(20ms);

    Summaries certificate;
    for (Seat seat = f; seat < seats; ++seat) certificate.push_back(newest.at(seat));
    leader.hooks.from_peer = [](PeerId, PeerMessage&) { return false; };
    const Height start = report(f).executed;
    for (Height height = start + 1; height <= start + limits::pipeline_depth; ++height) {
      const Block block{Epoch{}, height, agreed_time(cluster, certificate),
                        0,       1,      certified_tips(cluster, certificate)};
      const Signature vote = cluster.sign(leader.identity().key, digest_of(ballot_of(View{}, block)));
      leader.node().send(leader.node().peers(), OrderingMessage(Proposal{View{}, block, certificate, vote}));
    }
    ASSERT_TRUE(eventually([&] { return report(f).executed == start + limits::pipeline_depth; }, 1s));
    stage().run_for(20ms);

    // The attacker says no more. One of the others must lead.
    const Request read = stage().keys.read_request(1, {ReadMember{}});
    submit(f, TestCluster::gateway_key(1), read);
    EXPECT_TRUE(eventually([&] { return result_of(read).has_value(); }, 3s))
        << "after " << bytes_.size() << " NewViews, the last of "
        << (bytes_.empty() ? 0 : bytes_.rbegin()->second) << " bytes";
  }

 private:
  // As Mesh::send does. The simulator's own network would assert instead.
  void drop_what_the_mesh_would_not_send(Process& process) {
    process.hooks.send_to_peer = [this, &process](PeerId peer, const PeerMessage& message) {
      const NewView* new_view = as<NewView>(message);
      if (new_view != nullptr && !bytes_.contains(new_view->view))
        bytes_[new_view->view] = encoded_size(message);
      if (new_view == nullptr || bytes_[new_view->view] <= limits::peer_message_bytes)
        process.node().send_to(peer, message);
    };
  }

  void write_one_batch(Seat seat, u8 slot, PeerId link) {
    LeaseTerms terms = replica(seat).lease().terms;
    terms.role = Role::door;
    terms.slot = slot;
    const Lease lease = grant_lease(stage().cluster(), TestCluster::warden_key(seat), terms);
    const SharedBatch batch =
        make_batch(header_after(Epoch{}, {{seat, slot}, {terms.number, 1}}), {ledger_read({})});
    for (auto to = static_cast<Seat>(stage().cluster().f()); to < stage().cluster().seats(); ++to) {
      replica(to).replica()->on_peer_up(link, lease);
      replica(to).replica()->on_peer_message(link, OrderingMessage(batch));
      replica(to).replica()->on_peer_down(link);
      replica(to).runtime().wake();
    }
  }

  std::map<View, std::size_t> bytes_;
};

TEST_F(OverlongNewViews, TheMostSeatsWithEveryLaneInUseGoOn) {
  attack(limits::seats, limits::lanes_per_seat - 1);
}

// At 25 seats with 14 doors each, or at 31 with 2, that attack would stop the cluster for good.
TEST(OverlongNewViewPlans, AreRefused) {
  for (const std::size_t seats : {19, 25, 31}) {
    Genesis genesis = TestCluster().cluster().genesis();
    genesis.seats.resize(seats, genesis.seats.front());
    const auto cluster = Cluster::from(genesis);
    ASSERT_FALSE(cluster);
    EXPECT_EQ(cluster.error().message,
              fmt::format("a cluster has 3f+2k+1 replicas (4, or 6 to 16), not {}", seats));
  }
}

}  // namespace
}  // namespace keelhold::sim
