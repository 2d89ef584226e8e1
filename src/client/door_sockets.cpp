#include "client/door_sockets.hpp"

namespace keelhold {

void DoorSockets::attach(DoorLogic& logic, std::function<void()> on_event) {
  logic_ = &logic;
  on_event_ = std::move(on_event);
}

DoorId DoorSockets::dial(const Address& address) {
  const DoorId door = ++last_id_;
  DoorConnection::Handlers handlers;
  handlers.on_up = [this, door](const PublicKey& key) {
    logic_->on_door_up(door, key);
    on_event_();
  };
  handlers.on_message = [this, door](FromDoor message) {
    logic_->on_door_message(door, std::move(message));
    on_event_();
  };
  handlers.on_down = [this, door](const Error& /*reason*/) {
    close(door);
    logic_->on_door_down(door);
    on_event_();
  };
  // Where many gateways share a handshaker, each needs one door before any needs a warm one.
  const bool is_urgent = std::ranges::none_of(
      connections_, [&](const auto& one) { return one.second.is_up() || one.first == urgent_; });
  if (is_urgent) urgent_ = door;
  connections_.try_emplace(door, loop_, handshaker_, address, key_, std::move(handlers),
                           is_urgent ? Urgency::urgent : Urgency::usual);
  return door;
}

// A door that does not read fills the send queue and loses the message, which then shows as a late answer.
void DoorSockets::send(DoorId door, const ToDoor& message) {
  if (const auto found = connections_.find(door); found != connections_.end()) found->second.send(message);
}

Duration DoorSockets::distance(DoorId door) const {
  const auto found = connections_.find(door);
  return found != connections_.end() ? found->second.round_trip() : Duration{};
}

}  // namespace keelhold
