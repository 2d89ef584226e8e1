#pragma once

#include "base/runtime.hpp"
#include "net/session.hpp"
#include "os/event_loop.hpp"

namespace keelhold {

class RepeatCallers;

// Background threads for handshakes, so that a wave of them delays no established connection. One is enough
// for a process. Any thread may use it; it must outlive its dials and listeners.
class Handshaker {
 public:
  // For connecting and proving keys together. Among many dials to one address, it runs from a dial's turn.
  static constexpr Duration deadline = 5s;

  explicit Handshaker(std::size_t threads = 1, Priority priority = Priority::lowered,
                      Duration time_limit = deadline);
  ~Handshaker();

 private:
  friend class Dial;
  friend class Listener;
  struct State;
  std::unique_ptr<State> state_;
};

// Among dials to one address that await their turn, the urgent go first.
enum class Urgency : u8 { urgent, usual };

// One attempt to connect. `on_done` is called once, on `loop`, never from the constructor.
class Dial {
 public:
  Dial(EventLoop& loop, Handshaker& handshaker, const Address& address, const Credentials& credentials,
       std::function<void(Expected<Session>)> on_done, Urgency urgency = Urgency::usual);
  Dial(const Dial&) = delete;
  ~Dial();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Accepts connections, and calls `on_session` on `loop` for each whose key is proved. Of those that have
// proved nothing yet it keeps a bounded number, shared fairly among their source addresses.
class Listener {
 public:
  // Port 0 picks a free one.
  // With `repeats`, their excess is served by a thread of its own, in the time that other threads leave.
  static Expected<std::unique_ptr<Listener>> open(EventLoop& loop, Handshaker& handshaker,
                                                  const Address& address, const Credentials& credentials,
                                                  std::function<void(Session)> on_session,
                                                  std::shared_ptr<RepeatCallers> repeats = {});
  // One failed handshake a minute, at most. `log` belongs to the listener's loop.
  void log_failures_to(Runtime& log);
  Listener(const Listener&) = delete;
  ~Listener();

  const Address& address() const;
  // An expected caller lives at that address, so no flood from strangers may delay connections from there.
  void reserve_room_for(IpAddress ip);

 private:
  struct State;
  explicit Listener(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace keelhold
