// Batches that a lane's first executed run of an epoch supersedes must count towards a checkpoint too.

#include "protocol/limits.hpp"
#include "scenario/scenario.hpp"
#include "storage/log_format.hpp"

namespace keelhold::sim {
namespace {

// A door that seat 3's stolen warden has leased.
class StolenDoor final : PeerLogic {
 public:
  StolenDoor(Stage& stage, u8 slot)
      : runtime_(stage.scheduler), node_(stage.network, runtime_, site_of(3, 0)) {
    terms = stage.keys.identity(3, Role::door, Incarnation{slot}, stage.now()).lease.terms;
    terms.slot = slot;
    const Lease lease = grant_lease(stage.cluster(), TestCluster::warden_key(3), terms);
    stage.watch.note_stolen(lease);
    node_.join_mesh(lease, *this);
  }

  // `attempt_for` gives the run that each seat is told of.
  void write(Epoch epoch, const std::function<u32(Seat)>& attempt_for, u64 number, const Request& request) {
    for (const PeerId peer : node_.peers()) {
      if (node_.peer(peer) == nullptr) continue;
      const RunId run{terms.number, attempt_for(node_.peer(peer)->lease().terms.seat)};
      node_.send_to(peer, OrderingMessage(make_batch({epoch, {3, terms.slot}, run, number}, {request})));
    }
  }

  LeaseTerms terms;

 private:
  void on_peer_up(PeerId /*peer*/, const Lease& /*lease*/) override {}
  void on_peer_down(PeerId /*peer*/) override {}
  void on_peer_message(PeerId /*peer*/, PeerMessage /*message*/) override {}
  Time poll() override { return never; }

  FakeRuntime runtime_;
  FakeNode node_;
};

class SoakFirstRuns : public Scenario {
 protected:
  // Each door in turn fills the seat's room in a run that is never certified, and then opens one that is.
  void expect_a_bounded_log(bool ends_epochs) {
    const Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000};
    begin(calm_plan({.opening = opening,
                     .min_handover_gap = 0s,
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000}));
    ASSERT_TRUE(settles());
    std::vector<std::unique_ptr<StolenDoor>> doors;
    for (u8 slot = 1; slot <= 8; ++slot) doors.push_back(std::make_unique<StolenDoor>(stage(), slot));
    stage().run_for(1s);
    machines(3).cut_power();
    GatewayRequest padded = stage().keys.read_request(1, {ReadMember{}});
    padded.tags.resize((limits::batch_bytes - kib) / sizeof(Tag));

    std::size_t largest = 0;
    for (u32 round = 1; round <= 45 && !stage().failure(); ++round) {
      const Epoch epoch = report(0).epoch;
      for (const auto& door : doors) {
        for (u64 number = 1; number <= 9; ++number)
          door->write(epoch, [&](Seat seat) { return 10 * round + seat; }, number, padded);
        stage().run_for(130ms);
        door->write(epoch, [&](Seat) { return 10 * round + 9; }, 1000, GatewayRequest{});
        stage().run_for(10ms);
      }
      for (const std::string& name : replica(0).disk().names()) {
        if (name.starts_with(log_prefix)) largest = std::max(largest, replica(0).disk().peek(name)->size());
      }
      if (!ends_epochs) continue;
      submit(1, TestCluster::warden_key(3), stage().keys.request(HandoverOrder{3, seated(3), seated(3) + 1}));
      ASSERT_TRUE(eventually([&] { return report(0).epoch > epoch; }, 5s));
    }
    EXPECT_LT(largest / mib, 270 * limits::seat_bytes / mib)
        << "MiB in one log file, at block " << report(0).executed.value;
  }
};

// The control.
TEST_F(SoakFirstRuns, WithinOneEpochTheyBringACheckpoint) {
  expect_a_bounded_log(false);
}

TEST_F(SoakFirstRuns, InOneEpochAfterAnotherTheyBringACheckpoint) {
  expect_a_bounded_log(true);
}

}  // namespace
}  // namespace keelhold::sim
