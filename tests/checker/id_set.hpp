#pragma once

#include <cstdint>
#include <iterator>
#include <map>
#include <unordered_map>

namespace checker {

// Gateways' ids, held as runs. A gateway counts upwards, so memory follows the gaps and not the ids.
class IdSet {
 public:
  // False if it was there already.
  bool insert(uint64_t gateway, uint64_t id) {
    auto& runs = runs_[gateway];
    const auto after = runs.upper_bound(id);
    const auto before = after == runs.begin() ? runs.end() : std::prev(after);
    if (before != runs.end() && before->second >= id) return false;
    uint64_t last = id;
    if (after != runs.end() && after->first == id + 1) {
      last = after->second;
      runs.erase(after);
    }
    if (before != runs.end() && before->second + 1 == id) {
      before->second = last;
    } else {
      runs.emplace(id, last);
    }
    return true;
  }

 private:
  using LastByFirst = std::map<uint64_t, uint64_t>;
  std::unordered_map<uint64_t, LastByFirst> runs_;
};

}  // namespace checker
