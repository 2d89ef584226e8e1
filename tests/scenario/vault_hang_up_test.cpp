// A hostile vault that hangs up when it is asked for a segment, and calls again, must not starve an emptied
// store. The case `false` is the control.

#include "scenario/stores.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 segments = 250;
// Twice what the honest sources need.
constexpr Duration time_to_refill = 3s;

class VaultHangUps : public StoreScenario, public testing::WithParamInterface<bool> {
 protected:
  // Segments are tiny here. A real one takes an honest vault 38 ms at its serving pace.
  void serve_slices_in(Seat seat, Duration takes) {
    Process& source = *vault(seat).process();
    source.hooks.send_to_peer = [&source, takes](PeerId to, const PeerMessage& message) {
      source.runtime().post(is<Chunks>(message) ? takes : 0ms,
                            [&source, to, message] { source.node().send_to(to, message); });
    };
  }

  // It sends nothing false, and nothing late. One quick answer in 20 keeps it the cheapest source.
  void hang_up_when_asked(Seat seat) {
    serve_slices_in(seat, 8ms);
    Process& hostile = *vault(seat).process();
    hostile.hooks.from_peer = [this, &hostile, asked = u64{0}](PeerId from, PeerMessage& message) mutable {
      const FakeNode* victim = hostile.node().peer(from);
      if (!is<FetchChunks>(message) || victim == nullptr || ++asked < 5 || asked % 20 == 0) return true;
      ++hang_ups;
      stage().network.reset_links([&](const FakeNode& one, const FakeNode& other) {
        return (&one == victim && &other == &hostile.node()) || (&other == victim && &one == &hostile.node());
      });
      return false;
    };
  }

  u64 hang_ups = 0;
};

TEST_P(VaultHangUps, AnEmptiedStoreFillsAgainInTime) {
  begin_with_segments(calm_plan({.opening = opening}), segments);

  for (const Seat seat : {0, 2, 3}) serve_slices_in(seat, 38ms);
  if (GetParam()) hang_up_when_asked(0);
  // Of sources that cost the same the first linked is asked, and an attacker calls first.
  const u64 cut = stage().add_cut([](Site from, Site to) {
    const auto is_later = [](Site one, Site other) {
      return seat_of(one) == 1 && one % sites_per_seat >= 3 && one != warden_site(1) && seat_of(other) > 1;
    };
    return is_later(from, to) || is_later(to, from);
  });
  const auto room = vault(1);
  room.host->crash(room.bay, "it crashed");
  store(1).wipe();
  ASSERT_TRUE(eventually([&] { return !vaults(1).empty() && !vault(1).process()->node().peers().empty(); }));
  stage().run_for(5ms);
  stage().remove_cut(cut);

  EXPECT_TRUE(becomes_whole(1, time_to_refill))
      << "after " << hang_ups << " hang-ups, beside two honest sources";
  EXPECT_EQ(hang_ups > 0, GetParam());
}

INSTANTIATE_TEST_SUITE_P(IsHostile, VaultHangUps, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::sim
