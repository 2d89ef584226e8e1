#pragma once

#include "net/link.hpp"
#include "protocol/brief_answers.hpp"
#include "protocol/door_messages.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

// A caller's end of a connection to a door. It checks nothing of what the door says: the caller must compare
// the Greeting's lease with the key that `on_up` reports.
class DoorConnection : public Link<FromDoor, ToDoor> {
 public:
  // A gateway may send its whole window of 256 requests in one turn, and what does not fit is lost.
  static constexpr FrameLimits frame_limits{.frame_bytes = limits::from_door_bytes,
                                            .send_queue_bytes = 256 * limits::to_door_bytes};

  DoorConnection(EventLoop& loop, Handshaker& handshaker, const Address& door, const SigningKey& key,
                 Handlers handlers, Urgency urgency = Urgency::usual, Bytes hello = {})
      : Link(loop, handshaker, door, {key, std::move(hello)}, frame_limits, restoring(std::move(handlers)),
             urgency) {}

 private:
  static Handlers restoring(Handlers handlers) {
    if (!handlers.on_message) return handlers;
    handlers.on_message = [next = std::move(handlers.on_message), restorer = AnswerRestorer()](
                              FromDoor message) mutable { next(restorer.restore(std::move(message))); };
    return handlers;
  }
};

}  // namespace keelhold
