#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "protocol/result.hpp"

namespace keelhold {

// The answers to recent files that came through other doors. A gateway that gives up on its door sends the
// file again, often just after it was executed. A second execution could only say "decided earlier", and the
// gateway would then have the journal searched for each transfer, which costs a thousand times what the
// transfer did.
class UnclaimedAnswers {
 public:
  struct Unclaimed {
    Height height;
    Answer answer;  // not yet attested
  };

  // The searches for a smaller request cost less than keeping every such answer would.
  static bool is_worth_keeping(const Result& result) { return result.operations.size() >= least_operations; }

  // Of two answers to one request, the first stays.
  void keep(Unclaimed unclaimed, Time now);
  // Each is given out once.
  std::optional<Unclaimed> claim(const Digest& request);
  // Drops those that may be too old to be attested, and the oldest while they take too much memory.
  void trim(Height executed, Time now);

 private:
  static constexpr std::size_t least_operations = 4;

  struct Arrival {
    Digest request{};
    Height height;
    Time at;
    std::size_t bytes = 0;
  };

  boost::unordered_flat_map<Digest, Unclaimed, DigestHash> answers_;
  std::deque<Arrival> arrivals_;  // the oldest first; claimed ones too
  std::size_t bytes_ = 0;
};

}  // namespace keelhold
