#pragma once

#include "attack/attack.hpp"

namespace keelhold::attack {

// Turns the puppet's Progress into a standing complaint about an honest leader. With f hostile seats
// complaining, one false alarm at one honest replica changes the leader, and brings a hostile one nearer.
inline PeerMessage with_complaint(Foothold& foothold, const PeerMessage& message) {
  const auto* progress = as<Progress>(message);
  if (progress == nullptr || foothold.is_hostile(foothold.report().leader)) return message;
  Progress complaint = *progress;
  complaint.wish = std::max(complaint.wish, complaint.view + 1);
  foothold.count("complained of an honest leader");
  return complaint;
}

}  // namespace keelhold::attack
