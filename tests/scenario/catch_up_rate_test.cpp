// A replica that is far behind fetches faster than the lanes' ceiling, whatever one of its sources does.

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

class CatchUpRates : public Scenario {
 protected:
  static constexpr Seat laggard = 2;
  static constexpr Seat hostile = 3;

  // The doors of all seats order 48 MiB that the laggard is not sent. Then the seats move apart.
  void SetUp() override {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.opening = opening, .checkpoint_blocks = 4096, .checkpoint_operations = 300'000}));
    // It measures the network, and learns of no block.
    drop([](Seat, Seat to, const PeerMessage& message) { return to == laggard && !is<Echo>(message); });
    std::vector<Tip> ends;
    for (Seat seat = 0; seat < 4; ++seat) ends.push_back({{seat, 1}, {1, 1}});
    while (bytes_ < 48 * mib) {
      for (Tip& end : ends) write(end);
      stage().run_for(15ms);
    }
    stage().network.weather.shortest_delay = limits::furthest_round_trip / 2;
    stage().network.weather.longest_delay = limits::furthest_round_trip / 2 + 400us;
    stage().run_for(4s);
  }

  // From the first reply on. The hostile source is slow, and then sends nothing.
  void expect_a_quick_fetch(Duration hold) {
    Process& process = take_over(hostile);
    process.hooks.from_peer = [hold, &process](PeerId from, PeerMessage& message) {
      const auto* fetch = as<FetchContents>(message);
      if (fetch == nullptr) return true;
      process.runtime().post(hold, [&process, from, slot = fetch->slot] {
        process.node().send_to(from, RecoveryMessage(Contents{.ends_reply = true, .slot = slot}));
      });
      return false;
    };
    std::size_t fetched = 0;
    replica(laggard).hooks.from_peer = [&](PeerId /*from*/, PeerMessage& message) {
      if (const auto* contents = as<Contents>(message)) {
        for (const SharedBatch& batch : contents->batches) fetched += batch->bytes();
      }
      return true;
    };
    heal();
    const Height head = report(1).executed;
    ASSERT_TRUE(eventually([&] { return fetched > 0; }));
    const Time began = stage().now();
    EXPECT_TRUE(eventually([&] { return report(laggard).executed >= head; }));
    replica(laggard).hooks = {};
    EXPECT_GT(bytes_ / ((stage().now() - began) / 1us), limits::ordered_bytes_per_microsecond);
    EXPECT_LT(fetched, bytes_ + 4 * kib) << "each batch once";
  }

 private:
  // As a door.
  void write(Tip& end) {
    constexpr GatewayId stranger = 99;  // any key makes a request authentic
    LeaseTerms terms = replica(end.lane.seat).lease().terms;
    terms.role = Role::door;
    terms.slot = end.lane.slot;
    terms.number = end.run.lease;
    const Lease lease = grant_lease(stage().cluster(), TestCluster::warden_key(terms.seat), terms);
    if (requests_.empty()) requests_.assign(4, idle_transfers(stage().keys, stranger, 1024));
    const SharedBatch batch = make_batch(header_after(Epoch{}, end), requests_);
    end = batch->tip();
    bytes_ += batch->bytes();
    for (const Seat to : {0, 1, 3}) {
      replica(to).replica()->on_peer_up(--link_, lease);
      replica(to).replica()->on_peer_message(link_, OrderingMessage(batch));
      replica(to).replica()->on_peer_down(link_);
      replica(to).runtime().wake();
    }
  }

  std::vector<Request> requests_;
  std::size_t bytes_ = 0;
  PeerId link_ = ~PeerId{0};
};

using SoakCatchUpRates = CatchUpRates;

TEST_F(CatchUpRates, ALaggardOutrunsTheLanesBesideASourceThatIsBarelyOnTime) {
  expect_a_quick_fetch(limits::least_reply_time + limits::furthest_round_trip - 5ms);
}

TEST_F(SoakCatchUpRates, AndBesideOneThatIsSilent) {
  expect_a_quick_fetch(1min);
}

TEST_F(SoakCatchUpRates, AndBesideOneThatAtOnceSendsNothing) {
  expect_a_quick_fetch(0s);
}

}  // namespace
}  // namespace keelhold::sim
