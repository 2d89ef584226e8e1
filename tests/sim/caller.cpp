#include "sim/caller.hpp"

#include <utility>

namespace keelhold::sim {

void Caller::send(const Address& door, const ToDoor& message) {
  Connection& connection = connections_[door];
  if (connection.up) return node_.send_to_door(connection.id, message);
  connection.waiting.push_back(message);
  if (connection.id != 0) return;
  connection.id =
      node_.dial(door, key_,
                 {.on_up = [this, door](const PublicKey& key) { on_up(connections_[door], key); },
                  .on_message = [this, door](FromDoor reply) { on_message_(door, std::move(reply)); },
                  .on_down = [this, door] { connections_.erase(door); }});
}

void Caller::on_up(Connection& connection, const PublicKey& door_key) {
  connection.door_key = door_key;
  connection.up = true;
  for (const ToDoor& message : std::exchange(connection.waiting, {}))
    node_.send_to_door(connection.id, message);
}

}  // namespace keelhold::sim
