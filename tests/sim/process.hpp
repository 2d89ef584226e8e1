#pragma once

#include "door/door.hpp"
#include "fakes/fake_store.hpp"
#include "fakes/fake_witness.hpp"
#include "replica/replica.hpp"
#include "sim/stage.hpp"
#include "vault/vault.hpp"

namespace keelhold::sim {

// The shell of one replica, door or vault process, from its grant to its death.
class Process final : PeerLinks, CallerLinks, PeerLogic, CallerLogic {
 public:
  struct Setting {
    Site site = 0;
    Duration skew{};
    std::function<void(FromProcess)> on_report;
    std::function<void()> on_halt;
    FakeWitnessLinks::Router witnesses;  // without it, a replica's witnesses keep nothing
    MemoryFiles* store = nullptr;        // a vault's
  };

  // Where an attacker sits: between the honest logic and the sockets. An unset hook changes nothing.
  struct Hooks {
    std::function<void(PeerId, const PeerMessage&)> send_to_peer;
    std::function<void(CallerId, FromDoor)> send_to_caller;
    std::function<void(const FromProcess&)> report;
    // False keeps the message from the logic.
    std::function<bool(PeerId, PeerMessage&)> from_peer;
    std::function<bool(const ToDoor&)> from_caller;
  };

  Process(Stage& stage, const SigningKey& key, const Grant& grant, MemoryFiles& disk, Setting setting);
  ~Process() override;

  Hooks hooks;

  const Identity& identity() const { return identity_; }
  const Lease& lease() const { return identity_.lease; }
  const Grant& grant() const { return grant_; }
  FakeRuntime& runtime() { return runtime_; }
  FakeNode& node() { return node_; }
  MemoryFiles& disk() { return disk_; }
  // Each is null if the process is another.
  Door* door() { return door_.get(); }
  Replica* replica() { return replica_.get(); }
  CallerLogic* caller_logic() { return caller_logic_; }  // null in a vault
  Vault* vault() { return vault_.get(); }
  fakes::FakeStore* store() { return store_.get(); }

  // To its agent, past the hook.
  void report(FromProcess report) { on_report_(std::move(report)); }

  void tell(const ToProcess& message) {
    // A door or vault that lies in its reports can be told what is meant for a replica.
    if (const auto* drain = std::get_if<Drain>(&message); door_ && drain != nullptr) door_->drain(*drain);
    if (replica_) replica_->on_control(message);
  }

  bool is_voting() const {
    return runtime_.running() && replica_ && replica_->phase() == ReplicaPhase::voting;
  }

 private:
  static constexpr Duration report_beat = 100ms;

  void send(std::span<const PeerId> peers, const PeerMessage& message) override;
  void send(CallerId caller, FromDoor message) override;
  void close(CallerId caller) override { node_.close(caller); }
  void rest(CallerId caller, Time until) override { node_.rest(caller, until); }

  void on_peer_up(PeerId peer, const Lease& lease) override { logic_->on_peer_up(peer, lease); }
  void on_peer_down(PeerId peer) override { logic_->on_peer_down(peer); }
  void on_peer_message(PeerId peer, PeerMessage message) override;
  Time poll() override;

  void on_caller_up(CallerId caller, const PublicKey& key) override {
    caller_logic_->on_caller_up(caller, key);
  }
  void on_caller_down(CallerId caller) override { caller_logic_->on_caller_down(caller); }
  void on_caller_message(CallerId caller, ToDoor message) override;

  Stage& stage_;
  Identity identity_;
  Grant grant_;
  MemoryFiles& disk_;
  std::function<void(FromProcess)> on_report_;
  FakeRuntime runtime_;
  FakeNode node_;
  FakeWitnessLinks witness_links_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<fakes::FakeStore> store_;
  std::unique_ptr<Vault> vault_;
  std::unique_ptr<Door> door_;
  PeerLogic* logic_ = nullptr;
  CallerLogic* caller_logic_ = nullptr;
  std::optional<ReplicaPhase> reported_phase_;
  Time next_report_;
};

}  // namespace keelhold::sim
