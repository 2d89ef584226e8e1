#pragma once

#include "client/core/trust.hpp"
#include "client/door_sockets.hpp"
#include "os/logic_loop.hpp"

namespace keelhold {

// Runs the loop, and `poll` after its events. False if the deadline came before `is_done` held.
bool poll_until(LogicLoop& loop, const std::function<Time()>& poll, const std::function<bool()>& is_done,
                Time deadline);

// All the I/O that one Gateway or Router needs, on the thread that calls run_until().
//
//   ClientLoop client(cluster, key);
//   Router router(client.trust(), client.loop(), client.links(), key);
//   std::optional<Result> result;
//   router.submit(request, [&](const Answer& answer) { result = answer.result; });
//   client.run_until(router, [&] { return result.has_value(); }, client.now() + 10s);
class ClientLoop {
 public:
  ClientLoop(const Cluster& cluster, const SigningKey& key)
      : trust_(cluster), sockets_(loop_, handshaker_, key) {}

  Trust& trust() { return trust_; }
  // Other threads reach the logic through its post().
  LogicLoop& loop() { return loop_; }
  DoorLinks& links() { return sockets_; }
  Time now() { return loop_.now(); }

  // False if the deadline came first. May be called again, with the same logic.
  bool run_until(DoorLogic& logic, const std::function<bool()>& is_done, Time deadline = never);

 private:
  LogicLoop loop_{"client"};
  Handshaker handshaker_;
  Trust trust_;
  DoorSockets sockets_;
};

}  // namespace keelhold
