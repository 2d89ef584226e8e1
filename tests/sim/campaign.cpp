#include "sim/campaign.hpp"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "sim/moving_attacker.hpp"
#include "sim/outages.hpp"
#include "sim/recovery_drills.hpp"
#include "sim/stalling_attacker.hpp"
#include "sim/warden_thief.hpp"

namespace keelhold::sim {
namespace {

constexpr rlim_t cpu_seconds_per_seed = 300;
// Only one seed in ten has a moving attacker, and one in four has recovery drills.
constexpr u64 seeds_for_rare_events = 300;
// And one in twenty a thief of wardens.
constexpr u64 seeds_for_warden_thief = 1000;

// A child's last words. They fit in a pipe, so it can exit before they are read.
struct Report {
  struct Count {
    std::string what;
    u64 times = 0;
  };

  std::optional<std::string> failure;
  std::vector<Count> counts;
};

struct Child {
  u64 seed = 0;
  int pipe = -1;
};

[[noreturn]] void run_child(const Campaign& campaign, u64 seed, int pipe) {
  const rlimit cpu{cpu_seconds_per_seed, cpu_seconds_per_seed};
  const rlimit no_core{0, 0};
  setrlimit(RLIMIT_CPU, &cpu);
  setrlimit(RLIMIT_CORE, &no_core);
  const RunResult result = campaign.run(seed, Verbosity::quiet, campaign.sizes);
  Report report;
  if (result.failure) report.failure = result.failure->substr(0, result.failure->find('\n'));
  for (const auto& [what, times] : result.counts) report.counts.push_back({what, times});
  const Bytes bytes = encode(report);
  _exit(write(pipe, bytes.data(), bytes.size()) < 0 ? 1 : 0);
}

std::pair<pid_t, Child> start_child(const Campaign& campaign, u64 seed) {
  std::array<int, 2> ends{};
  KEELHOLD_ASSERT(pipe(ends.data()) == 0);
  const pid_t pid = fork();
  KEELHOLD_ASSERT(pid >= 0);
  if (pid == 0) run_child(campaign, seed, ends[1]);
  close(ends[1]);
  return {pid, {seed, ends[0]}};
}

Report collect(const Child& child, int status) {
  Bytes bytes(16 * kib);
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(read(child.pipe, bytes.data(), bytes.size()), 0)));
  close(child.pipe);
  if (WIFSIGNALED(status)) return {fmt::format("the simulator died: {}", strsignal(WTERMSIG(status)))};
  return decode<Report>(bytes).value_or(Report{"the simulator ended without a result"});
}

}  // namespace

CampaignResult run_campaign(const Campaign& campaign) {
  CampaignResult result;
  std::map<pid_t, Child> children;
  for (u64 seed = campaign.first_seed; seed <= campaign.last_seed || !children.empty();) {
    if (seed <= campaign.last_seed && children.size() < campaign.jobs) {
      if ((!campaign.only_moving || draw_plan(seed, campaign.sizes).break_ins > 0) &&
          (!campaign.only_wardens || draw_plan(seed, campaign.sizes).warden_thefts > 0) &&
          (!campaign.only_sieges || draw_plan(seed, campaign.sizes).is_siege) &&
          (!campaign.only_outages || draw_plan(seed, campaign.sizes).outages) &&
          (!campaign.only_clocks || draw_plan(seed, campaign.sizes).has_clock_faults) &&
          (!campaign.only_drills || has_recovery_drills(seed))) {
        children.insert(start_child(campaign, seed));
        ++result.seeds;
      }
      ++seed;
      continue;
    }
    int status = 0;
    const auto ended = children.extract(wait(&status));
    if (ended.empty()) continue;
    const Report report = collect(ended.mapped(), status);
    for (const auto& [what, times] : report.counts) result.counts[what] += times;
    if (!report.failure) continue;
    result.failures[ended.mapped().seed] = *report.failure;
    fmt::print("seed {}: {}\n", ended.mapped().seed, *report.failure);
    std::fflush(stdout);
  }
  return result;
}

std::vector<std::string_view> never_exercised(const Counts& counts, u64 seeds) {
  std::vector<std::string_view> missing{"view changes",
                                        "handovers",
                                        "pieces of state served",
                                        "old blocks served",
                                        "slices of history served",
                                        "segments sealed",
                                        "replicas resumed",
                                        "replica disks wiped",
                                        "vaults replaced",
                                        "stores lost",
                                        "full stores",
                                        "slow stores",
                                        "doors replaced",
                                        "doors taken over",
                                        "batches forged by doors",
                                        "verdicts",
                                        "old verdicts",
                                        "statements",
                                        "ids looked up",
                                        "entries: hold",
                                        "entries: capture",
                                        "entries: void",
                                        "entries: expiry",
                                        "entries: return",
                                        "entries: opening",
                                        "entries: account_state",
                                        "entries: cancellation",
                                        "entries: defunding",
                                        "entries: member_added",
                                        "entries: limits",
                                        "entries: suspension",
                                        "entries: resumption",
                                        "entries: window_closed",
                                        "entries: window_settled",
                                        "declines: exceeds_net_debit_cap",
                                        "declines: exceeds_quota",
                                        "declines: member_suspended",
                                        "stop orders: already",
                                        "members read",
                                        "windows shown",
                                        "events of feeds",
                                        "keys answered from the journal",
                                        "keys refused for other contents",
                                        "keys refused for their dates",
                                        "keys found cancelled",
                                        "gateways cut off",
                                        "key caches restored or copied",
                                        "key caches emptied",
                                        "key caches damaged",
                                        "partitions",
                                        "pauses",
                                        "power cuts",
                                        "crashes while writing",
                                        "blackouts longer than a lease",
                                        "failed writes",
                                        "disks damaged",
                                        "disks emptied",
                                        "disks rolled back",
                                        "warden crashes",
                                        "agent crashes",
                                        "gateway crashes",
                                        "ambushes",
                                        "twins",
                                        "moves to another seat",
                                        "spells of selective loss",
                                        "messages mutated",
                                        "messages withheld",
                                        "lies to callers",
                                        "handovers held back",
                                        "orders executed",
                                        "orders whose serial was taken",
                                        "orders found undone",
                                        "orders sent in by doors",
                                        "clean audits",
                                        "slow syncs",
                                        "old answers replayed",
                                        "old headers shown",
                                        "signatures relayed as on disk",
                                        "requests resubmitted"};
  if (seeds >= seeds_for_rare_events) {
    missing.insert(missing.end(), moving_attacker_events.begin(), moving_attacker_events.end());
    missing.insert(missing.end(), recovery_drill_events.begin(), recovery_drill_events.end());
    missing.insert(missing.end(), stalling_attacker_events.begin(), stalling_attacker_events.end());
    missing.insert(missing.end(), outage_events.begin(), outage_events.end());
  }
  if (seeds >= seeds_for_warden_thief) {
    missing.insert(missing.end(), warden_thief_events.begin(), warden_thief_events.end());
    missing.insert(missing.end(), rare_stalling_attacker_events.begin(), rare_stalling_attacker_events.end());
    missing.insert(missing.end(), rare_outage_events.begin(), rare_outage_events.end());
  }
  std::erase_if(missing, [&](std::string_view what) {
    const auto found = counts.find(what);
    return found != counts.end() && found->second > 0;
  });
  return missing;
}

}  // namespace keelhold::sim
