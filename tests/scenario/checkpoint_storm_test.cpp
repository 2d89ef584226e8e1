// One seat and its warden must not make every replica write the whole ledger several times a second.

#include "consensus/cut.hpp"
#include "scenario/scenario.hpp"

namespace keelhold::sim {
namespace {

// 256 superseded runs bring a checkpoint, however little they held. A lane may open two runs a second, but
// each epoch gives each of a seat's 32 doors' lanes a new burst of eight.
class CheckpointStorms : public Scenario {
 protected:
  static constexpr Seat hostile = 3;

  std::size_t checkpoints_in_ten_seconds(bool ends_epochs) {
    begin(calm_plan({.opening = {.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1000},
                     .min_handover_gap = 0s,
                     .checkpoint_blocks = 4096,
                     .checkpoint_operations = 300'000}));
    terms_ = take_over(hostile).lease().terms;
    machines(hostile).stop_warden();
    std::set<Height> checkpoints;
    stage().on_send = [&](const FakeNode& from, const PeerMessage& message) {
      if (from.lease().terms.seat != 0) return;
      if (const auto* standing = as<Standing>(message)) {
        for (const CheckpointName& name : standing->checkpoints) checkpoints.insert(name.height);
      } else if (const auto* attested = as<Attestation>(message);
                 attested && attested->block.epoch == epoch_) {
        raise_tips(executed_, attested->block.tips);
      }
    };

    for (Duration passed{}; passed < 10s; passed += 1ms, stage().run_for(1ms)) {
      if (ends_.empty() || report(0).epoch != epoch_) {
        epoch_ = report(0).epoch;
        executed_.clear();
        ends_.clear();
        for (u8 slot = 1; slot <= 32; ++slot) ends_.push_back({{hostile, slot}, {terms_.number, 0}});
        stage().run_for(2ms);
      }
      const auto is_spent = [](const Tip& end) { return end.run.attempt == 9; };
      if (ends_epochs && std::ranges::all_of(ends_, is_spent)) {
        const HandoverOrder order{hostile, seated(hostile), seated(hostile) + 1};
        write(ends_.front(), stage().keys.request(order));
        continue;
      }
      for (Tip& end : ends_) {
        if (is_spent(end) || (end.number > 0 && tip_in(executed_, end.lane) != end)) continue;
        end = {end.lane, {end.run.lease, end.run.attempt + 1}};
        write(end, ledger_read({}));
      }
    }
    stage().on_send = nullptr;
    std::cout << checkpoints.size() - 1 << " checkpoints and " << epoch_.value << " epochs, for "
              << bytes_ / kib << " KiB of batches\n";
    return checkpoints.size() - 1;
  }

 private:
  // As the door in that slot.
  void write(Tip& end, const Request& request) {
    LeaseTerms terms = terms_;
    terms.role = Role::door;
    terms.slot = end.lane.slot;
    const Lease lease = grant_lease(stage().cluster(), TestCluster::warden_key(hostile), terms);
    const SharedBatch batch = make_batch(header_after(epoch_, end), {request});
    end = batch->tip();
    bytes_ += batch->bytes();
    for (Seat to = 0; to < hostile; ++to) {
      replica(to).replica()->on_peer_up(--link_, lease);
      replica(to).replica()->on_peer_message(link_, OrderingMessage(batch));
      replica(to).replica()->on_peer_down(link_);
      replica(to).runtime().wake();
    }
  }

  LeaseTerms terms_;
  Epoch epoch_;
  std::vector<Tip> ends_;
  Tips executed_;
  std::size_t bytes_ = 0;
  PeerId link_ = ~PeerId{0};
};

TEST_F(CheckpointStorms, ControlRunsAloneBringFew) {
  EXPECT_LE(checkpoints_in_ten_seconds(false), 5U);
}

// At the peak of 30,000 requests a second there is one in ten seconds.
TEST_F(CheckpointStorms, RunsAndHandoversBringFew) {
  EXPECT_LE(checkpoints_in_ten_seconds(true), 5U);
}

}  // namespace
}  // namespace keelhold::sim
