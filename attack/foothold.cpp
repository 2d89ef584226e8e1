#include "attack/foothold.hpp"

#include "protocol/link_roles.hpp"

namespace keelhold::attack {

SharedSummary Foothold::signed_summary(Summary summary) const {
  Endorsement endorsement = identity.endorse(cluster, digest_of(summary));
  return std::make_shared<const SignedSummary>(SignedSummary{std::move(summary), endorsement});
}

Seat Foothold::seat_of(PeerId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() ? found->second.terms.seat : seat();
}

std::vector<PeerId> Foothold::honest_replicas() const {
  std::vector<PeerId> honest;
  for (const auto& [peer, lease] : peers_) {
    if (lease.terms.role == Role::replica && !is_hostile(lease.terms.seat)) honest.push_back(peer);
  }
  return honest;
}

bool Foothold::is_hostile(Seat other) const {
  return other == seat() || std::ranges::count(briefing_.hostile, other) > 0;
}

bool Foothold::is_victim(Seat other) const {
  Seat first_hostile = 0;
  while (!is_hostile(first_hostile)) ++first_hostile;
  std::size_t chosen = 0;
  for (Seat step = 1; step < cluster.seats() && chosen < cluster.f(); ++step) {
    const auto next = static_cast<Seat>((first_hostile + step) % cluster.seats());
    if (is_hostile(next)) continue;
    if (next == other) return true;
    ++chosen;
  }
  return false;
}

void Foothold::send_within_role(std::span<const PeerId> to, const PeerMessage& message) {
  std::vector<PeerId> unsuspecting(to.begin(), to.end());
  std::erase_if(unsuspecting, [&](PeerId peer) {
    const auto found = peers_.find(peer);
    return found == peers_.end() ||
           is_out_of_role(identity.lease.terms.role, found->second.terms.role, message);
  });
  if (!unsuspecting.empty()) send(unsuspecting, message);
}

void Foothold::deliver(PeerId from, PeerMessage message) {
  if (peers_.contains(from)) puppet_.peer_logic->on_peer_message(from, std::move(message));
}

void Foothold::deliver(CallerId from, ToDoor message) {
  puppet_.caller_logic->on_caller_message(from, std::move(message));
}

void Foothold::whisper(PeerMessage message) {
  if (is_door()) return;
  if (!std::exchange(has_whispered_, true)) puppet_.peer_logic->on_peer_up(own_voice, identity.lease);
  puppet_.peer_logic->on_peer_message(own_voice, std::move(message));
}

void Foothold::every(Duration period, std::function<void()> task) {
  task();
  later(period, [this, period, task = std::move(task)]() mutable { every(period, std::move(task)); });
}

void Foothold::count(std::string_view act, u64 times) {
  auto found = acts_.find(act);
  if (found == acts_.end()) found = acts_.emplace(act, 0).first;
  found->second += times;
}

void Foothold::run_due_tasks() {
  for (const Time until = now(); next_task_at() <= until;) tasks_.extract(tasks_.begin()).mapped()();
}

}  // namespace keelhold::attack
