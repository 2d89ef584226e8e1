#pragma once

#include "net/frames.hpp"
#include "net/session.hpp"
#include "os/event_loop.hpp"
#include "protocol/observations.hpp"

namespace keelhold {

// Frames over a session. What is sent in one turn of the loop goes out in one write. Destroying it hangs up.
class Connection {
 public:
  Connection(EventLoop& loop, Session session, FrameLimits limits, FrameHandlers handlers);
  Connection(const Connection&) = delete;
  ~Connection();

  // False, and nothing of it is sent, if the send queue is full or the connection has ended.
  bool send(ByteView frame);

  // While not reading, the other end is held back by TCP. Frames that were already read still arrive.
  void set_reading(bool reading);

  // Memory held for frames that are partly received or not yet written.
  std::size_t buffered_bytes() const;
  // The first of those.
  std::size_t partly_read_bytes() const;
  // What the kernel holds besides. It costs a system call.
  std::size_t kernel_bytes() const;
  // So does this: see tcp_totals().
  LinkObservation totals() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace keelhold
