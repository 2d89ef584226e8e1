#include "vault/shell/writer_service.hpp"

#include <sys/socket.h>

#include "history/pace.hpp"
#include "os/threads.hpp"

namespace keelhold {
namespace {

// For the inode, or the request, that even the smallest object or a sync takes.
constexpr u64 min_charged_bytes = 32 * kib;

Time steady_now() {
  return Time(std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()));
}

}  // namespace

struct WriterService::Shared {
  Shared(std::shared_ptr<StoreWriter> store, u64 bytes_per_second)
      : writer(std::move(store)), pace(bytes_per_second) {}

  void charge(u64 bytes) {
    std::unique_lock lock(mutex);
    const Time now = steady_now();
    const Time turn = pace.free_at();
    pace.spend(now, std::max(bytes, min_charged_bytes));
    lock.unlock();
    std::this_thread::sleep_for(turn - now);
  }

  std::shared_ptr<StoreWriter> writer;
  std::mutex mutex;
  Pace pace;
};

WriterService::WriterService(std::shared_ptr<StoreWriter> writer, u64 max_bytes_per_second)
    : shared_(std::make_shared<Shared>(std::move(writer), max_bytes_per_second)) {}

WriterService::~WriterService() {
  for (const auto& lane : lanes_) ::shutdown(lane->get(), SHUT_RDWR);
}

void WriterService::serve(Descriptor lane, WriteRights rights) {
  lanes_.push_back(std::make_shared<const Descriptor>(std::move(lane)));
  start_thread("store-write", Priority::normal, [shared = shared_, socket = lanes_.back(), rights] {
    std::ignore = serve_writes(*socket, *shared->writer, rights, [&](u64 bytes) { shared->charge(bytes); });
    ::shutdown(socket->get(), SHUT_RDWR);
  }).detach();
}

}  // namespace keelhold
