// A hostile vault that hangs up when it is asked for a segment, and calls again, must not starve an emptied
// vault. The case `false` is the control.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

constexpr u64 segments = 250;
// A segment in 156 ms, so all of them in 39 s.
constexpr u64 copy_rate = 8'000;
// The default copy rate fills a shard in half of the slack.
constexpr Duration slack = 2 * 43s;

class VaultHangUps : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  SeatMachines::Room vault_of(Seat seat) {
    for (const auto& room : machines(seat).rooms())
      if (room.process() != nullptr && room.process()->vault() != nullptr) return room;
    throw std::runtime_error("no vault");
  }

  u64 held(Seat seat) {
    u64 most = 0;
    for (const DiskStatus& copy : machines(seat).warden()->status().shards)
      if (copy.vault) most = std::max(most, copy.vault->held_below);
    return most;
  }

  // Segments are tiny here. A real one takes an honest vault 38 ms at its serving pace.
  void serve_slices_in(Seat seat, Duration takes) {
    Process& source = *vault_of(seat).process();
    source.hooks.send_to_peer = [&source, takes](PeerId to, const PeerMessage& message) {
      source.runtime().post(is<Slice>(message) ? takes : 0ms,
                            [&source, to, message] { source.node().send_to(to, message); });
    };
  }

  // It sends nothing false, and nothing late. One quick answer in 20 keeps it the cheapest source.
  void hang_up_when_asked(Seat seat) {
    serve_slices_in(seat, 8ms);
    Process& hostile = *vault_of(seat).process();
    hostile.hooks.from_peer = [this, &hostile, asked = u64{0}](PeerId from, PeerMessage& message) mutable {
      const FakeNode* victim = hostile.node().peer(from);
      if (!is<FetchSlice>(message) || victim == nullptr || ++asked < 5 || asked % 20 == 0) return true;
      ++hang_ups;
      stage().network.reset_links([&](const FakeNode& one, const FakeNode& other) {
        return (&one == victim && &other == &hostile.node()) || (&other == victim && &one == &hostile.node());
      });
      return false;
    };
  }

  u64 hang_ups = 0;
};

TEST_P(VaultHangUps, AnEmptiedVaultFillsAgainWithinTheSlack) {
  Plan plan = calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1'000'000}});
  plan.wardens.copy_bytes_per_second = copy_rate;
  begin(plan);
  for (int file = 0; file < 4; ++file)
    member().pay(std::vector(1000, Payment{.debit = 0, .credit = 1, .amount = 1}));
  ASSERT_TRUE(eventually([&] { return held(0) >= segments && held(1) >= segments; }));
  stage().run_for(5s);

  for (const Seat seat : {0, 2, 3}) serve_slices_in(seat, 38ms);
  if (GetParam()) hang_up_when_asked(0);
  // Of sources that cost the same the first linked is asked, and an attacker calls first.
  const u64 cut = stage().add_cut([](Site from, Site to) {
    const auto is_later = [](Site one, Site other) {
      return seat_of(one) == 1 && one % sites_per_seat >= 3 && one != warden_site(1) && seat_of(other) > 1;
    };
    return is_later(from, to) || is_later(to, from);
  });
  const auto room = vault_of(1);
  room.host->crash(room.bay, "it crashed");
  room.disk().files.wipe();
  room.disk().spoiled = true;
  ASSERT_TRUE(
      eventually([&] { return room.process() != nullptr && !room.process()->node().peers().empty(); }));
  stage().run_for(5ms);
  stage().remove_cut(cut);

  // No shard's turn comes meanwhile.
  stage().run_for(slack);
  EXPECT_GE(held(1), segments) << "after " << hang_ups << " hang-ups, beside two honest sources";
}

INSTANTIATE_TEST_SUITE_P(IsHostile, VaultHangUps, testing::Bool(), testing::PrintToStringParamName());

}  // namespace
}  // namespace keelhold::sim
