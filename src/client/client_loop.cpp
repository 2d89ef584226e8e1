#include "client/client_loop.hpp"

namespace keelhold {

bool ClientLoop::run_until(DoorLogic& logic, const std::function<bool()>& is_done, Time deadline) {
  sockets_.attach(logic);
  const auto is_over = [&] { return is_done() || loop_.now() >= deadline; };
  // A stop takes effect a turn late, so one may be left over from the last run.
  while (!is_over()) {
    loop_.run([&] {
      const Time wake = logic.poll();
      if (is_over()) loop_.stop();
      return std::min(wake, deadline);
    });
  }
  return is_done();
}

}  // namespace keelhold
