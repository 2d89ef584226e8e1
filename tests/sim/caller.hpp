#pragma once

#include "sim/stage.hpp"

namespace keelhold::sim {

// Talks to doors by address, dialling whenever it has no connection.
class Caller {
 public:
  using OnMessage = std::function<void(const Address& door, FromDoor)>;

  Caller(Stage& stage, FakeRuntime& runtime, Site site, const PublicKey& key, OnMessage on_message)
      : node_(stage.network, runtime, site), key_(key), on_message_(std::move(on_message)) {}

  void send(const Address& door, const ToDoor& message);
  // The key that the handshake proved. Only while the connection is up.
  const PublicKey& key_at(const Address& door) const { return connections_.at(door).door_key; }

 private:
  struct Connection {
    ConnectionId id = 0;
    bool up = false;
    PublicKey door_key{};
    std::vector<ToDoor> waiting;
  };

  void on_up(Connection& connection, const PublicKey& door_key);

  FakeNode node_;
  PublicKey key_;
  OnMessage on_message_;
  std::map<Address, Connection> connections_;
};

}  // namespace keelhold::sim
