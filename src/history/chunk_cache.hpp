#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "base/hash.hpp"

namespace keelhold {

// What look-ups have lately learnt of chunks, by the chunks' roots. Any thread may use it.
class ChunkCache {
 public:
  std::optional<Bytes> find(const Digest& root) {
    const std::scoped_lock lock(mutex_);
    for (const auto* chunks : {&newer_, &older_}) {
      if (const auto found = chunks->find(root); found != chunks->end()) return found->second;
    }
    return std::nullopt;
  }

  void add(const Digest& root, const Bytes& chunk) {
    const std::scoped_lock lock(mutex_);
    if (newer_.try_emplace(root, chunk).second) newer_bytes_ += chunk.size();
    if (newer_bytes_ < generation_bytes) return;
    older_ = std::exchange(newer_, {});
    newer_bytes_ = 0;
  }

 private:
  static constexpr std::size_t generation_bytes = 16 * mib;

  std::mutex mutex_;
  std::map<Digest, Bytes> newer_;
  std::map<Digest, Bytes> older_;
  std::size_t newer_bytes_ = 0;
};

}  // namespace keelhold
