#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <iterator>
#include <map>

namespace checker {

// Gateways' ids, held as runs. A gateway counts upwards, so memory follows the gaps and not the ids.
class IdSet {
 public:
  // False if it was there already.
  bool insert(uint64_t gateway, uint64_t id) {
    auto& [lowest_absent, runs] = ids_[gateway];
    if (id == lowest_absent) {
      ++lowest_absent;
      if (const auto joined = runs.extract(lowest_absent)) lowest_absent = joined.mapped() + 1;
      return true;
    }
    if (id != 0 && id < lowest_absent) return false;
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
  struct Ids {
    uint64_t lowest_absent = 1;         // of those from 1 on
    std::map<uint64_t, uint64_t> runs;  // of the others: the last by the first
  };

  boost::unordered_flat_map<uint64_t, Ids> ids_;
};

}  // namespace checker
