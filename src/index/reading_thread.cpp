#include "index/reading_thread.hpp"

namespace keelhold {

ReadingThread::ReadingThread(const LocalGateways& local, GatewayId id, const SigningKey& key)
    : client_(local.cluster(), key),
      gateway_(id, key, client_.trust(), client_.loop(), client_.links()),
      payments_(client_.loop(), gateway_, local.cluster().ledger_id(), local.envelope_keys(client_.loop())),
      thread_(start_thread("index-read", Priority::lowered,
                           [this] { client_.run_until(gateway_, [this] { return is_ending_; }); })) {}

// The thread ends first, since what it has begun refers to the stacks of those who wait.
void ReadingThread::stop() {
  if (!thread_.joinable()) return;
  client_.loop().post([this] { is_ending_ = true; });
  thread_.join();
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  counted_.notify_all();
}

bool ReadingThread::is_stopped() {
  const std::scoped_lock lock(mutex_);
  return is_stopped_;
}

OrProblem<Readings> ReadingThread::read(const std::vector<LedgerRead>& reads, Time deadline) {
  return await<Readings>([&](Gateway& gateway, Payments& /*payments*/, OnRead<Readings> done) {
    gateway.read(reads, deadline, std::move(done));
  });
}

void ReadingThread::sleep(Duration pause) {
  std::unique_lock lock(mutex_);
  counted_.wait_for(lock, pause, [this] { return is_stopped_; });
}

void ReadingThread::count_down(std::size_t& left) {
  const std::scoped_lock lock(mutex_);
  if (--left == 0) counted_.notify_all();
}

bool ReadingThread::await_zero(const std::size_t& left) {
  std::unique_lock lock(mutex_);
  counted_.wait(lock, [&] { return left == 0 || is_stopped_; });
  return left == 0;
}

}  // namespace keelhold
