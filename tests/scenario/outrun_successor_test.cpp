// Hostile seats that stay within their lanes' quota, and answer each fetch just in time, must not keep a
// successor or a paused member from catching up.

#include "consensus/cut.hpp"
#include "scenario/scenario.hpp"
#include "storage/first_disk.hpp"

namespace keelhold::sim {
namespace {

// The last f seats are the attacker's, wardens included. They vote honestly. The network loses nothing, and
// reading, sending and executing take no simulated time, which flatters the successor.
class SoakOutrunSuccessors : public Scenario {
 protected:
  static constexpr Seat rebuilt = 1;

  void begin_apart(Seat seats, Duration round_trip) {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan(
        {.seats = seats, .opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000}));
    one_way_ = round_trip / 2;
    stage().network.weather.shortest_delay = one_way_;
    stage().network.weather.longest_delay = one_way_ + 400us;
    honest_ = static_cast<Seat>(stage().cluster().quorum());
    executed_.resize(seats);
    for (Seat seat = honest_; seat < seats; ++seat) take_over(seat);
    stage().on_send = [this](const FakeNode& from, const PeerMessage& message) {
      const auto* attestation = as<Attestation>(message);
      if (attestation == nullptr || from.lease().terms.incarnation != first_incarnation) return;
      blocks_[attestation->block.height] = attestation->block;
      raise_tips(executed_[from.lease().terms.seat], attestation->block.tips);
    };
    stage().run_for(2s);
  }

  // The honest replicas hold them to their seats' quotas.
  void fill_hostile_lanes(std::size_t transfers_per_request = 1024) {
    for (Seat seat = honest_; seat < stage().cluster().seats(); ++seat)
      fill_doors_lanes(seat, 12, 1, transfers_per_request);
  }

  void fill_doors_lanes(Seat seat, u8 doors, u64 batches_in_flight,
                        std::size_t transfers_per_request = 1024) {
    constexpr GatewayId stranger = 99;  // any key makes a request authentic
    full_.assign(4, idle_transfers(stage().keys, stranger, transfers_per_request));
    in_flight_ = batches_in_flight;
    for (u8 slot = 1; slot <= doors; ++slot) {
      LeaseTerms terms = replica(seat).lease().terms;
      terms.role = Role::door;
      terms.slot = slot;
      const Lease lease = grant_lease(stage().cluster(), TestCluster::warden_key(seat), terms);
      write(lanes_.emplace_back(Lane{lease, {{seat, slot}, {terms.number, 1}}}), {ledger_read({})});
    }
  }

  // Each hostile replica answers a FetchContents with one block, just before it would count as failed.
  void answer_just_in_time() {
    const Duration hold = 100ms + 3 * 2 * one_way_ - 3ms;
    for (Seat seat = honest_; seat < stage().cluster().seats(); ++seat) {
      Process& process = replica(seat);
      process.hooks.from_peer = [this, hold, &process](PeerId from, PeerMessage& message) {
        const auto* fetch = as<FetchContents>(message);
        if (fetch == nullptr) return true;
        Contents reply{.ends_reply = true};
        for (const Tip& tip : blocks_[fetch->first].tips) {
          if (sent_.contains(tip.digest)) reply.batches.push_back(sent_[tip.digest]);
        }
        process.runtime().post(
            hold, [&process, from, reply] { process.node().send_to(from, RecoveryMessage(reply)); });
        return false;
      };
    }
  }

  testing::AssertionResult is_rebuilt_within(Duration limit) {
    pay();
    run_for(5500ms);
    EXPECT_TRUE(member().is_answered(never)) << "the cluster is not serving";
    rebuild(rebuilt);
    std::string lags;
    const std::size_t bytes_before = bytes_;
    for (Duration passed = 1s; passed <= limit; passed += 1s) {
      run_for(1s);
      if (seated(rebuilt) > first_incarnation) return testing::AssertionSuccess();
      const auto successor = machines(rebuilt).warden()->status().successor;
      if (passed % 5s == 0s && successor && successor->replica) {
        lags += fmt::format(" {} at {} s;", report(0).executed.value - successor->replica->executed.value,
                            passed / 1s);
      }
    }
    return testing::AssertionFailure()
           << "the hostile lanes carried " << (bytes_ - bytes_before) / (limit / 1us)
           << " MB a second. Blocks that the successor was behind:" << lags;
  }

  // The member that is left out is paused for a second. In the end the hostile seats stop voting, and it is
  // needed.
  Duration outage_after(Duration attack) {
    run_for(1s);
    replica(*left_out_).runtime().pause_for(1s);
    run_for(attack);
    std::cout << "seat 2 is " << report(0).executed.value - report(2).executed.value << " blocks behind\n";
    for (Seat seat = honest_; seat < stage().cluster().seats(); ++seat) {
      Process& process = replica(seat);
      process.hooks.send_to_peer = [&process](PeerId to, const PeerMessage& message) {
        if (is<Standing>(message)) process.node().send_to(to, message);
      };
    }
    stage().run_for(200ms);
    const Time start = stage().now();
    pay();
    EXPECT_TRUE(eventually([&] { return member().is_answered(never); }, 5min));
    return stage().now() - start;
  }

  void leave_out(Seat member) {
    left_out_ = member;
    drop([this](Seat from, Seat to, const PeerMessage& message) {
      return from >= honest_ && to == left_out_ && is<SharedBatch>(message);
    });
  }

 private:
  struct Lane {
    Lease lease;
    Tip end;
  };

  void run_for(Duration length) {
    for (Duration passed{}; passed < length; passed += 1ms, stage().run_for(1ms)) {
      for (Lane& lane : lanes_) {
        const auto has_room = [&](const Tips& tips) {
          return lane.end.number < tip_in(tips, lane.end.lane).number + in_flight_;
        };
        if (std::ranges::count_if(executed_, has_room) >= std::ssize(executed_) - (left_out_ ? 1 : 0))
          write(lane, full_);
      }
    }
  }

  // To the members, and not to the successor.
  void write(Lane& lane, const std::vector<Request>& requests) {
    const SharedBatch batch = make_batch(header_after(Epoch{}, lane.end), requests);
    lane.end = batch->tip();
    sent_[batch->digest()] = batch;
    bytes_ += batch->bytes();
    for (Seat to = 0; to < stage().cluster().seats(); ++to) {
      if (to == left_out_) continue;
      Process& process = replica(to);
      process.runtime().post(one_way_, [&process, link = --link_, lease = lane.lease, batch] {
        process.replica()->on_peer_up(link, lease);
        process.replica()->on_peer_message(link, OrderingMessage(batch));
        process.replica()->on_peer_down(link);
      });
    }
  }

  Duration one_way_{};
  Seat honest_ = 0;
  u64 in_flight_ = 1;
  std::optional<Seat> left_out_;
  std::vector<Lane> lanes_;
  std::vector<Request> full_;
  std::vector<Tips> executed_;  // by seat
  std::map<Height, Block> blocks_;
  std::map<Digest, SharedBatch> sent_;
  std::size_t bytes_ = 0;
  PeerId link_ = ~PeerId{0};
};

TEST_F(SoakOutrunSuccessors, ControlFullLanesAloneKeepNoneBack) {
  begin_apart(4, 30ms);
  fill_hostile_lanes();
  EXPECT_TRUE(is_rebuilt_within(30s));
}

TEST_F(SoakOutrunSuccessors, ControlLateAnswersAloneKeepNoneBack) {
  begin_apart(4, 30ms);
  fill_hostile_lanes(100);
  answer_just_in_time();
  EXPECT_TRUE(is_rebuilt_within(30s));
}

// As far apart as the furthest sites in docs/internals/separate-machines.md.
TEST_F(SoakOutrunSuccessors, OneSeatOfFourKeepsNoneBack) {
  begin_apart(4, 30ms);
  fill_hostile_lanes();
  answer_just_in_time();
  EXPECT_TRUE(is_rebuilt_within(30s));
}

TEST_F(SoakOutrunSuccessors, TwoSeatsOfSevenKeepNoneBack) {
  begin_apart(7, 4ms);
  fill_hostile_lanes();
  answer_just_in_time();
  EXPECT_TRUE(is_rebuilt_within(15s));
}

// Every replica and warden behaves honestly here. Of eight doors, one is honest.
TEST_F(SoakOutrunSuccessors, DoorsAloneKeepNoneBack) {
  begin_apart(4, 30ms);
  for (Seat seat = 0; seat < 4; ++seat) fill_doors_lanes(seat, seat == rebuilt ? 1 : 2, 5);
  EXPECT_TRUE(is_rebuilt_within(15s));
}

TEST_F(SoakOutrunSuccessors, ControlAMemberThatWasPausedCatchesUpIfAllAnswerAtOnce) {
  begin_apart(4, 30ms);
  leave_out(2);
  fill_hostile_lanes();
  EXPECT_LT(in_seconds(outage_after(30s)), 5);
}

// The outage grows with the length of the attack.
TEST_F(SoakOutrunSuccessors, AMemberThatWasPausedCatchesUpAndTheServiceGoesOn) {
  begin_apart(4, 30ms);
  leave_out(2);
  fill_hostile_lanes();
  answer_just_in_time();
  EXPECT_LT(in_seconds(outage_after(30s)), 5);
}

}  // namespace
}  // namespace keelhold::sim
