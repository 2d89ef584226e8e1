#pragma once

#include <map>

#include "protocol/observations.hpp"
#include "protocol/thresholds.hpp"
#include "warden/status.hpp"

namespace keelhold {

// In either direction, as one end sees it.
bool shows_loss(const LinkObservation& link);

// Finds where packets are lost. A link has two ends, and each sees the same loss, so the seat to blame is the
// one that the lossy links have in common.
class LossyLinks {
 public:
  // Each observer has a link for each seat, and outlives this.
  LossyLinks(const std::map<Seat, Observations>& observers, const Thresholds& thresholds);

  // The most that its links with f + 1 other seats lose, in their worse direction.
  std::optional<double> loss_of(Seat seat) const;
  void raise(Seat seat, std::vector<Alarm>& alarms) const;

 private:
  LinkObservation seen(Seat by, Seat peer) const;
  double loss_between(Seat one, Seat other) const;
  // Those whose links with it are lossy by the word of both ends.
  std::vector<Seat> lossy_peers(Seat seat) const;
  // Its links with f + 1 seats lose something, however little, by the word of both ends.
  bool loses_widely(Seat seat) const;
  // For a seat that denies its loss, or cannot be asked. One with a lossy link of its own is not heard.
  std::vector<Seat> accusers(Seat seat) const;

  const std::map<Seat, Observations>& observers_;
  std::size_t f_;
};

}  // namespace keelhold
