#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "attack/kinds.hpp"
#include "net/link.hpp"

namespace keelhold::attack {

// Watches every replica of a cluster through its back door, and holds one seat at a time.
class Raider {
 public:
  struct Haul {
    std::set<std::pair<Seat, Incarnation>> replicas;
    u64 vaults = 0;
    std::set<std::pair<Seat, Incarnation>> doors;
    std::map<std::string, u64> acts;
  };

  // Keys that are stolen stay in `loot`, for later attacks.
  Raider(EventLoop& loop, const Cluster& cluster, const SigningKey& operator_key, std::filesystem::path loot);

  // Every replica host has been tried.
  bool has_looked() const;
  std::size_t voting_seats() const;
  // As the replica in the latest view sees it.
  std::optional<Seat> leader() const;

  // Watches the seat's doors and vaults too.
  void watch(Seat seat);
  // From now on it leaves replicas and vaults alone.
  void take_only_doors() { only_doors_ = true; }
  void take(const Kind& kind, bool persist);
  // The seat's voting replica is taken over, the doors that serve, and if the kind takes vaults, those that
  // answer.
  bool holds_seat() const;
  // Takes no more processes until the next take(). Those that it has go on, and so does what they teach it.
  void stop_taking() { is_taking_ = false; }

  // Instead of holding a seat: every replica, and each successor from its start.
  void take_away(std::string defence) { defence_ = std::move(defence); }
  bool has_taken_away() const;
  bool has_doors() const { return std::ranges::any_of(charters_, &SeatCharter::has_doors); }

  // Of the watched seats' processes that were seen taken over, ended ones too.
  Haul haul() const;

  Time poll();

 private:
  using BackDoorLink = Link<Sighting, Order>;
  // A message, or the leases of further peers.
  using MeshFrame = std::variant<PeerMessage, std::vector<Lease>>;
  using MeshLink = Link<MeshFrame, MeshFrame>;
  using LeaseId = std::pair<Time, PublicKey>;  // ordered by the lease's end

  struct Target {
    Seat seat = 0;
    Role role = Role::replica;
    std::optional<BackDoorLink> link;
    Time dial_at;
    bool tried = false;
    std::optional<Sighting> seen;
    bool ordered = false;
    Bytes briefed;
    std::optional<MeshLink> mesh;
    Time mesh_dial_at;
  };

  void dial(const Address& peers, Target& target);
  void on_sighting(Target& target, Sighting sighting);
  void collect_signature(const Address& peers, Target& target);
  bool is_wanted(const Target& target) const;
  void keep(const StolenKey& key);
  Briefing briefing() const;

  EventLoop& loop_;
  SigningKey key_;
  std::vector<SeatCharter> charters_;
  std::filesystem::path loot_;
  Handshaker handshaker_;
  std::map<Address, Target> targets_;

  std::optional<Seat> seat_;
  const Kind* kind_ = nullptr;
  bool is_taking_ = false;
  bool persist_ = false;
  bool only_doors_ = false;
  std::optional<std::string> defence_;
  std::map<PublicKey, Sighting> held_;
  std::map<LeaseId, StolenKey> stolen_;
  std::map<LeaseId, Recording> recordings_;
  u64 signatures_collected_ = 0;
};

}  // namespace keelhold::attack
