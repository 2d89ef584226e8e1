#pragma once

#include <deque>

#include "attack/attack.hpp"

namespace keelhold::attack {

// Real requests of honest gateways, with their signatures, as every replica sees them in the lanes, and a
// door from its callers.
class Overheard {
 public:
  explicit Overheard(Foothold& foothold) : foothold_(foothold) {}

  void listen(const PeerMessage& message) {
    const auto* batch = as<SharedBatch>(message);
    if (batch == nullptr || foothold_.is_hostile((*batch)->lane.seat) || (*batch)->size() == 0) return;
    listen((*batch)->request(0));
  }

  void listen(const Request& heard) {
    const auto* request = as<GatewayRequest>(heard);
    CommandBody body;
    if (request == nullptr || !read_body(request->command, body) || body.calls.empty() ||
        as<MakeTransfer>(body.calls.front().operations.front()) == nullptr)
      return;
    // Replacing at random keeps some of every age.
    if (transfers_.size() < most_kept) return transfers_.push_back(*request);
    transfers_[foothold_.below(most_kept)] = *request;
  }

  bool empty() const { return transfers_.empty(); }
  // Its first operation is a transfer.
  const GatewayRequest& any() const { return transfers_[foothold_.below(transfers_.size())]; }

 private:
  static constexpr std::size_t most_kept = 4096;

  Foothold& foothold_;
  std::deque<GatewayRequest> transfers_;
};

}  // namespace keelhold::attack
