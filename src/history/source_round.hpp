#pragma once

#include <set>

#include "history/neighbours.hpp"

namespace keelhold {

// Asks one source after another for one thing, each once, and remembers which have denied having it.
class SourceRound {
 public:
  explicit SourceRound(const Neighbours& neighbours) : neighbours_(&neighbours) {}

  // The one that ranks lowest, of those that have had no turn. `rank` returns nothing to pass one over.
  template <class Rank>
  std::optional<PeerId> next(const Rank& rank) const {
    std::optional<PeerId> best;
    std::invoke_result_t<Rank, PeerId, Neighbour> lowest;
    for (const auto& [peer, source] : neighbours_->all()) {
      const auto ranked = has_had_its_turn(peer, source) ? std::nullopt : rank(peer, source);
      if (!ranked || (lowest && *lowest <= *ranked)) continue;
      best = peer;
      lowest = ranked;
    }
    return best;
  }

  void on_asked(PeerId peer, const Neighbour& source) { asked_[peer] = {source.seat, source.role}; }
  void on_denied(PeerId peer) { asked_.at(peer).has_denied = true; }
  // Gives another turn to those that have denied it, and to all sources of `seats`.
  void ask_again(const std::set<Seat>& seats);

  std::set<Seat> asked_seats() const;
  // A seat may have several stores, and a successor beside a process. So it counts once, and only if all its
  // linked sources of that role have denied it.
  std::set<Seat> denying_seats(Role role) const;
  // Some linked source of that seat and role has not denied it.
  bool may_have_it(Seat seat, Role role) const;

 private:
  struct Asked {
    Seat seat = 0;
    Role role = Role::replica;
    bool has_denied = false;
  };

  bool has_had_its_turn(PeerId peer, const Neighbour& source) const;

  const Neighbours* neighbours_;
  std::map<PeerId, Asked> asked_;
};

}  // namespace keelhold
