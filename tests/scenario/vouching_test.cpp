// Attacks through the dates and the leases of summaries.

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// Seat 0 leads, and is hostile. It proposes all that it should, and gives every block the same date.
class BackdatingLeaders : public Scenario {
 protected:
  // The most by which an executed block is dated before it was proposed.
  Duration backdating() {
    begin();
    EXPECT_TRUE(settles());
    stage().run_for(1s);
    Process& process = take_over(0);
    const Time frozen = stage().now();
    process.hooks.send_to_peer = [=, this, &process](PeerId peer, const PeerMessage& message) {
      const auto* honest = as<Proposal>(message);
      if (is<Prepare>(message)) return;
      if (honest == nullptr) return process.node().send_to(peer, message);
      Block block = honest->block;
      block.time = frozen;
      blocks_.try_emplace(block.height, block, stage().now());
      const Signature vote =
          stage().cluster().sign(process.identity().key, digest_of(ballot_of(honest->view, block)));
      process.node().send_to(peer, OrderingMessage(Proposal{honest->view, block, honest->summaries, vote}));
    };
    stage().run_for(200ms);
    const u64 entries = report(2).journal_size;
    u64 step = 0;
    for (const Time end = stage().now() + 10s; stage().now() < end; stage().run_for(1ms)) {
      // A read in every millisecond keeps the summaries coming, as real load does.
      const Request read = stage().keys.read_request(1, {ReadBalance{step}});
      inject(process, TestCluster::gateway_key(1).public_key(), read);
      if (step++ % 100 == 0) pay();
      if (report(2).view != View{}) break;
    }
    EXPECT_GT(report(2).journal_size, entries);
    Duration most{};
    for (const auto& [height, one] : blocks_) {
      if (was_executed(one.first)) most = std::max(most, one.second - one.first.time);
    }
    process.hooks = {};
    return most;
  }

  std::map<Height, std::pair<Block, Time>> blocks_;
};

TEST_F(BackdatingLeaders, GainNoMoreThanClocksMayDiffer) {
  const Duration gained = backdating();
  EXPECT_LE(gained, 5s);
  EXPECT_GT(gained, 4s) << "it was deposed for something else";
  EXPECT_NE(report(2).view, View{});
}

// Honest seat 3 gets no successor, so its lease runs out. A faulty follower keeps sending summaries that
// nobody can pass on, under ever new keys.
class UselessSummaries : public Scenario {
 protected:
  // From 11 s before the lease ends until 1 s before.
  Duration longest_wait() {
    begin_with_doors(60s);
    const Incarnation overdue = seated(3);
    stage().network.lets_through = [=](const FakeNode&, const FakeNode& to, const PeerMessage&) {
      const LeaseTerms& terms = to.lease().terms;
      return !(terms.seat == 3 && terms.role == Role::replica && terms.incarnation > overdue);
    };
    const Time end = replica(3).lease().terms.expires;
    stage().run_for(end - 11s - stage().now());
    const Seat seat = static_cast<Seat>((report(0).leader + 1) % 3);
    Process& process = take_over(seat);
    process.hooks.send_to_peer = [=, this, &process](PeerId peer, const PeerMessage& message) {
      const FakeNode* to = process.node().peer(peer);
      if (to == nullptr || is<Reminder>(message)) return;
      const auto* summary = as<SharedSummary>(message);
      if (summary == nullptr) return process.node().send_to(peer, message);
      const Seat audience = to->lease().terms.seat;
      if (to->lease().terms.role != Role::replica || to->lease().terms.incarnation != seated(audience))
        return;
      Process& listener = replica(audience);
      Link& link = links_[audience];
      if (stage().now() >= link.renew_at) {
        link.renew_at = stage().now() + 100ms;
        link.identity = stage().keys.identity(seat, Role::replica, seated(seat), stage().now() - lease() / 2);
        listener.replica()->on_peer_down(link.id);
        listener.replica()->on_peer_up(--link.id, link.identity->lease);
      }
      const Summary& said = (*summary)->summary;
      const Endorsement bad = link.identity->endorse(stage().cluster(), Digest{});
      listener.replica()->on_peer_message(link.id,
                                          OrderingMessage(std::make_shared<const SignedSummary>(said, bad)));
      listener.runtime().wake();
    };
    Duration longest{};
    for (; stage().now() < end - 1s; stage().run_for(100ms)) {
      const Time began = stage().now();
      pay();
      EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
      longest = std::max(longest, stage().now() - began);
    }
    process.hooks = {};
    return longest;
  }

  struct Link {
    std::optional<Identity> identity;
    PeerId id = ~PeerId{0};
    Time renew_at;
  };
  std::map<Seat, Link> links_;
};

TEST_F(UselessSummaries, BadlySignedUnderEverNewKeysStallNothing) {
  EXPECT_LT(in_seconds(longest_wait()), 0.5);
}

}  // namespace
}  // namespace keelhold::sim
