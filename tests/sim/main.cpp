#include <CLI/CLI.hpp>
#include <charconv>
#include <thread>

#include "sim/campaign.hpp"
#include "sim/outages.hpp"

namespace keelhold::sim {
namespace {

// Fewer seeds than this may well miss a rare kind of event.
constexpr u64 seeds_for_coverage = 100;

// A range that has missed one goes on for at most this many blocks of further seeds, which must pass too.
constexpr u64 further_blocks = 3;
constexpr u64 seeds_per_block = 300;

void print_counts(const Counts& counts) {
  for (const auto& [what, times] : counts) fmt::print("{:>14} {}\n", times, what);
}

int tell(u64 seed, const RunResult& result) {
  print_counts(result.counts);
  fmt::print("seed {}, trace {:016x}: {}\n", seed, result.trace, result.failure.value_or("passed"));
  return result.failure ? 1 : 0;
}

int run_many(Campaign campaign) {
  CampaignResult result = run_campaign(campaign);
  const u64 first_seed = campaign.first_seed;
  const u64 asked = result.seeds;
  const bool needs_coverage = asked >= seeds_for_coverage && !campaign.only_moving && !campaign.only_clocks &&
                              !campaign.only_drills && !campaign.only_wardens && !campaign.only_sieges &&
                              !campaign.only_outages && campaign.run == run_seed && campaign.sizes == Sizes::usual;
  const auto missed =
      needs_coverage ? never_exercised(result.counts, asked) : std::vector<std::string_view>{};
  // Further seeds must make up for it: on average, each event happens once in as many as were asked for.
  const auto missing = [&] {
    auto rare = missed;
    std::erase_if(rare, [&](std::string_view what) {
      const auto found = result.counts.find(what);
      return found != result.counts.end() && found->second * asked >= result.seeds;
    });
    return rare;
  };
  for (u64 block = 0; block < further_blocks && result.failures.empty() && !missing().empty(); ++block) {
    fmt::print("too few {}: going on after seed {}\n", missing().front(), campaign.last_seed);
    campaign.first_seed = campaign.last_seed + 1;
    campaign.last_seed += seeds_per_block;
    const CampaignResult more = run_campaign(campaign);
    result.seeds += more.seeds;
    result.failures = more.failures;
    for (const auto& [what, times] : more.counts) result.counts[what] += times;
  }
  print_counts(result.counts);
  fmt::print("{} of {} seeds passed\n", result.seeds - result.failures.size(), result.seeds);
  if (!result.failures.empty()) {
    fmt::print("replay the first failure with: keelhold-sim {}{}--seed {}\n",
               campaign.run == run_restores      ? "--restores "
               : campaign.run == run_fresh_hosts ? "--fresh-hosts "
                                                 : "",
               campaign.sizes == Sizes::usual ? "" : "--spares ", result.failures.begin()->first);
    return 1;
  }
  // Seeds that were skipped count too, so that the share means the same with any filter.
  const u64 most_stalls = 1 + (campaign.last_seed - first_seed + 1) * max_percent_of_known_stalls / 100;
  if (result.counts[known_stall_event] > most_stalls) {
    fmt::print("failed: more than {} of these seeds were excused as G880\n", most_stalls);
    return 1;
  }
  for (const std::string_view what : missing())
    fmt::print("failed: these seeds brought about too few {}\n", what);
  return missing().empty() ? 0 : 1;
}

bool parse_number(std::string_view text, u64& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc{} && end == text.data() + text.size();
}

bool parse_range(std::string_view text, Campaign& campaign) {
  const std::size_t dots = text.find("..");
  return dots != std::string_view::npos && parse_number(text.substr(0, dots), campaign.first_seed) &&
         parse_number(text.substr(dots + 2), campaign.last_seed) && campaign.first_seed <= campaign.last_seed;
}

int run(int argc, char** argv) {
  CLI::App app("Runs whole Keelhold clusters under faults and attacks, each from one seed.");
  u64 seed = 0;
  std::string range;
  bool messages = false;
  Campaign campaign{.jobs = std::max(std::thread::hardware_concurrency(), 1U)};
  CLI::App* what = app.add_option_group("what to run")->require_option(1);
  CLI::Option* one = what->add_option("--seed", seed, "Replay one seed, with its log");
  what->add_option("--seeds", range, "Run every seed of A..B");
  CLI::Option* day = what->add_option("--day", seed, "An attacker holds one seat for a day; from this seed");
  // Shows all that was sent. Off, because the log gets very long; turn it on when a seed's log is not enough.
  // No gain was measured. See journal/simulator.md.
  app.add_flag("--messages", messages, "Log every message too")->needs(one);
  // Each of these spends a search on one kind of run, and so finds its faults sooner; by how much was not
  // measured. They are off because they leave the other kinds unchecked. Turn one on to hunt such a fault or
  // a mutant. See journal/the-moving-attacker.md, wrong-clocks.md, what-recover-promises.md and
  // a-stolen-warden.md, in that order.
  app.add_flag("--only-moving", campaign.only_moving, "Skip the seeds that have no moving attacker");
  app.add_flag("--only-clocks", campaign.only_clocks, "Skip the seeds in which no clock steps");
  app.add_flag("--only-drills", campaign.only_drills, "Skip the seeds that never run `recover`");
  app.add_flag("--only-wardens", campaign.only_wardens, "Skip the seeds in which no warden is stolen");
  // Likewise, for stalls and for rebuilds that stop. See journal/simulator.md.
  app.add_flag("--only-sieges", campaign.only_sieges, "Skip the seeds that have other faults than attackers");
  app.add_flag("--only-outages", campaign.only_outages, "Skip the seeds that have no lasting outages");
  app.add_flag_callback(
         "--restores", [&] { campaign.run = run_restores; },
         "Restore whole seats from snapshots, in place of the seeds' usual runs")
      ->excludes(day);
  app.add_flag_callback(
         "--fresh-hosts", [&] { campaign.run = run_fresh_hosts; }, "Replace each replica and door host after use")
      ->excludes(day)
      ->excludes("--restores");
  app.add_flag_callback(
         "--spares", [&] { campaign.sizes = Sizes::with_spares; }, "Clusters of 6, 8 and 9 seats, which have spares")
      ->excludes(day);
  app.add_option("--jobs", campaign.jobs, "How many seeds run at once")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  if (*one) return tell(seed, campaign.run(seed, messages ? Verbosity::messages : Verbosity::logs, campaign.sizes));
  if (*day) return tell(seed, run_day(seed));
  if (parse_range(range, campaign)) return run_many(campaign);
  fmt::print(stderr, "--seeds takes a range such as 1..1000\n");
  return 2;
}

}  // namespace
}  // namespace keelhold::sim

int main(int argc, char** argv) {
  return keelhold::sim::run(argc, argv);
}
