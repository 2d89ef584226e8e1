#include "consensus/checks.hpp"

namespace keelhold {

void start_checks(const Process& process, Effects& effects, const OnRequestsChecked& on_checked) {
  for (Effects::RequestCheck& check : effects.check_requests) {
    auto done = std::bind_front(on_checked, check.batch->epoch, check.id);
    process.runtime.run(
        Queue::compute,
        [&cluster = process.cluster, check = std::move(check)] { return check.find_forgery(cluster); },
        std::move(done));
  }
}

}  // namespace keelhold
