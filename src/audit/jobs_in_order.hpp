#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>

namespace keelhold {

// Threads that work ahead of the replay.
struct Workers {
  std::function<void(std::function<void()>)> start = [](const std::function<void()>& job) { job(); };
  std::size_t count = 1;
};

// Runs jobs on the workers, and gives their results in the order of the jobs.
template <class Result>
class JobsInOrder {
 public:
  // `jobs_per_worker` bounds the results that wait in memory, if the caller heeds is_full().
  JobsInOrder(Workers workers, std::size_t jobs_per_worker)
      : workers_(std::move(workers)), max_jobs_(workers_.count * jobs_per_worker) {}
  JobsInOrder(const JobsInOrder&) = delete;
  JobsInOrder& operator=(const JobsInOrder&) = delete;
  // So a job may refer to whatever outlives this.
  ~JobsInOrder() {
    for (const std::future<Result>& result : results_) result.wait();
  }

  bool empty() const { return results_.empty(); }
  bool is_full() const { return results_.size() >= max_jobs_; }

  template <class Job>
  void push(Job job) {
    auto task = std::make_shared<std::packaged_task<Result()>>(std::move(job));
    results_.push_back(task->get_future());
    workers_.start([task = std::move(task)] { (*task)(); });
  }

  // Waits for the oldest job, and returns its result.
  Result pop() { return pop_future().get(); }

  std::future<Result> pop_future() {
    std::future<Result> oldest = std::move(results_.front());
    results_.pop_front();
    return oldest;
  }

 private:
  Workers workers_;
  std::size_t max_jobs_;
  std::deque<std::future<Result>> results_;
};

}  // namespace keelhold
