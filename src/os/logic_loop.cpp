#include "os/logic_loop.hpp"

#include "os/random.hpp"

namespace keelhold {

LogicLoop::LogicLoop(LogSource source, std::size_t compute_threads)
    : logger_(std::move(source)), compute_("compute", Priority::normal, compute_threads) {}

u64 LogicLoop::random() {
  if (random_words_left_ == 0) {
    fill_random({reinterpret_cast<u8*>(random_words_.data()), sizeof random_words_});
    random_words_left_ = random_words_.size();
  }
  return random_words_[--random_words_left_];
}

void LogicLoop::submit(Queue queue, std::function<void()> work, std::function<void()> done) {
  if (queue != Queue::bulk_write) return start(queue, {std::move(work), std::move(done)});
  bulk_writes_.push_back({std::move(work), std::move(done)});
  if (bulk_writes_.size() == 1) start_bulk_write();
}

// Each begins only when the logic has heard how the last one ended, and has not halted. Otherwise a
// checkpoint could reach the disk although the segment before it did not.
void LogicLoop::start_bulk_write() {
  Job job = std::exchange(bulk_writes_.front(), {});
  start(Queue::bulk_write, {std::move(job.work), [this, done = std::move(job.done)] {
                              if (done) done();
                              bulk_writes_.pop_front();
                              if (!bulk_writes_.empty()) start_bulk_write();
                            }});
}

void LogicLoop::start(Queue queue, Job job) {
  const bool is_unhurried = queue == Queue::compute || queue == Queue::bulk_read;
  pool_of(queue).submit([this, is_unhurried, work = std::move(job.work), done = std::move(job.done)]() mutable {
    work();
    work = nullptr;  // what it captured is freed here, and before `done` can look
    if (done) is_unhurried ? post_unhurried(std::move(done)) : post(std::move(done));
  });
}

void LogicLoop::halt(const Error& reason) {
  logger_.exit(1, "halted: " + reason.message);
}

WorkerPool& LogicLoop::pool_of(Queue queue) {
  if (queue == Queue::compute) return compute_;
  if (queue == Queue::execute) return executor_;
  if (queue == Queue::log) return log_writer_;
  if (queue == Queue::supply) return suppliers_;
  if (queue == Queue::store) return store_callers_;
  return queue == Queue::bulk_write ? bulk_writer_ : bulk_readers_;
}

}  // namespace keelhold
