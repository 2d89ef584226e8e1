// Clocks that are wrong for a while, and then mended.

#include <gmock/gmock.h>

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

using testing::HasSubstr;

constexpr Duration period = 20s;
constexpr Duration year = 365 * 24h;

class WrongClocks : public Scenario {
 protected:
  void set_clocks(std::initializer_list<Seat> seats, Duration skew) {
    for (const Seat seat : seats) {
      machines(seat).set_warden_clock(skew);
      for (const auto& host : machines(seat).hosts()) host->set_clock(skew);
    }
  }

  // Long enough for every seat to hand over.
  void run_a_year_ahead() {
    set_clocks({0, 1, 2, 3}, year);
    member().set_clock(year);
    stage().run_for(15s);
    pay();
    ASSERT_TRUE(eventually([&] { return member().is_answered(never); }));
    set_clocks({0, 1, 2, 3}, 0s);
    member().set_clock(0s);
    ASSERT_GT(newest().time, stage().now() + year - 1min);
  }

  const BlockHeader& newest() { return *stage().watch.newest(); }

  // Empty unless it is raised.
  std::string alarm(Seat seat, std::string_view name) {
    const std::vector<Alarm> alarms = machines(seat).warden()->status().alarms;
    const auto found = std::ranges::find(alarms, name, &Alarm::name);
    return found == alarms.end() ? "" : found->detail;
  }

  bool is_rebuilt_twice(std::initializer_list<Seat> seats, Duration limit = 3 * period) {
    const Roster before = newest().roster;
    std::vector<u64> rebuilds;
    for (Seat seat = 0; seat < 4; ++seat) {
      Warden* warden = machines(seat).warden();
      rebuilds.push_back(warden != nullptr ? warden->status().rebuilds : 0);
    }
    stage().run_for(limit);
    return std::ranges::all_of(seats, [&](Seat seat) {
      return seated(seat) > before[seat] && machines(seat).warden()->status().rebuilds >= rebuilds[seat] + 2;
    });
  }

  bool order(const NumberedCommand& order) {
    const Request request = stage().keys.request(order);
    world().record.signed_serials.insert(order.serial);
    EXPECT_TRUE(eventually([&] { return machines(0).is_voting(); }));
    submit(0, TestCluster::operator_key(0), request);
    EXPECT_TRUE(eventually([&] { return result_of(request).has_value(); }));
    return is_done(result_of(request).value());
  }
};

// Its key could be stolen now, and used once the seat has long been called whole.
TEST_F(WrongClocks, NoLeaseIsPostdatedWhileAtMostTwoFSeatsAreAhead) {
  begin(4, period);
  for (Seat seat = 0; seat < 4; ++seat) {
    machines(seat).on_lease = [&](const Lease& granted) {
      EXPECT_LE(granted.terms.expires, stage().now() + lease()) << name_of(granted);
    };
  }
  set_clocks({3}, 2h);
  restart({3});
  stage().run_for(10s);
  EXPECT_THAT(alarm(3, "clock_wrong"), HasSubstr("seat 3's warden is 7200 s ahead"));
  EXPECT_EQ(alarm(0, "clock_wrong") + alarm(0, "clock_unconfirmed"), "");

  set_clocks({2}, 2h);
  stage().run_for(10s);
  EXPECT_THAT(alarm(0, "clock_unconfirmed"), HasSubstr("seat 2's is 7200 s ahead"));

  set_clocks({2, 3}, 0s);
  EXPECT_TRUE(is_rebuilt_twice({0, 1, 2, 3}));
  EXPECT_EQ(alarm(3, "clock_wrong") + alarm(3, "postdated_lease"), "");
  EXPECT_TRUE(settles());
}

// Two keys, stolen more than a window apart, were both live at one past instant.
TEST_F(WrongClocks, AWardenWhoseClockIsBehindBelievesNoRosterThatEndedKeysAttest) {
  begin(4, 1min);
  const Identity first = take_over(1).identity();
  stage().run_for(lease() + 10s);
  const Identity second = take_over(2).identity();
  const Time both_live = first.lease.terms.expires - 15s;
  ASSERT_TRUE(is_live(stage().cluster(), second.lease, both_live));
  stage().run_for(lease() + 10s);

  constexpr Seat victim = 3;
  Process& door = take_over(victim);
  door.hooks.send_to_caller = [&](CallerId caller, FromDoor message) {
    if (auto* standing = std::get_if<DoorStanding>(&message); standing != nullptr && standing->attested) {
      AttestedHeader forged{standing->attested->header};
      forged.header.roster[victim].value += 1000;
      for (const Identity& key : {first, second})
        forged.endorsements.push_back(key.endorse(stage().cluster(), digest_of(forged.header)));
      standing->attested = forged;
    }
    door.node().send(caller, std::move(message));
  };
  machines(victim).set_warden_clock(both_live - stage().now());
  stage().run_for(10s);
  EXPECT_THAT(alarm(victim, "clock_wrong"), HasSubstr("behind"));
  machines(victim).set_warden_clock(0s);
  EXPECT_TRUE(is_rebuilt_twice({victim}, 2 * lease()));
}

TEST_F(WrongClocks, FWardensThatAreDownStopNoOtherSeatFromStartingOrBeingRebuilt) {
  begin(4, period);
  restart({0, 1, 2, 3});
  machines(3).cut_power();
  ASSERT_TRUE(waits_for_the_word({0, 1, 2}));
  EXPECT_TRUE(is_rebuilt_twice({0, 1, 2}));
  EXPECT_TRUE(settles());
}

TEST_F(WrongClocks, AHostWhoseClockIsWrongIsNamedAndServesNothing) {
  begin();
  Host& spare = *machines(1).hosts()[1];
  spare.set_clock(10min);
  stage().run_for(2s);
  EXPECT_THAT(alarm(1, "clock_wrong"), HasSubstr("host 1/1 is 600 s ahead"));
  const Incarnation before = seated(1);
  rebuild(1);
  ASSERT_TRUE(eventually([&] { return seated(1) > before; }));
  EXPECT_NE(machines(1).incumbent()->host, &spare);
}

// Both clocks end at the limit of the skew, so each report of the host seems older than the tolerance.
TEST_F(WrongClocks, AHostThatRefusedALeaseIsNamedOnlyUntilItTakesOne) {
  begin(4, period);
  Host& spare = *machines(1).hosts()[1];
  const auto is_seated_there = [&] { return machines(1).incumbent().value().host == &spare; };
  spare.set_clock(-limits::clock_skew - 500ms);
  machines(1).set_warden_clock(limits::clock_skew);
  ASSERT_TRUE(eventually([&] { return !alarm(1, "clock_wrong").empty(); }, 3min));
  stage().run_for(3 * period);
  EXPECT_THAT(alarm(1, "clock_wrong"), HasSubstr("host 1/1"));

  spare.set_clock(-limits::clock_skew);
  ASSERT_TRUE(eventually(is_seated_there, 3min));
  EXPECT_EQ(alarm(1, "clock_wrong"), "");
}

TEST_F(WrongClocks, RebuildsGoOnAfterAllClocksWereAheadAndTheOperatorsSetTheTimeRight) {
  begin(4, period);
  run_a_year_ahead();
  EXPECT_TRUE(is_rebuilt_twice({0, 1, 2, 3}, 4 * period));
  EXPECT_THAT(alarm(0, "ledger_time_ahead"), HasSubstr("ahead of the wardens' clocks"));

  EXPECT_TRUE(order(numbered_command(1, SetTime{stage().now() - 1h})));
  EXPECT_TRUE(settles());
  EXPECT_EQ(newest().era, 1U);
  EXPECT_LE(newest().time, stage().now());
  EXPECT_GT(newest().time, stage().now() - 1min);
  stage().run_for(1s);
  EXPECT_EQ(alarm(0, "ledger_time_ahead"), "");
}

TEST_F(WrongClocks, AWardenThatPostdatedALeaseSaysSoUntilItIsReplaced) {
  begin(4, period);
  run_a_year_ahead();
  stage().run_for(4 * period);
  restart({1});
  stage().run_for(period);
  EXPECT_NE(alarm(1, "postdated_lease"), "");
  EXPECT_FALSE(machines(1).warden()->window_of_vulnerability().length);

  machines(1).replace_warden(TestCluster::later_warden_key(1, 1), stage().keys.replace_warden(1));
  ASSERT_TRUE(eventually([&] { return term_of(seated(1)) == 1; }));
  EXPECT_EQ(alarm(1, "postdated_lease"), "");
  // Until the other seats' leases all carry the news, the postdated ones still count beside them.
  EXPECT_FALSE(machines(1).warden()->window_of_vulnerability().length);
  // They may sign for a moment more on an earlier reading of the clocks.
  stage().run_for(lease() + 5s);
  EXPECT_FALSE(machines(1).warden()->window_of_vulnerability().length);
  stage().run_for(2s);
  EXPECT_TRUE(machines(1).warden()->window_of_vulnerability().has_passed(2 * lease()));
}

// The hostile seat dates its summaries decades ahead, so that the second of two wrong clocks is the 2f + 1st
// latest. With one wrong clock it gains nothing.
TEST_F(WrongClocks, AHostileSeatAndTwoClocksThatStepForAMomentStopNoRebuild) {
  begin();
  rebuild(2);
  ASSERT_TRUE(eventually([&] { return seated(2) > Incarnation{1} && machines(2).is_voting(); }));
  Process& liar = take_over(3);
  liar.hooks.send_to_peer = [&](PeerId peer, const PeerMessage& message) {
    const auto* own = as<SharedSummary>(message);
    if (own == nullptr) return liar.node().send_to(peer, message);
    Summary summary = (*own)->summary;
    summary.time += 50 * year;
    const Endorsement endorsement = liar.identity().endorse(stage().cluster(), digest_of(summary));
    liar.node().send_to(peer, OrderingMessage(std::make_shared<const SignedSummary>(summary, endorsement)));
  };
  const auto step_clocks = [&](std::initializer_list<Seat> seats) {
    std::vector<Host*> hosts;
    for (const Seat seat : seats) hosts.push_back(machines(seat).incumbent()->host);
    for (Host* honest : hosts) honest->set_clock(10min);
    for (int count = 0; count < 30; ++count, stage().run_for(10ms)) pay();
    for (Host* honest : hosts) honest->set_clock(0s);
  };
  machines(1).incumbent()->host->set_clock(10min);
  for (int count = 0; count < 10; ++count, stage().run_for(10ms)) pay();
  EXPECT_LE(newest().time, stage().now());
  step_clocks({1, 0});
  ASSERT_GT(newest().time, stage().now() + 9min);

  for (int count = 0; count < 3; ++count) {
    const Incarnation before = seated(2);
    rebuild(2);
    ASSERT_TRUE(eventually([&] { return seated(2) > before; }, 10s));
    stage().run_for(2s);
  }
}

}  // namespace
}  // namespace keelhold::sim
