#pragma once

#include "bench/impatience.hpp"
#include "client/core/gateway.hpp"
#include "client/door_sockets.hpp"
#include "os/logic_loop.hpp"

namespace keelhold::bench {

// The gateways of one thread, each with its own key, connections, ids and opinion of the doors. They share
// only the work of checking the cluster's signatures.
class Fleet {
 public:
  Fleet(const Cluster& cluster, LogicLoop& loop, Handshaker& handshaker, std::shared_ptr<HeaderCache> headers)
      : loop_(loop), handshaker_(handshaker), trust_(cluster, std::move(headers)) {}

  // The new gateway has the next index.
  Gateway& add(GatewayId id, const SigningKey& key, TransferId first_id, bool is_impatient);
  std::size_t size() const { return members_.size(); }
  const Gateway& operator[](std::size_t index) const { return members_[index].gateway; }
  // For making a call: the gateway is polled afterwards.
  Gateway& use(std::size_t index);

  // By impatient gateways, beyond what their routers count.
  u64 operations_resent() const;
  void calm_down();

  // Polls the gateways that are due or have had events.
  Time poll();

 private:
  struct Member {
    Member(Fleet& fleet, GatewayId id, const SigningKey& key, TransferId first_id, bool is_impatient)
        : sockets(fleet.loop_, fleet.handshaker_, key),
          impatience(is_impatient ? std::make_unique<Impatience>(fleet.trust_.cluster(), fleet.loop_, sockets)
                                  : nullptr),
          outbox(first_id),
          gateway(id, key, fleet.trust_, fleet.loop_, links(), outbox) {}

    DoorLinks& links() { return impatience ? static_cast<DoorLinks&>(*impatience) : sockets; }
    DoorLogic& logic() { return impatience ? static_cast<DoorLogic&>(*impatience) : gateway; }

    DoorSockets sockets;
    std::unique_ptr<Impatience> impatience;
    ForgetfulOutbox outbox;
    Gateway gateway;
    bool is_stirred = false;
  };

  LogicLoop& loop_;
  Handshaker& handshaker_;
  Trust trust_;
  std::deque<Member> members_;
  std::vector<std::size_t> stirred_;
  // Each call and answer moves one, so looking through them all now and then is cheaper than keeping an
  // order.
  std::vector<Time> wakes_;
  Time earliest_wake_ = never;  // or earlier
};

}  // namespace keelhold::bench
