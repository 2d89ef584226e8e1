#include "execution/executor.hpp"

namespace keelhold {
namespace {

// Fewer take less time than waking a thread does.
constexpr u64 least_operations_for_a_job = 8;

Executor::Finished execute(StateMachine& machine, const Block& block, std::vector<SharedBatch> batches) {
  Executor::Finished finished{block, std::move(batches)};
  finished.execution = machine.execute(block, finished.batches);
  finished.sealed = machine.ledger().journal().take_sealed();
  if (finished.execution.is_checkpoint) finished.checkpoint = machine.snapshot();
  machine.prepare_snapshot();
  return finished;
}

}  // namespace

Executor::Executor(Runtime& runtime, StateMachine machine)
    : runtime_(&runtime),
      machine_(std::make_shared<StateMachine>(std::move(machine))),
      chain_(machine_->chain()) {
  for (GatewayId gateway = 0; gateway < machine_->ledger().gateway_count(); ++gateway) copy_gateway(gateway);
}

std::optional<AdmittedGateway> Executor::gateway(GatewayId gateway) const {
  return gateway < gateways_.size() ? gateways_[gateway] : std::nullopt;
}

const StateMachine& Executor::machine() const {
  KEELHOLD_ASSERT(!busy_);
  return *machine_;
}

void Executor::start(const Block& block, std::vector<SharedBatch> batches) {
  KEELHOLD_ASSERT(!busy_);
  busy_ = true;
  u64 operations = 0;
  for (const SharedBatch& batch : batches) operations += batch->operations();
  if (operations < least_operations_for_a_job) {
    *finished_ = execute(*machine_, block, std::move(batches));
    return;
  }
  runtime_->run(
      Queue::execute,
      [machine = machine_, block, batches = std::move(batches)]() mutable {
        return execute(*machine, block, std::move(batches));
      },
      [slot = finished_](Finished finished) { *slot = std::move(finished); });
}

Executor::Finished Executor::execute_here(const Block& block, std::vector<SharedBatch> batches) {
  KEELHOLD_ASSERT(!busy_);
  *finished_ = execute(*machine_, block, std::move(batches));
  return *take_finished();
}

std::optional<Executor::Finished> Executor::take_finished() {
  if (!*finished_) return std::nullopt;
  busy_ = false;
  chain_ = machine_->chain();
  for (const GatewayId gateway : (*finished_)->execution.gateways_named) copy_gateway(gateway);
  return std::exchange(*finished_, std::nullopt);
}

void Executor::copy_gateway(GatewayId gateway) {
  const Ledger& ledger = machine_->ledger();
  gateways_.resize(ledger.gateway_count());
  if (gateway < gateways_.size()) gateways_[gateway] = ledger.gateway(gateway);
}

}  // namespace keelhold
