#include "cli/options.hpp"
#include "cluster/containers.hpp"
#include "cluster/deploy.hpp"
#include "cluster/lists_in_force.hpp"
#include "cluster/local.hpp"
#include "cluster/survey.hpp"
#include "host/sandbox.hpp"
#include "os/threads.hpp"
#include "os/units.hpp"
#include "protocol/limits.hpp"

namespace keelhold::cli {
namespace {

struct UpOptions {
  std::filesystem::path directory;
  std::optional<std::filesystem::path> images;
  std::optional<std::size_t> replicas;
  std::optional<u16> faults;
  std::optional<u16> doors;
  std::optional<u64> accounts;
  std::optional<u32> gateways;
  std::optional<u32> institutions;
  std::optional<Amount> opening_balance;
  std::optional<unsigned> segment_bits;
  std::optional<LedgerVersion> ledger_version;
  std::optional<std::string> history;
  std::optional<std::string> rebuild_period;
  std::optional<std::string> scrub_rate;
  std::optional<bool> kill_first;
  std::optional<bool> fresh_hosts;
  bool drill = false;
  bool allow_no_sandbox = false;
  bool detach = false;
};

template <class Value, class Target>
Expected<> parse_flag(const char* flag, const std::optional<std::string>& text,
                      Expected<Value> (*parse)(std::string_view), Target& value) {
  if (!text) return {};
  const Expected<Value> parsed = parse(*text);
  if (!parsed) return failure("{}: {}", flag, parsed.error().message);
  value = *parsed;
  return {};
}

// Door processes cost CPU time, and a large cluster on one machine has none to spare.
u16 doors_for(const Thresholds& thresholds, std::size_t gateways) {
  constexpr std::size_t cores_per_seat = 4;
  // That leaves room for a lost seat's in a process that may open 20,000 files.
  constexpr std::size_t connections_per_door = 12'000;
  const std::size_t seats = thresholds.seats();
  const std::size_t connections = gateways * thresholds.blocking_set();
  if (connections > seats * connections_per_door)
    return static_cast<u16>(
        std::min((connections - 1) / (seats * connections_per_door) + 1, limits::lanes_per_seat / 2));
  return seats <= 7 || available_cores() >= cores_per_seat * seats ? default_doors : 0;
}

Expected<ClusterPlan> apply(const UpOptions& options, ClusterPlan plan) {
  const std::size_t seats = options.replicas.value_or(plan.seats.empty() ? 4 : plan.seats.size());
  if (options.faults || seats != plan.seats.size()) plan.faults = options.faults;
  const auto thresholds = Thresholds::of(seats, plan.faults);
  KEELHOLD_TRY(thresholds);
  plan.doors =
      options.doors.value_or(plan.seats.empty() ? doors_for(*thresholds,
                                                            options.gateways.value_or(plan.opening.gateways))
                                                : plan.doors);
  if (plan.doors > limits::lanes_per_seat / 2)
    return failure("--doors: at most {}", limits::lanes_per_seat / 2);
  if (seats != plan.seats.size()) {
    auto drawn = loopback_seats(seats, plan.doors > 0);
    KEELHOLD_TRY(drawn);
    plan.seats = std::move(*drawn);
    // Either door host can then carry all of its seat's doors.
    plan.door_bays = std::max<Bay>(plan.doors, 1);
    if (options.fresh_hosts.value_or(false)) add_spare_door_hosts(plan);
  }
  Opening& opening = plan.opening;
  opening = {options.accounts.value_or(opening.accounts), options.gateways.value_or(opening.gateways),
             options.institutions.value_or(opening.institutions),
             options.opening_balance.value_or(opening.balance)};
  if (opening.accounts == 0) return failure("--accounts: there must be at least one account");
  plan.segment_bits = options.segment_bits.value_or(plan.segment_bits);
  plan.ledger_version = options.ledger_version.value_or(plan.ledger_version);
  plan.kill_first = options.kill_first.value_or(plan.kill_first);
  plan.drill = plan.drill || options.drill;
  plan.allow_no_sandbox = plan.allow_no_sandbox || options.allow_no_sandbox;
  KEELHOLD_TRY(parse_flag("--history", options.history, parse_size, plan.history_bytes));
  KEELHOLD_TRY(parse_flag("--scrub-rate", options.scrub_rate, parse_size, plan.scrub_bytes_per_second));
  KEELHOLD_TRY(parse_flag("--rebuild-period", options.rebuild_period, parse_duration, plan.rebuild_period));
  KEELHOLD_TRY(check_period(plan.rebuild_period, plan.seats.size()));
  return plan;
}

Expected<> check_unchanged(const ClusterPlan& made, const ClusterPlan& asked) {
  const auto thresholds = made.thresholds();
  KEELHOLD_TRY(thresholds);
  const std::tuple<const char*, u64, u64> fixed[] = {
      {"--replicas", made.seats.size(), asked.seats.size()},
      {"--faults", thresholds->f(), asked.faults.value_or(thresholds->f())},
      {"--doors", made.doors, asked.doors},
      {"--accounts", made.opening.accounts, asked.opening.accounts},
      {"--gateways", made.opening.gateways, asked.opening.gateways},
      {"--institutions", made.opening.institutions, asked.opening.institutions},
      {"--opening-balance", made.opening.balance, asked.opening.balance},
      {"--segment-bits", made.segment_bits, asked.segment_bits},
      {"--ledger-version", made.ledger_version, asked.ledger_version},
      {"--history", made.history_bytes, asked.history_bytes}};
  for (const auto& [flag, was, is] : fixed) {
    if (was == is) continue;
    return failure("this cluster was made with {} {}, not {}: leave the flag out, or use another --dir", flag,
                   was, is);
  }
  if (asked.drill != made.drill) return failure("this cluster was made without --drill: use another --dir");
  if (asked.allow_no_sandbox != made.allow_no_sandbox)
    return failure("this cluster was made without --allow-no-sandbox: use another --dir");
  return {};
}

// The agents would refuse to start, but say so only in their logs.
Expected<> check_sandbox(const ClusterPlan& plan) {
  if (plan.allow_no_sandbox) return {};
  const Sandbox sandbox;
  if (!sandbox.missing()) return {};
  return failure("this machine has no sandbox: {}. Fix that, or make a trial cluster with --allow-no-sandbox",
                 sandbox.missing()->message);
}

Expected<> approve(const std::filesystem::path& images, const ClusterDirectory& directory) {
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  const auto list = file_images(*cluster, images, directory.images());
  KEELHOLD_TRY(list);
  KEELHOLD_TRY(check_runnable(*list, directory.images(), is_drill(directory.plan())));
  KEELHOLD_TRY(check_runs_the_ledger(*cluster, directory, *list));
  return approve_alone({cluster->genesis(), *list}, directory);
}

Expected<ClusterPlan> reopen(const UpOptions& options, const ClusterDirectory& directory) {
  auto made = load_plan(directory.plan());
  KEELHOLD_TRY(made);
  if (!made->one_machine)
    return failure("this cluster is deployed on many machines: see docs/operator/installing.md");
  if (options.ledger_version) {
    const auto cluster = load_cluster(directory.genesis());
    KEELHOLD_TRY(cluster);
    made->ledger_version = cluster->opening_version();
  }
  auto plan = apply(options, *made);
  KEELHOLD_TRY(plan);
  KEELHOLD_TRY(check_unchanged(*made, *plan));
  KEELHOLD_TRY(check_sandbox(*plan));
  KEELHOLD_TRY(stop_local(directory));
  if (options.images) KEELHOLD_TRY(approve(*options.images, directory));
  return plan;
}

Expected<ClusterPlan> create(const UpOptions& options, const ClusterDirectory& directory,
                             const Output& output) {
  const auto plan = apply(options, {.one_machine = true});
  KEELHOLD_TRY(plan);
  KEELHOLD_TRY(check_sandbox(*plan));
  if (options.images) KEELHOLD_TRY(check_runnable(*options.images, plan->drill));
  if (plan->history_bytes > 0)
    output.say("Writing {} of history for each seat...", format_size(plan->history_bytes));
  KEELHOLD_TRY(create_local(*plan, options.images.value_or(built_images(plan->drill)), directory));
  return load_plan(directory.plan());
}

Expected<> warn_of_missing_sandbox(const ClusterDirectory& directory) {
  const auto surveyor = Surveyor::open(directory);
  KEELHOLD_TRY(surveyor);
  for (const SeatSurvey& seat : surveyor->survey(1s).seats) {
    if (std::ranges::count(seat.status.alarms, "no_sandbox", &Alarm::name) == 0) continue;
    std::fputs(
        "WARNING: NO SANDBOX. A replica that is broken into can read every key of this cluster. The logs say "
        "why.\n",
        stderr);
    break;
  }
  return {};
}

Expected<> up(const UpOptions& options, Output& output) {
  const ClusterDirectory directory(options.directory);
  // Bad flags are refused before anything is made.
  if (!holds_cluster(directory)) KEELHOLD_TRY(apply(options, {}));
  auto reservation = reserve_local(directory);
  KEELHOLD_TRY(reservation);
  const bool is_new = !holds_cluster(directory);
  const auto plan = is_new ? create(options, directory, output) : reopen(options, directory);
  KEELHOLD_TRY(plan);
  HeldSignals interruptions{SIGINT, SIGTERM};
  const auto supervisor = start_local(
      *plan, directory,
      {.detach = options.detach, .await_history = is_new, .fresh_hosts = options.fresh_hosts}, interruptions);
  KEELHOLD_TRY(supervisor);
  *reservation = {};
  KEELHOLD_TRY(warn_of_missing_sandbox(directory));

  output.json = {
      {"dir", directory.root()}, {"replicas", plan->seats.size()}, {"supervisor_pid", supervisor->pid()}};
  // A quorum was enough to go on.
  const auto surveyor = Surveyor::open(directory);
  KEELHOLD_TRY(surveyor);
  const std::size_t voting = surveyor->survey(1s).voting();
  output.json["voting"] = voting;
  output.say("{} replicas serve in {}, and each is rebuilt every {}. {} stops them.", voting,
             directory.root().string(), format_duration(plan->rebuild_period),
             options.detach ? "`keelhold down`" : "Ctrl-C");
  if (voting < plan->seats.size())
    output.say("That is not all {}: `keelhold status` says what ails the rest.", plan->seats.size());
  if (options.detach) return {};
  while (!supervisor->wait(0s)) {
    if (interruptions.take(100ms)) KEELHOLD_TRY(stop_local(directory));
  }
  if (const int status = supervisor->reap(); status != 0)
    return failure("the supervisor ended: {}", describe_exit(status));
  return {};
}

// It stays empty unless one of its flags is given. Bound directly, CLI11 would make it false.
void add_switch(CLI::App& command, const std::string& flags, std::optional<bool>& value, const std::string& help) {
  command.add_flag_function(flags, [&value](std::int64_t count) { value = count > 0; }, help);
}

}  // namespace

Action up_command(CLI::App& command) {
  auto options = std::make_shared<UpOptions>();
  add_directory(command, options->directory);
  add_number(command, "--replicas", options->replicas, "3f+2k+1: f may be hostile, and k more down. 4 (the default), 6, 7, 8, 9, ... 16");
  add_number(command, "--faults", options->faults, "f (the most that fit)");
  add_number(command, "--doors", options->doors,
             "Door processes for each seat; with 0 the replicas serve gateways themselves");
  add_number(command, "--accounts", options->accounts, "Accounts to open (10000)");
  add_number(command, "--gateways", options->gateways, "Gateways to admit (100)");
  add_number(command, "--institutions", options->institutions, "Institutions that share them (4)");
  add_number(command, "--opening-balance", options->opening_balance,
             "Of each account, in minor units (1000000)");
  command.add_option("--rebuild-period", options->rebuild_period, "How often each seat is rebuilt (16m)");
  command.add_option("--history", options->history, "Real journal to preload, such as 2GB");
  command.add_option("--scrub-rate", options->scrub_rate,
                     "Journal that each vault proves again in a second (20MB)");
  command.add_option("--segment-bits", options->segment_bits, "A segment has 2^this entries (16)")
      ->check(CLI::Range(4, 18));
  // See ClusterPlan::ledger_version.
  add_number(command, "--ledger-version", options->ledger_version,
             "The rules that the ledger opens with (the newest)")
      ->check(CLI::Range(first_ledger_version, newest_ledger_version));
  // Gets an intruder out a second or two sooner. Off, because the seat is empty meanwhile; turn it on only to
  // compare. The figures are at WardenSettings::kill_first, and in journal/successor-first.md.
  add_switch(command, "--kill-first,!--successor-first", options->kill_first,
             "Kill a replica before its successor starts, for comparison");
  // Shows a new machine for each rebuild. Off, because containers on one machine share its kernel, and cost
  // CPU time to make; turn it on to try `keelhold recycle`. See journal/a-fresh-host-for-every-rebuild.md.
  add_switch(command, "--fresh-hosts,!--no-fresh-hosts", options->fresh_hosts,
             "Run each replica and door host in a container, which is replaced after use");
  command.add_option("--images", options->images, "Approve the variants in this directory (the build's)");
  // Lets `attack` take seats over. Off, because these images have a back door; turn it on only for a drill.
  // No gain was measured. See ClusterPlan::drill, and journal/attacks-that-won.md.
  command.add_flag("--drill", options->drill, "Use images that `attack` can take over");
  // This lets a trial run where bubblewrap does not work. Off, because an intruder could then outlast a
  // rebuild; turn it on only for such a trial. No gain was measured. See AgentConfig::allow_no_sandbox, and
  // journal/sandbox.md.
  command.add_flag("--allow-no-sandbox", options->allow_no_sandbox,
                   "Serve even if bubblewrap does not work here. For trials only");
  // Frees the terminal. Off, so that no cluster is left running unawares; turn it on in a script. No gain was
  // measured, and no journal entry is about it.
  command.add_flag("--detach", options->detach, "Return once the cluster serves, and leave it running");
  return [options](Output& output) { return up(*options, output); };
}

}  // namespace keelhold::cli
