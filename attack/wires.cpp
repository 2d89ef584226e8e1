#include "attack/wires.hpp"

namespace keelhold::attack {

Bytes mesh_frame(const PeerMessage& message) {
  return encode(std::variant<PeerMessage>(std::in_place_index<0>, message));
}

}  // namespace keelhold::attack
