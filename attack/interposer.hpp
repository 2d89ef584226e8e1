#pragma once

#include "attack/kinds.hpp"

namespace keelhold::attack {

// Stands between a replica, a door or a vault and its links: the links take it for the logic, and the logic
// for the links. It passes everything on until it is ordered to take over. The warden goes on hearing the
// honest logic's reports, unless an attack amends them.
class Interposer final : public PeerLogic, public CallerLogic, public PeerLinks, public CallerLinks {
 public:
  explicit Interposer(const Surroundings& surroundings) : foothold_(surroundings) {}

  // Before any event.
  void attach(Puppet puppet) { foothold_.puppet_ = std::move(puppet); }

  // Null changes nothing.
  void play(const Kind* kind) { ordered_ = kind; }
  void brief(const Briefing& briefing) { foothold_.briefing_ = briefing; }
  // Empty until it has taken over.
  std::string_view playing() const { return kind_ != nullptr ? kind_->name : ""; }
  // A replica's.
  ReplicaReport report() const;
  DoorReport door_report() const;
  Sighting sighting() const;

  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override;
  void on_peer_message(PeerId peer, PeerMessage message) override;
  void on_caller_up(CallerId caller, const PublicKey& key) override;
  void on_caller_down(CallerId caller) override;
  void on_caller_message(CallerId caller, ToDoor message) override;
  Time poll() override;

  void send(std::span<const PeerId> peers, const PeerMessage& message) override;
  void send(CallerId caller, FromDoor message) override { attack_->to_caller(caller, std::move(message)); }
  void close(CallerId caller) override { foothold_.caller_links->close(caller); }
  void rest(CallerId caller, Time until) override { foothold_.caller_links->rest(caller, until); }

 private:
  bool is_in_service() const;
  void take_over_if_due();
  void pass_on_to_doors(const PeerMessage& message);

  Foothold foothold_;
  const Kind* ordered_ = nullptr;
  const Kind* kind_ = nullptr;
  std::unique_ptr<Attack> attack_ = std::make_unique<Attack>(foothold_);
};

}  // namespace keelhold::attack
