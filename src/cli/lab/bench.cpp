#include "bench/run.hpp"
#include "bench/trace.hpp"
#include "bench/workload.hpp"
#include "cli/options.hpp"
#include "client/local_gateways.hpp"
#include "os/random.hpp"

namespace keelhold::cli {
namespace {

struct BenchOptions {
  std::filesystem::path directory;
  std::string trace;
  bench::Load load;
  std::optional<GatewayId> gateways;
  bench::RunOptions run;
};

Expected<std::unique_ptr<bench::RowSource>> open_source(const BenchOptions& options, Opening opening) {
  if (!options.trace.empty()) return bench::TraceReader::open(options.trace);
  if (!(options.load.rate > 0 && options.load.seconds > 0))
    return failure("give --trace, or --rate and --seconds");
  opening.gateways = options.gateways.value_or(opening.gateways);
  if (opening.accounts == 0 || opening.gateways == 0)
    return failure("the load needs an account and a gateway");
  // Parts must draw the same rows, with the same bursts and the same busy accounts.
  const auto& start = options.run.start;
  const u64 seed = start ? static_cast<u64>(start->time_since_epoch().count()) : random_u64();
  return std::make_unique<bench::Workload>(opening, options.load, seed);
}

double ms(auto microseconds) {
  return std::round(static_cast<double>(microseconds)) / 1e3;
}

using Json = nlohmann::ordered_json;

Json to_json(const bench::Percentiles& figures) {
  return {{"rows", figures.rows},
          {"p50_ms", ms(figures.p50_us)},
          {"p99_ms", ms(figures.p99_us)},
          {"max_ms", ms(figures.max_us)}};
}

void say_heading(std::string_view title, std::string_view more, Output& output) {
  output.say("\n  {:<16}{:>9}{:>9}{:>9}{:>9}{}", title, "rows", "p50 ms", "p99 ms", "max ms", more);
}

std::string table_row(std::string_view name, const bench::Percentiles& figures) {
  return fmt::format("  {:<16}{:9}{:9.1f}{:9.1f}{:9.1f}", name, figures.rows, ms(figures.p50_us),
                     ms(figures.p99_us), ms(figures.max_us));
}

void report_kinds(const bench::Summary& summary, Output& output) {
  Json& kinds = output.json["kinds"] = Json::object();
  say_heading("kind of request", "", output);
  for (std::size_t kind = 0; kind < bench::kind_names.size(); ++kind) {
    if (summary.kinds[kind].rows == 0) continue;
    kinds[std::string(bench::kind_names[kind])] = to_json(summary.kinds[kind]);
    output.say("{}", table_row(bench::kind_names[kind], summary.kinds[kind]));
  }
}

void report_events(const bench::Percentiles& events, Output& output) {
  output.json.update({{"followed", events.rows},
                      {"event_p50_ms", ms(events.p50_us)},
                      {"event_p99_ms", ms(events.p99_us)},
                      {"event_max_ms", ms(events.max_us)}});
  output.say("{}", table_row("answer to event", events));
}

void report_members(const bench::Summary& summary, Output& output) {
  constexpr std::size_t slowest_shown = 3;
  Json& members = output.json["members"] = Json::array();
  for (const bench::MemberSummary& member : summary.members) {
    Json one{{"member", member.member}};
    one.update(to_json(member.waits));
    one.update({{"unknown", member.unknown},
                {"lag_p99_ms", ms(member.lag.p99_us)},
                {"longest_lag_ms", ms(member.lag.max_us)}});
    members.push_back(std::move(one));
  }
  if (summary.members.size() < 2) return;
  auto by_p99 = summary.members;
  std::ranges::sort(by_p99, std::greater{}, [](const auto& member) { return member.waits.p99_us; });
  say_heading("member, by p99", "  bench's lag, p99", output);
  for (std::size_t rank = 0; rank < by_p99.size(); ++rank) {
    const bench::MemberSummary& member = by_p99[rank];
    if (rank >= slowest_shown && rank != by_p99.size() / 2) continue;
    const std::string name = fmt::format("{}{}", member.member, rank < slowest_shown ? "" : " (median)");
    output.say("{}{:18.1f}", table_row(name, member.waits), ms(member.lag.p99_us));
  }
}

void report_stages(const bench::Summary& summary, Output& output) {
  output.json["traced"] = summary.traced;
  Json& stages = output.json["stages"] = Json::array();
  if (summary.stages.empty()) return;
  output.say("\nWhere {} sampled transfers spent their time, in ms:", summary.traced);
  output.say("  {:<16}{:>9}{:>9}{:>9}{:>21}", "stage", "p50", "p99", "mean", "mean of slowest 1%");
  double mean_us = 0;
  double slowest_mean_us = 0;
  for (const bench::StageSummary& stage : summary.stages) {
    stages.push_back({{"stage", stage.name},
                      {"p50_ms", ms(stage.p50_us)},
                      {"p99_ms", ms(stage.p99_us)},
                      {"mean_ms", ms(stage.mean_us)},
                      {"slowest_mean_ms", ms(stage.slowest_mean_us)}});
    output.say("  {:<16}{:9.2f}{:9.2f}{:9.2f}{:21.2f}", stage.name, ms(stage.p50_us), ms(stage.p99_us),
               ms(stage.mean_us), ms(stage.slowest_mean_us));
    mean_us += stage.mean_us;
    slowest_mean_us += stage.slowest_mean_us;
  }
  output.say("  {:<34}{:9.2f}{:21.2f}", "all", ms(mean_us), ms(slowest_mean_us));
}

void report(const bench::Summary& summary, Output& output) {
  const double seconds = static_cast<double>(summary.duration_us) / 1e6;
  const double per_second =
      seconds > 0 ? std::round(10 * static_cast<double>(summary.answered) / seconds) / 10 : 0;
  const RouterCounts& counts = summary.counts;
  output.json = {{"offered", summary.offered},
                 {"answered", summary.answered},
                 {"unknown", summary.unknown},
                 {"seconds", seconds},
                 {"per_second", per_second},
                 {"p50_ms", ms(summary.p50_us)},
                 {"p99_ms", ms(summary.p99_us)},
                 {"p999_ms", ms(summary.p999_us)},
                 {"max_ms", ms(summary.max_us)},
                 {"worst_gateway_p99_ms", ms(summary.worst_gateway_p99_us)},
                 {"longest_gap_ms", ms(summary.longest_gap_us)},
                 {"sends", counts.operations_sent},
                 {"signed_requests", counts.requests},
                 {"canaries", counts.trial_copies},
                 {"races", counts.races},
                 {"probes", counts.probes},
                 {"query_retries", counts.query_retries},
                 {"hedges", counts.hedges},
                 {"refusals", counts.refusals},
                 {"doors_blamed", counts.doors_blamed},
                 {"false_answers_caught", counts.false_answers},
                 {"expired_answers", counts.expired_answers},
                 {"lag_p50_ms", ms(summary.lag.p50_us)},
                 {"lag_p99_ms", ms(summary.lag.p99_us)},
                 {"longest_lag_ms", ms(summary.lag.max_us)}};
  output.say("{} of {} answered and verified in {:.1f} s: {:.0f} a second, {} unknown.", summary.answered,
             summary.offered, seconds, per_second, summary.unknown);
  output.say("Wait: p50 {:.1f} ms, p99 {:.1f} ms, p99.9 {:.1f} ms, max {:.1f} ms.", ms(summary.p50_us),
             ms(summary.p99_us), ms(summary.p999_us), ms(summary.max_us));
  output.say("Longest time without an answer: {:.1f} ms. Sends, with retries: {}.",
             ms(summary.longest_gap_us), counts.operations_sent);
  output.say("Of those waits, bench's own lag: p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms.",
             ms(summary.lag.p50_us), ms(summary.lag.p99_us), ms(summary.lag.max_us));
}

Expected<> run(const BenchOptions& options, Output& output) {
  const auto local = LocalGateways::open(options.directory);
  KEELHOLD_TRY(local);
  KEELHOLD_TRY(local->make_state_directory());
  const auto source = open_source(options, local->cluster().genesis().opening);
  KEELHOLD_TRY(source);
  bench::RunOptions run_options = options.run;
  const bench::Load& load = options.load;
  run_options.calls_per_second = std::max(load.rate, load.surge.rate) / static_cast<double>(load.batch);
  const auto summary = bench::run(*local, **source, run_options);
  KEELHOLD_TRY(summary);
  report(*summary, output);
  report_kinds(*summary, output);
  if (options.run.followers > 0) report_events(summary->events, output);
  report_members(*summary, output);
  report_stages(*summary, output);
  return {};
}

}  // namespace

Action bench_command(CLI::App& command) {
  auto options = std::make_shared<BenchOptions>();
  add_directory(command, options->directory);
  auto* trace = command.add_option("--trace", options->trace, "A trace to replay, or - for standard input");
  const auto add_load = [&](const char* name, auto& value, const char* help, auto least, auto most) {
    return command.add_option(name, value, help)->check(CLI::Range(least, most))->excludes(trace);
  };
  add_load("--rate", options->load.rate, "Rows a second of the built-in workload", 0.001, 1e8);
  add_load("--seconds", options->load.seconds, "How long to offer them", 0.001, 1e8);
  add_load("--batch", options->load.batch, "Transfers that a gateway sends at once (default 1)", 1,
           1'000'000);
  add_load("--payout-rate", options->load.payout_rate,
           "Further transfers a second, from one member in calls of 1,000", 1.0, 1e8);
  bench::Surge& surge = options->load.surge;
  auto* surge_rate =
      add_load("--surge-rate", surge.rate, "Another rate, for a stretch of the run", 0.001, 1e8);
  add_load("--surge-from", surge.from_second, "The second at which that stretch begins", 0.0, 1e8)
      ->needs(surge_rate);
  surge_rate->needs(add_load("--surge-seconds", surge.seconds, "Its length", 0.001, 1e8)->needs(surge_rate));
  std::map<std::string, bench::Traffic> kinds;
  for (const bench::Traffic& traffic : bench::all_traffic) kinds.emplace(traffic.name, traffic);
  command
      .add_option_function<std::string>(
          "--traffic", [=](const std::string& name) { options->load.traffic = kinds.at(name); },
          "The built-in workload's shape (default: mixed)")
      ->check(CLI::IsMember(kinds))
      ->excludes(trace);
  add_load("--gateways", options->gateways, "Use only this many", 1, 1'000'000);
  command.add_option("--record", options->run.record, "Write every request and its answer to this file");
  command.add_option("--timeline", options->run.timeline,
                     "Write rate and waits for every 100 ms to this file");
  command
      .add_option("--threads", options->run.threads,
                  "How many threads the load may keep busy (default: by the rate and the cores)")
      ->check(CLI::Range(1, 256));
  auto* start = command.add_option_function<u32>(
      "--start-at", [=](u32 second) { options->run.start = Time(std::chrono::seconds(second)); },
      "Connect now, and begin at this Unix time");
  auto* parts =
      command.add_option("--parts", options->run.part.count, "This many machines share the load, by gateway")
          ->needs(start);
  parts->needs(
      command.add_option("--part", options->run.part.index, "Which of them this is, from 0")->needs(parts));
  // Times the feed. Off, because it adds load that earlier figures did not have; turn it on to measure the
  // feed. See journal/following-a-feed.md.
  add_number(command, "--followers", options->run.followers,
             "This many gateways also follow their members' feeds")
      ->excludes(parts);
  // Shows what holds cost. Off, because each adds a capture that earlier figures did not have; turn it on
  // beside a run without it. A record has no row for either. See journal/the-clearing-houses-commands.md.
  add_number(command, "--holds", options->run.hold_percent,
             "This percentage of the transfers go as a hold, which is timed, and then a capture")
      ->check(CLI::Range(0, 100))
      ->excludes("--record");
  // Shows what the gateways' restraint is worth, and gains nothing. It is off because resending adds load in
  // a stall: 1.23 sends a request and a p99 of 573 ms in the drill, against 1.07 and 118 ms for Keelhold with
  // all its defences. Turn it on only for that drill. See docs/internals/drills.md, and
  // journal/choosing-a-door.md.
  command.add_flag("--impatient", options->run.is_impatient,
                   "For a drill: resend to every seat on a fixed timer, as PBFT's clients do");
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
