#include "os/disk_call.hpp"

#include <mutex>
#include <utility>

namespace keelhold {
namespace {

using std::chrono::steady_clock;

struct Calls {
  std::mutex mutex;
  std::multiset<steady_clock::time_point> since;
};

// Never destroyed, since other threads may still write while the process exits.
Calls& calls() {
  static auto* const all = new Calls;
  return *all;
}

}  // namespace

DiskCall::DiskCall(std::chrono::seconds grace) : grace_(grace) {
  const std::scoped_lock lock(calls().mutex);
  since_ = calls().since.insert(steady_clock::now() + grace_);
}

DiskCall::~DiskCall() {
  const std::scoped_lock lock(calls().mutex);
  calls().since.erase(since_);
}

void DiskCall::on_progress() {
  const std::scoped_lock lock(calls().mutex);
  calls().since.erase(std::exchange(since_, calls().since.insert(steady_clock::now() + grace_)));
}

bool DiskCall::hangs(steady_clock::duration patience) {
  const std::scoped_lock lock(calls().mutex);
  return !calls().since.empty() && steady_clock::now() - *calls().since.begin() > patience;
}

}  // namespace keelhold
