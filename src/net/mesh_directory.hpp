#pragma once

#include <map>

#include "protocol/links.hpp"

namespace keelhold {

// Whom a mesh links to, and when it dials. No I/O.
class MeshDirectory {
 public:
  // An address under one seat's name, so that no seat's lease can keep another's host from being dialled.
  using Host = std::pair<Seat, Address>;

  struct Peer {
    Lease lease;
    bool dialled_by_lower_key = false;
    Time since;
  };

  // A predecessor, a successor, a restart of either, and one to spare.
  static constexpr std::size_t replica_links_per_seat = 4;
  // Likewise.
  static constexpr std::size_t vault_links_per_seat = 4;
  // A host is remembered until its lease ends, which is after its process has been replaced.
  static constexpr std::size_t learned_hosts_per_seat = 128;
  static constexpr std::size_t links_per_seat_per_second = 200;
  // Counted apart, so that a hostile door keeps out neither its seat's replica nor another door.
  static constexpr std::size_t links_per_door_slot_per_second = 8;
  // A stolen warden can lease any number of keys. Beyond these, the seat's earliest is forgotten.
  static constexpr std::size_t shunned_per_seat = 128;
  // A link goes down this long before its lease ends.
  static constexpr Duration lease_margin = 20ms;
  static constexpr Duration first_redial = 5ms;
  static constexpr Duration longest_redial = 250ms;
  // Where no process is known to be, or only a vault: no vote waits for one. A process
  // that starts there dials first, so this matters only after a partition.
  static constexpr Duration longest_redial_of_empty_host = 2s;

  // The last is this process's own warden's word: see Grant.
  MeshDirectory(const Cluster& cluster, const Lease& own, std::span<const AddedHost> added_hosts = {});

  const std::map<PeerId, Peer>& peers() const { return peers_; }

  struct Admission {
    bool admitted = false;
    std::optional<PeerId> displaced;  // must go down first
  };
  // Both ends of two links between the same processes come to keep the same one.
  Admission consider(const Lease& lease, bool dialled_here, Time now);
  void on_up(PeerId peer, const Lease& lease, bool dialled_here, Time now);
  void on_down(PeerId peer, Time now);

  // For a peer that has proved itself faulty. Until its lease ends it is not admitted, and its host is
  // dialled only as an empty one is.
  void shun(const Lease& lease, Time now);

  // Takes note of where a genuine, live lease says that its process is.
  void learn(const Lease& lease);
  // Linked peers' leases that `listener` has a use for, and the genesis file would not lead it to. Vaults
  // come last.
  std::vector<Lease> news(const LeaseTerms& listener) const;

  // Each is due again only after on_dial_ended().
  std::vector<Host> take_due_dials(Time now);
  void on_dial_ended(const Host& host, Time now);

  std::vector<PeerId> ending_peers(Time now) const;
  Time next_due() const;

 private:
  struct Target {
    bool in_genesis = false;
    bool is_added = false;  // it is never forgotten either, but other processes may not know of it
    bool is_vault = false;
    Time leased_until;
    Time next_dial;
    Duration backoff = first_redial;
    bool dialling = false;
    std::size_t links = 0;

    bool is_learned() const { return !in_genesis && !is_added; }
    bool is_idle() const { return !dialling && links == 0; }
    void put_off(Time now, Duration at_least);
  };

  struct Churn {
    Time second_ends;
    std::size_t links = 0;
    std::optional<Lease> newest_door;
  };

  static Host host_of(const Lease& lease) { return {lease.terms.seat, lease.terms.addresses.peers}; }
  bool is_dialled_by_lower_key(const Lease& lease, bool dialled_here) const;
  Duration min_redial(const Host& host) const;
  bool is_shunned(const Lease& lease) const;
  Admission find_place(const Lease& lease, bool dialled_here) const;

  Lease own_;
  std::map<PeerId, Peer> peers_;
  std::map<Host, Target> targets_;
  std::multimap<Seat, LeaseTerms> shunned_;            // each seat's earliest first
  std::map<std::tuple<Seat, Role, u8>, Churn> churn_;  // by seat, role and lane
};

}  // namespace keelhold
