#pragma once

#include <deque>

#include "attack/attack.hpp"

namespace keelhold::attack {

// Writes the seat's lane in the door's stead. The attack must keep requests from the puppet's door meanwhile.
class OwnLane {
 public:
  explicit OwnLane(Foothold& foothold);

  // With all that the puppet sends, and in a door with all that it is sent.
  void observe(const PeerMessage& message);

  // Honest replicas would vouch for another batch now.
  bool has_credit();
  u64 length() const { return end_.number; }
  SharedBatch next(const std::vector<Request>& requests) const;
  // Sends the batch to every replica but that of `left_out`. The puppet logs it too, and vouches for it if it
  // is authentic.
  void append(const SharedBatch& batch, std::optional<Seat> left_out = std::nullopt);

 private:
  void start_run();

  Foothold& foothold_;
  Epoch epoch_;
  Tip end_;
  u64 executed_ = 0;
  std::deque<std::pair<u64, std::size_t>> unexecuted_bytes_;  // by number
};

}  // namespace keelhold::attack
