// R24: more than f wardens are replaced at once, so no new replica can be seated without the old ones.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class ManyNewWardens : public Scenario {
 protected:
  ManyNewWardens() {
    begin_with_doors(60s);
    EXPECT_TRUE(settles());
  }

  void replace(std::initializer_list<Seat> seats) {
    for (const Seat seat : seats) {
      wardens_ = stage().keys.replace_warden(seat, wardens_.list);
      machines(seat).replace_warden(TestCluster::later_warden_key(seat, machines(seat).term() + 1), wardens_);
    }
  }

  bool all_seat_their_own() {
    return eventually([&] {
      return std::ranges::all_of(world().seats, [&](const auto& seat) {
        return term_of(seated(seat->seat())) == seat->term() && seat->is_voting();
      });
    });
  }

 private:
  SignedWardenList wardens_;
};

TEST_F(ManyNewWardens, AllAreReplacedAfterEveryLeaseHasEnded) {
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).cut_power();
  stage().run_for(2 * lease());
  replace({0, 1, 2, 3});
  for (Seat seat = 0; seat < 4; ++seat) machines(seat).boot();
  EXPECT_TRUE(all_seat_their_own());
  EXPECT_TRUE(settles());
}

TEST_F(ManyNewWardens, AreReplacedAgainBeforeTheyHaveResumedAnything) {
  replace({1, 2});
  stage().run_for(5s);
  replace({1, 2});
  EXPECT_TRUE(all_seat_their_own());
  EXPECT_TRUE(settles());
}

TEST_F(ManyNewWardens, ASeatIsNotWholeWhileALeaseOnAnInheritedDiskIsLive) {
  Time last_ends;
  machines(1).on_lease = [&last_ends](const Lease& granted) {
    if (term_of(granted.terms.incarnation) == 0) last_ends = granted.terms.expires;
  };
  // Until the news of the replacements has long spread.
  drop([](Seat from, Seat to, const PeerMessage& /*message*/) { return from != to; });
  replace({1, 2});
  stage().run_for(2 * lease());
  ASSERT_TRUE(eventually([&] { return last_ends > stage().now() + lease() - 1s; }, 2 * lease()));
  heal();
  ASSERT_TRUE(all_seat_their_own());
  EXPECT_TRUE(eventually([&] { return machines(1).warden()->window_of_vulnerability().has_passed(24h); },
                         2 * lease()));
  EXPECT_GT(stage().now(), last_ends);
  machines(1).on_lease = nullptr;
}

class NewWardensAtAHandover : public ManyNewWardens, public testing::WithParamInterface<int> {};

TEST_P(NewWardensAtAHandover, LoseNothing) {
  const Incarnation before = seated(1);
  rebuild(1);
  ASSERT_TRUE(eventually(
      [&] { return seated(1) > before || machines(1).warden()->status().rebuild_step == "handing over"; }));
  pay();
  stage().run_for(GetParam() * 1ms);
  replace({0, 1});
  EXPECT_TRUE(all_seat_their_own());
  EXPECT_TRUE(settles());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, NewWardensAtAHandover, testing::Values(0, 2, 4, 8, 16, 64, 256));

}  // namespace
}  // namespace keelhold::sim
