// An honest seat gets no successor, so its lease runs out. Meanwhile a hostile follower must neither stall
// payments nor depose honest leaders.

#include "scenario/longest_delay.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class BesideAnEndingLease : public Scenario {
 protected:
  static constexpr Seat overdue = 3;

  // Returns 11 s before the lease ends.
  void SetUp() override {
    begin_with_doors(60s);
    const Incarnation last = seated(overdue);
    stage().network.lets_through = [=](const FakeNode&, const FakeNode& to, const PeerMessage&) {
      const LeaseTerms& terms = to.lease().terms;
      return !(terms.seat == overdue && terms.role == Role::replica && terms.incarnation > last);
    };
    end_ = replica(overdue).lease().terms.expires;
    stage().run_for(end_ - 11s - stage().now());
    hostile_ = static_cast<Seat>((report(0).leader + 2) % 3);
    witness_ = static_cast<Seat>((hostile_ + 2) % 3);
  }

  // Its summaries list nothing. They go under ever new leases of the length that is chosen for the listener,
  // if any is. It complains of every leader, and does nothing else.
  void speak_under(std::function<std::optional<Duration>(Seat listener)> length_for) {
    Process& process = take_over(hostile_);
    process.hooks.send_to_peer = [=, this, &process](PeerId peer, const PeerMessage& message) {
      const FakeNode* to = process.node().peer(peer);
      if (to == nullptr || to->lease().terms.role != Role::replica) return;
      const Seat seat = to->lease().terms.seat;
      if (const auto* honest = as<Progress>(message)) {
        Progress progress = *honest;
        progress.wish = progress.view + 1;
        return process.node().send_to(peer, OrderingMessage(progress));
      }
      const auto* summary = as<SharedSummary>(message);
      if (summary == nullptr || to->lease().terms.incarnation != seated(seat)) return;
      if (const auto length = length_for(seat)) tell(seat, (*summary)->summary, *length);
    };
  }

  std::optional<Duration> only_for_the_leader(Seat listener) {
    return listener == report(witness_).leader ? std::optional(lease() / 2) : std::nullopt;
  }

  // Until a second before the lease ends, by the clock that is furthest ahead.
  void expect_payments_under_one_leader(const std::function<void()>& meanwhile = [] {}) {
    const u64 changes = report(witness_).view_changes;
    Duration longest{};
    for (; stage().now() < end_ - 2s; stage().run_for(100ms)) {
      const Time began = stage().now();
      meanwhile();
      pay();
      EXPECT_TRUE(eventually([&] { return member().is_answered(never); }));
      longest = std::max(longest, stage().now() - began);
    }
    EXPECT_LT(in_seconds(longest), 0.5);
    EXPECT_EQ(report(witness_).view_changes - changes, 0U);
    replica(hostile_).hooks = {};
  }

  // A batch that has no predecessor, so that the honest replicas list the bare opening of its run.
  void open_a_run() {
    Process& process = replica(hostile_);
    const Tip missing{{hostile_}, {process.lease().terms.number, ++attempt_}, 1};
    const SharedBatch batch = make_batch(header_after(report(witness_).epoch, missing),
                                         {stage().keys.read_request(1, {ReadMember{}})});
    process.node().send(process.node().peers(), OrderingMessage(batch));
  }

  // Only the witness and the overdue seat get the batch. Only the witness gets summaries that list it, under
  // a lease that ends just after the honest one. The others get empty ones, under a long lease.
  void certify_a_batch_only_for_the_witness() {
    speak_under([this](Seat listener) {
      return listener == witness_ ? end_ + 100ms - replica(witness_).runtime().now() : lease() / 2;
    });
    Process& process = replica(hostile_);
    const Tip opening{{hostile_}, {process.lease().terms.number, ++attempt_}};
    const SharedBatch batch = make_batch(header_after(report(witness_).epoch, opening),
                                         {stage().keys.read_request(1, {ReadMember{}})});
    for (const PeerId peer : process.node().peers()) {
      const Seat seat = process.node().peer(peer)->lease().terms.seat;
      if (seat == witness_ || seat == overdue) process.node().send_to(peer, OrderingMessage(batch));
    }
    LaneAck& ack = listed_for_the_witness_.emplace_back(LaneAck{opening.lane, opening.run, 1});
    ack.digests.push_back(batch->tip().digest);
  }

  Seat witness_ = 0;  // an honest follower

 private:
  struct Link {
    std::optional<Identity> identity;
    PeerId id = ~PeerId{0};
  };

  void tell(Seat seat, Summary summary, Duration length) {
    Process& listener = replica(seat);
    Link& link = links_[seat];
    link.identity = stage().keys.identity(hostile_, Role::replica, seated(hostile_),
                                          listener.runtime().now() + length - lease());
    listener.replica()->on_peer_up(link.id - 1, link.identity->lease);
    listener.replica()->on_peer_down(link.id--);
    summary.lanes.clear();
    if (seat == witness_) summary.lanes = listed_for_the_witness_;
    const Endorsement endorsement = link.identity->endorse(stage().cluster(), digest_of(summary));
    listener.replica()->on_peer_message(
        link.id, OrderingMessage(std::make_shared<const SignedSummary>(summary, endorsement)));
    listener.runtime().wake();
  }

  Seat hostile_ = 0;
  Time end_;
  u32 attempt_ = 1000;
  std::map<Seat, Link> links_;
  std::vector<LaneAck> listed_for_the_witness_;
};

TEST_F(BesideAnEndingLease, ControlAFollowerTalksToAll) {
  speak_under([this](Seat) { return lease() / 2; });
  expect_payments_under_one_leader();
}

TEST_F(BesideAnEndingLease, AFollowerThatTalksOnlyToTheLeaderDeposesNobody) {
  speak_under([this](Seat listener) { return only_for_the_leader(listener); });
  expect_payments_under_one_leader();
}

TEST_F(BesideAnEndingLease, NorWithRunsThatItOnlyOpens) {
  speak_under([this](Seat listener) { return only_for_the_leader(listener); });
  expect_payments_under_one_leader([this] { open_a_run(); });
}

TEST_F(BesideAnEndingLease, NorWithABatchThatOnlyItsOwnEndingLeaseCertifies) {
  stage().run_for(6s);
  certify_a_batch_only_for_the_witness();
  expect_payments_under_one_leader();
}

// The leader's clock is behind the others', so they refuse a proposal that quotes the follower's lease.
TEST_F(BesideAnEndingLease, AShorterLeaseIsNotQuotedWithIt) {
  const Seat leader = report(witness_).leader;
  for (Seat seat = 0; seat < 4; ++seat) replica(seat).runtime().options().skew = seat == leader ? 0ms : 500ms;
  speak_under([=](Seat listener) { return listener == leader ? std::optional(200ms) : std::nullopt; });
  expect_payments_under_one_leader();
}

}  // namespace
}  // namespace keelhold::sim
