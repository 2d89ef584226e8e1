#pragma once

#include "base/runtime.hpp"
#include "execution/state_machine.hpp"

namespace keelhold {

// Executes one block at a time on a thread of its own, so that no vote waits for a block. That thread has the
// state machine to itself meanwhile. What the logic needs at any moment is copied here after each block.
class Executor {
 public:
  struct Finished {
    Block block;
    std::vector<SharedBatch> batches;
    Execution execution;
    std::vector<SealedSegment> sealed;
    std::optional<Snapshot> checkpoint;
  };

  Executor(Runtime& runtime, StateMachine machine);

  // These are as of the last block that was taken.
  const Chain& chain() const { return chain_; }
  Height height() const { return chain_.header.height; }
  u64 gateway_count() const { return gateways_.size(); }
  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> gateway(GatewayId gateway) const;

  // From start() until the block is taken.
  bool is_busy() const { return busy_; }
  const StateMachine& machine() const;

  void start(const Block& block, std::vector<SharedBatch> batches);
  std::optional<Finished> take_finished();
  // Both at once, on the calling thread.
  Finished execute_here(const Block& block, std::vector<SharedBatch> batches);

 private:
  void copy_gateway(GatewayId gateway);

  Runtime* runtime_;
  // Shared with a job, which may outlive this when a checkpoint takes its place.
  std::shared_ptr<StateMachine> machine_;
  std::shared_ptr<std::optional<Finished>> finished_ = std::make_shared<std::optional<Finished>>();
  bool busy_ = false;
  Chain chain_;
  std::vector<std::optional<AdmittedGateway>> gateways_;
};

}  // namespace keelhold
