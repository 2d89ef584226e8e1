#pragma once

#include "bench/assignment.hpp"
#include "bench/board.hpp"

namespace keelhold::bench {

struct Percentiles {
  u64 rows = 0;
  u64 p50_us = 0;
  u64 p99_us = 0;
  u64 max_us = 0;
};

struct MemberSummary {
  InstitutionId member = 0;
  u64 unknown = 0;
  Percentiles waits;
  Percentiles lag;
};

struct Summary {
  u64 offered = 0;
  u64 answered = 0;
  u64 unknown = 0;
  u64 duration_us = 0;
  u64 p50_us = 0;
  u64 p99_us = 0;
  u64 p999_us = 0;
  u64 max_us = 0;
  u64 worst_gateway_p99_us = 0;
  u64 longest_gap_us = 0;
  Percentiles lag;  // from due until handed to the client library: the load generator's own share of a wait
  std::array<Percentiles, kind_names.size()> kinds;
  Percentiles events;                  // from a payment's answer to its payee's event
  std::vector<MemberSummary> members;  // those that had rows
  u64 traced = 0;                      // transfers
  std::vector<StageSummary> stages;
  RouterCounts counts;
};

// Once all drivers have finished.
Summary summarise(Board& board, const Assignment& assignment);

}  // namespace keelhold::bench
