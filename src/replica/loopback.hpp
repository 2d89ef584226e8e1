#pragma once

#include <deque>

#include "protocol/links.hpp"

namespace keelhold {

// A replica's links, and one more that leads to itself. Its own ingress is then one lane's writer among
// others, and needs no paths of its own. Messages on that link wait in a queue, so no part is called while it
// is sending.
class Loopback final : public PeerLinks {
 public:
  static constexpr PeerId self = PeerId{1} << 63;

  explicit Loopback(PeerLinks& links) : links_(links) {}

  void send(std::span<const PeerId> peers, const PeerMessage& message) override {
    if (std::ranges::count(peers, self) == 0) return links_.send(peers, message);
    std::vector<PeerId> others(peers.begin(), peers.end());
    std::erase(others, self);
    links_.send(others, message);
    queue_.push_back(message);
  }

  bool has_message() const { return !queue_.empty(); }

  PeerMessage take() {
    PeerMessage message = std::move(queue_.front());
    queue_.pop_front();
    return message;
  }

 private:
  PeerLinks& links_;
  std::deque<PeerMessage> queue_;
};

}  // namespace keelhold
