#pragma once

// Seats at distant sites, on hosts that stall, under a steady load, in the simulator. Requests go straight to
// the honest seats' doors and are never hedged, and processor time is not simulated.

#include "sim/stage.hpp"

namespace keelhold::sim::national {

// No attacker votes or answers a door, and all but the silent complain of every honest leader.
enum class Attack : u8 {
  silent,
  // Answers pings at once, which shortens the bounds. As leader it starts its view and proposes nothing.
  complain,
  // The same, and its doors' batches and its summaries go to all but the leader.
  hide,
  // The same, but its batches are certified only for the follower that is furthest from the leader, and only
  // for a moment: each summary is taken back after 2 ms and `hold`.
  withdraw,
  // Answers pings and lists batches late, which stretches the bounds. As leader it is late by `hold`.
  slow,
};

struct Setting {
  u64 seed = 1;
  Seat seats = 7;
  u32 sites = 4;
  u32 first_site = 0;  // seat 0's, which leads at first
  LedgerVersion ledger_version = newest_ledger_version;
  Duration length = 60s;
  Duration period = 16min;
  Duration stall_gap{};     // the mean for each honest host; zero for no stalls
  std::vector<u32> busy{};  // seats whose hosts stall all the time instead
  u32 lost_per_mille = 0;
  Duration depose_gap{};  // the leader is changed this often, to time that

  std::vector<u32> hostile{};
  Attack attack = Attack::silent;
  bool lurks = false;             // hostile seats keep to the protocol while an honest one leads
  bool names_accomplice = false;  // as the deputy of each block
  Duration hold{};
  Duration burst{};  // a slow leader also stops for this long, once in `burst_gap`
  Duration burst_gap = 10s;
};

struct Latencies {
  Duration p50{};
  Duration p99{};
  Duration p999{};
  Duration longest{};
};

struct Outcome {
  Latencies latencies;
  Latencies floor;  // under the honest leader that is best on average
  u64 honest_deposed = 0;
  u64 hostile_deposed = 0;
  u64 handovers = 0;
  u64 percent_under_hostile = 0;  // of the time
  Duration longest_bound{};
  u64 reminders = 0;
  u64 refused = 0;
  u64 unanswered = 0;
  std::optional<std::string> failure;  // of the simulator's own checks
};

Outcome run(const Setting& setting);

}  // namespace keelhold::sim::national
