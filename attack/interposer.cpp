#include "attack/interposer.hpp"

namespace keelhold::attack {

ReplicaReport Interposer::report() const {
  ReplicaReport report = foothold_.puppet_.report();
  attack_->amend(report);
  return report;
}

// A door that is taken over never gives its warden a reason to replace it.
DoorReport Interposer::door_report() const {
  ReplicaReport amended{.door = foothold_.puppet_.door_report()};
  attack_->amend(amended);
  amended.door.serving = amended.door.serving || kind_ != nullptr;
  return amended.door;
}

bool Interposer::is_in_service() const {
  if (foothold_.is_door()) return door_report().serving;
  return !foothold_.puppet_.report || foothold_.report_.phase == ReplicaPhase::voting;
}

void Interposer::take_over_if_due() {
  if (ordered_ == nullptr) return;
  const auto& report = foothold_.puppet_.report;
  if (report) foothold_.report_ = report();
  if (ordered_ == kind_ || (ordered_->awaits_vote && !is_in_service())) return;
  kind_ = ordered_;
  foothold_.tasks_.clear();
  foothold_.acts_.clear();
  foothold_.recording = {};
  const bool is_idle = foothold_.is_door() && kind_->in_doors == InDoors::nothing;
  attack_ = is_idle ? std::make_unique<Attack>(foothold_) : kind_->make(foothold_);
  attack_->start();
}

Sighting Interposer::sighting() const {
  Sighting sighting{foothold_.identity.lease};
  if (foothold_.puppet_.report) sighting.replica = foothold_.puppet_.report();
  if (foothold_.is_door()) sighting.door = door_report();
  for (const auto& [peer, lease] : foothold_.peers_) {
    const LeaseTerms& terms = lease.terms;
    if (terms.role == Role::vault && terms.seat == foothold_.seat()) {
      sighting.vaults.push_back(terms.addresses.peers);
    }
  }
  if (kind_ == nullptr) return sighting;
  sighting.kind = kind_->name;
  sighting.key = foothold_.identity.key.seed();
  sighting.recording = foothold_.recording;
  for (const auto& [act, count] : foothold_.acts_) sighting.acts.push_back({act, count});
  return sighting;
}

void Interposer::on_peer_up(PeerId peer, const Lease& lease) {
  foothold_.peers_[peer] = lease;
  foothold_.puppet_.peer_logic->on_peer_up(peer, lease);
}

void Interposer::on_peer_down(PeerId peer) {
  foothold_.peers_.erase(peer);
  foothold_.puppet_.peer_logic->on_peer_down(peer);
}

void Interposer::pass_on_to_doors(const PeerMessage& message) {
  const auto* batch = as<SharedBatch>(message);
  if (batch == nullptr || foothold_.is_hostile((*batch)->lane.seat)) return;
  std::vector<PeerId> doors;
  for (const auto& [peer, lease] : foothold_.peers_) {
    if (lease.terms.role == Role::door && lease.terms.seat == foothold_.seat()) doors.push_back(peer);
  }
  if (!doors.empty()) foothold_.send(doors, message);
}

void Interposer::on_peer_message(PeerId peer, PeerMessage message) {
  if (const auto* results = as<BlockResults>(message); results != nullptr && foothold_.is_door()) {
    ReplicaReport& known = foothold_.report_;
    known.epoch = std::max(known.epoch, results->header.epoch);
    known.executed = std::max(known.executed, results->header.height);
  }
  if (kind_ != nullptr && kind_->in_doors == InDoors::acts_and_overhears) pass_on_to_doors(message);
  attack_->from_peer(peer, std::move(message));
}

void Interposer::on_caller_up(CallerId caller, const PublicKey& key) {
  foothold_.puppet_.caller_logic->on_caller_up(caller, key);
}

void Interposer::on_caller_down(CallerId caller) {
  foothold_.puppet_.caller_logic->on_caller_down(caller);
}

void Interposer::on_caller_message(CallerId caller, ToDoor message) {
  attack_->from_caller(caller, std::move(message));
}

Time Interposer::poll() {
  foothold_.run_due_tasks();
  const Time wake = foothold_.puppet_.peer_logic->poll();
  take_over_if_due();
  return std::min(wake, foothold_.next_task_at());
}

void Interposer::send(std::span<const PeerId> peers, const PeerMessage& message) {
  if (peers.empty()) return;
  if (!foothold_.has_whispered_) return attack_->to_peers(peers, message);
  std::vector<PeerId> others(peers.begin(), peers.end());
  std::erase(others, Foothold::own_voice);
  attack_->to_peers(others, message);
}

}  // namespace keelhold::attack
