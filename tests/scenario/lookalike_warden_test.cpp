// C10: a warden whose key begins like an honest warden's must not spend that one's quota.

#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class LookalikeWardens : public Scenario {
 protected:
  static constexpr Seat victim = 1;
  static constexpr Seat hostile = 3;

  // Seat 3's owner has the operators appoint `key`, and from then on only calls the honest replicas with it.
  bool is_victim_rebuilt_beside(const PublicKey& key) {
    begin_with_doors();
    machines(hostile).hold_warden_down(true);
    machines(hostile).cut_power();
    SignedWardenList wardens{WardenList{}.with_next(hostile, key)};
    for (u16 index = 0; index < stage().cluster().genesis().operator_threshold; ++index) {
      wardens.signatures.push_back(
          {index, stage().cluster().sign(TestCluster::operator_key(index), digest_of(wardens.list))});
    }
    for (Seat seat = 0; seat < hostile; ++seat) machines(seat).warden()->learn(wardens);
    FakeRuntime runtime(stage().scheduler);
    Caller herald(stage(), runtime, first_outside_site, key, [](const Address&, const FromDoor&) {});
    for (Seat seat = 0; seat < hostile; ++seat)
      herald.send(replica(seat).lease().terms.addresses.door, ShowWardens{wardens});
    stage().run_for(3s);

    // A real replica reads 5,000 probes at a time, so there one write a second does the same.
    FakeNode caller(stage().network, runtime, first_outside_site);
    std::deque<ConnectionId> calls;
    const auto call_for = [&](Duration length) {
      for (Duration passed{}; passed < length; passed += 800us) {
        for (Seat seat = 0; seat < hostile; ++seat) {
          const auto room = machines(seat).incumbent();
          if (!room || room->process() == nullptr) continue;
          calls.push_back(caller.dial(room->disk().last_lease->terms.addresses.door, key,
                                      {[](const PublicKey&) {}, [](const FromDoor&) {}, [] {}}));
        }
        for (; calls.size() > 18; calls.pop_front()) caller.hang_up(calls.front());
        stage().run_for(800us);
      }
    };
    call_for(10s);
    const Incarnation before = seated(victim);
    rebuild(victim);
    for (int second = 0; second < 120 && seated(victim) == before; ++second) call_for(1s);
    const bool is_rebuilt = seated(victim) != before;
    for (const ConnectionId call : calls) caller.hang_up(call);
    EXPECT_TRUE(eventually([&] { return seated(victim) != before; })) << "once the calls end";
    return is_rebuilt;
  }
};

TEST_F(LookalikeWardens, ControlAnyOtherKeyKeepsNoHandoverOut) {
  EXPECT_TRUE(is_victim_rebuilt_beside(TestCluster::later_warden_key(hostile, 1).public_key()));
}

// Making such a key takes 2^31 tries, which is some hours of one core. The fake network asks for no proof.
TEST_F(LookalikeWardens, OneThatSharesFourBytesKeepsNoHandoverOut) {
  PublicKey key = TestCluster::later_warden_key(hostile, 1).public_key();
  std::ranges::copy_n(TestCluster::warden_key(victim).public_key().begin(), 4, key.begin());
  EXPECT_TRUE(is_victim_rebuilt_beside(key));
}

}  // namespace
}  // namespace keelhold::sim
