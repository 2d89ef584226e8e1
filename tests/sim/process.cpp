#include "sim/process.hpp"

#include "sim/describe.hpp"

namespace keelhold::sim {

Process::Process(Stage& stage, const SigningKey& key, const Grant& grant, MemoryFiles& disk, Setting setting)
    : stage_(stage),
      identity_{key, grant.lease},
      grant_(grant),
      disk_(disk),
      on_report_(std::move(setting.on_report)),
      runtime_(stage.scheduler, stage.runtime_options(name_of(grant.lease), setting.skew)),
      node_(stage.network, runtime_, setting.site),
      witness_links_(runtime_, std::move(setting.witnesses)) {
  runtime_.options().on_halt = std::move(setting.on_halt);
  PeerLinks& peers = *this;
  CallerLinks& callers = *this;
  if (lease().terms.role == Role::replica) {
    replica_ = std::make_unique<Replica>(stage.cluster(), identity_, grant, runtime_, disk, peers, callers,
                                         witness_links_);
    witness_links_.start(replica_->witnesses());
    logic_ = replica_.get();
    caller_logic_ = replica_.get();
    node_.open_door(*this);
  } else if (lease().terms.role == Role::door) {
    door_ = std::make_unique<Door>(stage.cluster(), identity_, runtime_, peers, callers);
    logic_ = door_.get();
    caller_logic_ = door_.get();
    node_.open_door(*this);
  } else {
    store_ = std::make_unique<fakes::FakeStore>(stage.cluster(), runtime_, *setting.store);
    store_->is_full = [this] { return stage_.now() < stage_.stores_full_until[identity_.seat()]; };
    vault_ = std::make_unique<Vault>(stage.cluster(), identity_.seat(), grant.vault, runtime_,
                                     store_->reader(), *store_, peers);
    logic_ = vault_.get();
  }
  node_.join_mesh(lease(), *this);
  runtime_.drive([this] { return poll(); });
}

Process::~Process() {
  runtime_.stop();
}

void Process::send(std::span<const PeerId> peers, const PeerMessage& message) {
  if (replica_ && replica_->chain() != nullptr) stage_.succession.on_send(lease(), *replica_->chain(), message);
  if (hooks.send_to_peer) {
    stage_.watch.note_intercepted(lease(), message);
    for (const PeerId peer : peers) hooks.send_to_peer(peer, message);
  } else if (!peers.empty()) {
    node_.send(peers, message);
  } else if (runtime_.running()) {
    stage_.watch.tally(lease(), message);
  }
}

void Process::send(CallerId caller, FromDoor message) {
  if (!hooks.send_to_caller) return node_.send(caller, std::move(message));
  hooks.send_to_caller(caller, std::move(message));
}

void Process::on_peer_message(PeerId peer, PeerMessage message) {
  if (!hooks.from_peer || hooks.from_peer(peer, message)) logic_->on_peer_message(peer, std::move(message));
}

void Process::on_caller_message(CallerId caller, ToDoor message) {
  if (!hooks.from_caller || hooks.from_caller(message))
    caller_logic_->on_caller_message(caller, std::move(message));
}

Time Process::poll() {
  const Time wake = logic_->poll();
  if (!runtime_.running()) return never;
  const bool changed = replica_ && std::exchange(reported_phase_, replica_->phase()) != replica_->phase();
  if (changed) stage_.note("{} is {}", name_of(lease()), describe(replica_->report()));
  if (!on_report_) return wake;
  if (changed || runtime_.now() >= next_report_) {
    next_report_ = runtime_.now() + report_beat;
    const FromProcess honest = replica_ ? FromProcess(replica_->report())
                               : door_  ? FromProcess(door_->report())
                                        : FromProcess(vault_->report());
    hooks.report ? hooks.report(honest) : report(honest);
  }
  return std::min(wake, next_report_);
}

}  // namespace keelhold::sim
