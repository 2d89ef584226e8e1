#pragma once

#include <map>

#include "client/core/door_links.hpp"
#include "net/door_connection.hpp"

namespace keelhold {

// DoorLinks over real connections, each of which proves `key`.
class DoorSockets final : public DoorLinks {
 public:
  DoorSockets(EventLoop& loop, Handshaker& handshaker, SigningKey key)
      : loop_(loop), handshaker_(handshaker), key_(key) {}

  // Before the logic's first poll. `on_event` says that it needs another.
  void attach(DoorLogic& logic, std::function<void()> on_event = [] {});

  DoorId dial(const Address& address) override;
  void send(DoorId door, const ToDoor& message) override;
  void close(DoorId door) override { connections_.erase(door); }
  Duration distance(DoorId door) const override;

 private:
  EventLoop& loop_;
  Handshaker& handshaker_;
  SigningKey key_;
  DoorLogic* logic_ = nullptr;
  std::function<void()> on_event_;
  DoorId last_id_ = 0;
  DoorId urgent_ = 0;
  std::map<DoorId, DoorConnection> connections_;
};

}  // namespace keelhold
