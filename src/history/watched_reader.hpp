#pragma once

#include "history/store.hpp"

namespace keelhold {

// Shows every call that fails as unreadable to one handler, whatever its caller then makes of it.
class WatchedReader final : public StoreReader {
 public:
  // Says whether to repeat the call, which has been made `attempts` times. It runs on the caller's thread.
  // A listing that is repeated visits its first objects again.
  using OnFailure = std::function<bool(const Error& error, int attempts)>;

  WatchedReader(std::shared_ptr<StoreReader> store, OnFailure on_failure)
      : store_(std::move(store)), on_failure_(std::move(on_failure)) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override {
    return watch([&] { return store_->read(copy, offset, size); });
  }
  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override {
    return watch([&] { return store_->copies(id); });
  }
  Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) override {
    return watch([&] { return store_->list(kind, level, visit); });
  }
  Expected<std::vector<ObjectId>> list_folder(ObjectKind kind, u8 level, u64 folder) override {
    return watch([&] { return store_->list_folder(kind, level, folder); });
  }

  void overlap(std::size_t count, const std::function<void(std::size_t)>& job) override {
    store_->overlap(count, job);
  }
  std::size_t overlap_width() const override { return store_->overlap_width(); }
  std::size_t chunks_per_look_up() const override { return store_->chunks_per_look_up(); }

 private:
  template <class Call>
  std::invoke_result_t<Call> watch(const Call& call) {
    for (int attempts = 1;; ++attempts) {
      auto result = call();
      if (!is_unreadable(result) || !on_failure_(result.error(), attempts)) return result;
    }
  }

  std::shared_ptr<StoreReader> store_;
  OnFailure on_failure_;
};

// For an operator's command, which asks only once and may have run for an hour.
inline std::shared_ptr<StoreReader> with_retries(std::shared_ptr<StoreReader> store) {
  constexpr int max_attempts = 3;
  return std::make_shared<WatchedReader>(
      std::move(store), [](const Error& /*error*/, int attempts) { return attempts < max_attempts; });
}

}  // namespace keelhold
