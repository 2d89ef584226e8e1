#pragma once

#include "sim/run.hpp"

namespace keelhold::sim {

struct Campaign {
  u64 first_seed = 0;
  u64 last_seed = 0;
  unsigned jobs = 1;
  RunResult (*run)(u64 seed, Verbosity, Sizes) = run_seed;
  Sizes sizes = Sizes::usual;
  bool only_moving = false;  // skips the seeds without a MovingAttacker
  bool only_drills = false;
  bool only_clocks = false;   // and those without ClockFaults
  bool only_wardens = false;  // and those without a WardenThief
  bool only_sieges = false;
  bool only_outages = false;
};

struct CampaignResult {
  u64 seeds = 0;                        // that were run
  std::map<u64, std::string> failures;  // by seed
  Counts counts;
};

// Each seed runs in a process of its own, so that a crash or an endless loop is one more failure.
CampaignResult run_campaign(const Campaign& campaign);

// What a campaign of a few hundred seeds must have brought about, and this one has not.
std::vector<std::string_view> never_exercised(const Counts& counts, u64 seeds);

}  // namespace keelhold::sim
