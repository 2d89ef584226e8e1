#pragma once

#include <map>

#include "base/runtime.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// A linked process, and what it last said of itself.
struct Neighbour {
  Seat seat = 0;
  Role role = Role::replica;
  Incarnation incarnation;
  Time lease_ends;
  SegmentRange offered;
  std::array<SegmentRange, 2> confirmed;  // a vault's
  std::optional<SegmentNumber> sealed;    // a replica's, once it has live state
  SegmentNumber safe_below = 0;           // a replica's
};

class Neighbours {
 public:
  Neighbours(const Cluster& cluster, Runtime& runtime) : runtime_(runtime), seats_(cluster.seats()) {}

  // A door is no neighbour: it holds no history, vouches for none, and may fetch none.
  void on_up(PeerId peer, const Lease& lease) {
    if (lease.terms.role == Role::door) return;
    all_[peer] = {lease.terms.seat, lease.terms.role, lease.terms.incarnation, lease.terms.expires};
  }
  void on_down(PeerId peer) { all_.erase(peer); }
  void on_holdings(PeerId peer, const VaultHoldings& holdings);
  void on_holdings(PeerId peer, const ArchiveHoldings& holdings);

  const std::map<PeerId, Neighbour>& all() const { return all_; }
  // Null once the link is down.
  const Neighbour* find(PeerId peer) const;
  std::vector<PeerId> ids() const;
  // Only then does its word count. A link can outlast its lease, as when this process has been paused.
  bool is_live(const Neighbour& neighbour) const { return runtime_.now() < neighbour.lease_ends; }

  // The replicas of `count` seats call every segment below this safe. Nothing if fewer have spoken.
  std::optional<SegmentNumber> safe_below_by(std::size_t count) const;

  // The highest value that `count` different seats reach. `claim` gives a neighbour's value, if it has one.
  template <class Claim>
  std::optional<u64> reached_by(std::size_t count, Claim claim) const {
    std::vector<std::optional<u64>> by_seat(seats_);
    for (const auto& [peer, neighbour] : all_) {
      if (!is_live(neighbour)) continue;
      by_seat[neighbour.seat] = std::max<std::optional<u64>>(by_seat[neighbour.seat], claim(neighbour));
    }
    std::ranges::sort(by_seat, std::greater{});
    return by_seat[count - 1];
  }

 private:
  Runtime& runtime_;
  Seat seats_;
  std::map<PeerId, Neighbour> all_;
};

// What each source is likely to cost, from what it did lately. Kept by seat and role, so that a new link does
// not clear a name.
class Reputations {
 public:
  Reputations(const Cluster& cluster, Seat own_seat, Duration untried);

  void on_answered(const Neighbour& source, Duration took, Time now);
  void on_failed(const Neighbour& source, Duration cost, Time now);
  void on_lied(const Neighbour& source, Time now) { on_failed(source, cost_of_a_lie, now); }

  // Favours this seat, which is near, and vaults, which have no votes to delay.
  Duration cost(const Neighbour& source, Time now) const;
  // What the (f + 1)th quickest seat's vault takes. Faulty seats cannot raise it above an honest one's.
  Duration usual(Time now) const;

 private:
  static constexpr Duration cost_of_a_lie = 1h;
  static constexpr Duration memory = 30s;
  static constexpr int other_seat_factor = 8;
  static constexpr int replica_factor = 16;

  struct Record {
    Duration took{};
    Time until;
  };

  static std::size_t slot(const Neighbour& source) { return 2U * source.seat + static_cast<u8>(source.role); }
  Duration expected(const Neighbour& source, Time now) const;

  std::size_t quorum_;
  Seat own_seat_;
  Duration untried_;
  std::vector<Record> records_;
};

}  // namespace keelhold
