#include "client/client_loop.hpp"

namespace keelhold {

bool poll_until(LogicLoop& loop, const std::function<Time()>& poll, const std::function<bool()>& is_done,
                Time deadline) {
  const auto is_over = [&] { return is_done() || loop.now() >= deadline; };
  // A stop takes effect a turn late, so one may be left over from the last run.
  while (!is_over()) {
    loop.run([&] {
      const Time wake = poll();
      if (is_over()) loop.stop();
      return std::min(wake, deadline);
    });
  }
  return is_done();
}

bool ClientLoop::run_until(DoorLogic& logic, const std::function<bool()>& is_done, Time deadline) {
  sockets_.attach(logic);
  return poll_until(loop_, [&] { return logic.poll(); }, is_done, deadline);
}

}  // namespace keelhold
