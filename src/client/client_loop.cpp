#include "client/client_loop.hpp"

namespace keelhold {

bool ClientLoop::run_until(DoorLogic& logic, const std::function<bool()>& is_done, Time deadline) {
  sockets_.attach(logic);
  loop_.run([&] {
    const Time wake = logic.poll();
    if (is_done() || loop_.now() >= deadline) loop_.stop();
    return std::min(wake, deadline);
  });
  return is_done();
}

}  // namespace keelhold
