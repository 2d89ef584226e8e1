#pragma once

#include "consensus/cut.hpp"
#include "consensus/view_change.hpp"
#include "protocol/limits.hpp"
#include "scenario/longest_delay.hpp"
#include "scenario/stooge.hpp"
#include "sim/agreed_time.hpp"

namespace keelhold::sim {

// Seats 0 and 1 are the attacker's, wardens included. The five others are honest, and the network is calm.
// Under ledger version 2 each names the other as its deputy. Under 3 the relay ends at the second handover.
class Relays : public Scenario, public testing::WithParamInterface<LedgerVersion> {
 protected:
  // With a skew, the attacker dates its handovers early and late by turns.
  void begin_relay(Duration skew) {
    skew_ = skew;
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.seats = 7,
                     .opening = opening,
                     .min_handover_gap = 0s,
                     .checkpoint_blocks = 4096,
                     .opening_version = GetParam()}));
    ASSERT_TRUE(settles());
    replica(2).runtime().options().skew = skew;
    stage().run_for(1s);
    // Each has its next process linked in advance.
    for (Seat seat = 0; seat < 2; ++seat) {
      for (u64 incarnation = 1; incarnation < 3; ++incarnation)
        stooges_[seat].push_back(std::make_unique<Stooge>(stage(), seat, Incarnation{incarnation}));
    }
    stage().run_for(200ms);
    for (Seat seat = 0; seat < 2; ++seat) machines(seat).cut_power();
    stage().run_for(100ms);
    ASSERT_EQ(report(2).view, View{});
  }

  void TearDown() override {
    for (auto& of_seat : stooges_) of_seat.clear();
    Scenario::TearDown();
  }

  // False once the attacker has lost the lead. An epoch has 65 blocks, so a seat hands over once in 130.
  bool lead_one_epoch(bool hands_over) {
    const Epoch epoch = report(2).epoch;
    const auto seat = static_cast<Seat>(epoch.value % 2);
    Stooge& leader = *stooges_[seat].front();
    Stooge& accomplice = *stooges_[1 - seat].front();
    const Incarnation own = leader.identity.incarnation();
    const LaneId lane{seat};
    const SharedBatch batch = make_batch(header_after(epoch, {lane, {leader.identity.lease.terms.number, 1}}),
                                         {stage().keys.request(HandoverOrder{seat, own, own + 1})});
    leader.say(batch);

    // Three honest summaries and two of the attacker's. So only what the attacker lists is certified.
    const auto certificate = [&](std::vector<LaneAck> lanes) {
      // The block then bears the latest honest time, or the earliest.
      const Duration off = skew_ > 0s ? 1min : 0min;
      const Time time = stage().now() + ((epoch.value + 1) / 2 % 2 == 0 ? off : -off);
      const Summary summary{epoch, 1, time, std::move(lanes)};
      Summaries summaries;
      for (const auto& of_seat : stooges_) {
        summaries.push_back(std::make_shared<const SignedSummary>(
            summary, of_seat.front()->identity.endorse(stage().cluster(), digest_of(summary))));
      }
      for (Seat honest = 2; honest < 5; ++honest) summaries.push_back(leader.summaries.at(honest));
      return summaries;
    };
    const auto is_listed = [&] {
      return std::ranges::all_of(std::array<Seat, 3>{2, 3, 4}, [&](Seat honest) {
        return leader.summaries.contains(honest) && lists(leader.summaries[honest]->summary, batch->tip());
      });
    };
    if (!before_the_answer(is_listed)) return false;
    const Summaries empty = certificate({});
    const Summaries with_handover = certificate({{lane, batch->run, 1, {batch->digest()}}});

    const Height start = report(2).executed;
    Time date;
    for (Height height = start + 1; height <= start + 65; ++height) {
      if (!before_the_answer([&] { return report(2).executed + limits::pipeline_depth >= height; }))
        return false;
      const Summaries& summaries = hands_over && height == start + 65 ? with_handover : empty;
      const Block block{epoch,
                        height,
                        agreed_time(stage().cluster(), summaries),
                        seat,
                        static_cast<Seat>(1 - seat),
                        certified_tips(stage().cluster(), summaries)};
      date = block.time;
      const Ballot ballot = ballot_of(View{}, block);
      const auto vote_of = [&](const Stooge& one) {
        return stage().cluster().sign(one.identity.key, digest_of(ballot));
      };
      leader.say(Proposal{View{}, block, summaries, vote_of(leader)});
      // With the fast clock's vote, that makes the others adopt a block whose date they have not reached.
      if (skew_ > 0s) accomplice.say(Prepare{ballot, vote_of(accomplice), block});
    }
    if (!before_the_answer([&] { return report(2).executed >= start + 65; }) || report(2).view != View{})
      return false;
    if (report(2).epoch == epoch) return true;
    handover_dates.push_back(date);
    stooges_[seat].pop_front();
    stooges_[seat].push_back(std::make_unique<Stooge>(stage(), seat, own + 2));
    return true;
  }

  // Returns how long it took.
  Duration expect_a_payment(bool hands_over) {
    const auto is_answered = [&] { return member().is_answered(never); };
    const Time began = stage().now();
    const Time end = began + 20s;
    pay();
    while (stage().now() < end && !is_answered() && lead_one_epoch(hands_over)) {
    }
    if (stage().now() < end) (void)eventually(is_answered, end - stage().now());
    EXPECT_TRUE(is_answered()) << "after 20 s, " << report(2).epoch.value << " epochs and "
                               << report(2).view_changes << " changes of view";
    return stage().now() - began;
  }

  std::vector<Time> handover_dates;

 private:
  // Within a second.
  bool before_the_answer(const std::function<bool()>& holds) {
    return eventually([&] { return holds() || member().is_answered(never); }, 1s) && holds();
  }

  Duration skew_{};
  std::array<std::deque<std::unique_ptr<Stooge>>, 2> stooges_;
};

}  // namespace keelhold::sim
