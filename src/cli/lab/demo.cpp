#include <unistd.h>

#include "cli/command.hpp"
#include "cli/lab/demo_payroll.hpp"
#include "cluster/containers.hpp"
#include "cluster/deploy.hpp"
#include "cluster/local.hpp"
#include "console/web_console.hpp"
#include "os/clock.hpp"
#include "os/units.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration period = 20s;
constexpr Duration look_beat = 200ms;
// Since the last successor started, and until the next turn.
constexpr Duration calm_before = 3s;
constexpr Duration calm_after = 1s;
constexpr Duration tally_beat = 5s;
constexpr Address any_loopback_port{0x7f000001, 0};

struct DemoOptions {
  unsigned rate = 500;
  unsigned seconds = 60;
};

struct Victim {
  Seat seat = 0;
  Incarnation incarnation;
};

// Tells what has changed since it last looked.
class Narrator {
 public:
  Narrator(Surveyor surveyor, const Output& output) : surveyor_(std::move(surveyor)), output_(output) {}

  void look() {
    const Survey survey = surveyor_.survey(1s);
    seen_.resize(survey.seats.size());
    for (const SeatSurvey& seat : survey.seats) {
      if (seat.answered) tell_of(seat, seen_[seat.status.seat]);
    }
    leader_ = survey.leader();
    if (clock_.now() < next_tally_ || !survey.journal_size()) return;
    next_tally_ += tally_beat;
    tell(fmt::format("{} transfers decided, {} of {} replicas voting", *survey.journal_size(),
                     survey.voting(), survey.seats.size()));
  }

  u64 rebuilds() const {
    u64 total = 0;
    for (const WardenStatus& status : seen_) total += status.rebuilds;
    return total;
  }

  // The leader, if possible at a moment between two rebuilds, so that the one which ends the attack stands
  // out.
  std::optional<Victim> choose_victim(bool is_overdue) {
    if (!leader_ || !seen_[*leader_].rebuild_reason.empty()) return {};
    const auto is_calm = [&](const WardenStatus& status) {
      return status.rebuild_reason.empty() && status.incumbent.created + calm_before < status.clock &&
             status.next_turn > status.clock + calm_after;
    };
    if (!is_overdue && !std::ranges::all_of(seen_, is_calm)) return {};
    victim_ = Victim{*leader_, seen_[*leader_].incumbent.incarnation};
    tell(fmt::format("ATTACK: seat {}, the leader, is taken over and proposes two blocks at once", *leader_));
    return victim_;
  }

  bool has_attack_ended() const { return attack_ended_; }
  u64 new_hosts() const { return new_hosts_; }

 private:
  void tell_of_attack(const WardenStatus& status) {
    if (!victim_ || victim_->seat != status.seat || attack_ended_) return;
    const auto accuses = [&](const Equivocation& proof) {
      const LeaseTerms& accused = proof.first.endorsement.lease.terms;
      return accused.seat == victim_->seat && accused.incarnation == victim_->incarnation;
    };
    if (std::ranges::any_of(status.evidence, accuses) && !std::exchange(caught_, true)) {
      tell(fmt::format("CAUGHT: seat {}'s warden is shown both signed votes, and rebuilds it out of turn",
                       status.seat));
    }
    attack_ended_ = status.incumbent.incarnation > victim_->incarnation && status.kept.empty();
  }

  void tell_of_new_hosts(const SeatSurvey& seat, const std::vector<HostLife>& seen) {
    for (std::size_t host = 0; host < seen.size(); ++host) {
      const PublicKey& key = seat.status.recycling.value.lives.at(host).key;
      const PoolHost& machine = seat.config.settings.hosts.at(host);
      if (key == seen[host].key || machine.role != Role::replica) continue;
      ++new_hosts_;
      tell(fmt::format("  seat {}: the container {} is destroyed, and made anew with the key {:.8}...",
                       seat.status.seat, machine.name, to_hex(key)));
    }
  }

  void tell_of(const SeatSurvey& seat, WardenStatus& seen) {
    const WardenStatus& status = seat.status;
    const bool had_attack_ended = attack_ended_;
    tell_of_attack(status);
    const auto host_of = [&](const DiskStatus& disk) {
      return seat.config.settings.hosts.at(disk.place.host).name;
    };
    if (const auto& next = status.successor;
        next && (!seen.successor || seen.successor->incarnation != next->incarnation)) {
      tell(fmt::format("  seat {}: a successor starts on the empty disk of {}, as variant {}", status.seat,
                       host_of(*next), next->variant));
    }
    if (status.rebuilds > seen.rebuilds) {
      tell(
          fmt::format("  seat {}: handed over to incarnation {}", status.seat, status.incumbent.incarnation));
    }
    if (status.kept.empty() && (status.rebuilds > seen.rebuilds || !seen.kept.empty())) {
      tell(fmt::format("  seat {}: the old replica is killed and its disk wiped", status.seat));
    }
    tell_of_new_hosts(seat, seen.recycling.value.lives);
    if (attack_ended_ && !had_attack_ended)
      tell("OVER: the attacker has lost its process, its disk and its vote");
    seen = status;
  }

  void tell(const std::string& line) {
    output_.say("{:5.1f} s  {}", in_seconds(clock_.now() - start_), line);
  }

  Surveyor surveyor_;
  const Output& output_;
  Clock clock_;
  Time start_ = clock_.now();
  Time next_tally_ = start_ + tally_beat;
  std::vector<WardenStatus> seen_;
  std::optional<Seat> leader_;
  std::optional<Victim> victim_;
  u64 new_hosts_ = 0;
  bool caught_ = false;
  bool attack_ended_ = false;
};

// Runs a command of `keelhold`, as a user would, and returns the JSON that it prints.
Expected<nlohmann::ordered_json> run_command(std::vector<std::string> arguments,
                                             const ClusterDirectory& directory, HeldSignals& interruptions,
                                             const std::function<Expected<>()>& meanwhile = {}) {
  const std::string name = arguments.front();
  arguments.insert(arguments.begin(), program_beside("keelhold"));
  arguments.insert(arguments.end(), {"--dir", directory.root(), "--json"});
  auto pipe = Pipe::open();
  KEELHOLD_TRY(pipe);
  const auto child = spawn({arguments.front(), arguments, {-1, pipe->write.get(), -1}});
  KEELHOLD_TRY(child);
  pipe->write = {};
  while (!child->wait(look_beat)) {
    if (interruptions.take()) return failure("interrupted");
    if (meanwhile) KEELHOLD_TRY(meanwhile());
  }
  std::string text(64 * kib, '\0');
  text.resize(std::max<ssize_t>(::read(pipe->read.get(), text.data(), text.size()), 0));
  auto json = nlohmann::ordered_json::parse(text, nullptr, false);
  const int status = child->reap();
  if (status == 0 && json.is_object()) return json;
  return failure("{} failed: {}", name,
                 json.contains("error") ? json.value("error", "") : describe_exit(status));
}

// Returns bench's report, once the attack is over too.
Expected<nlohmann::ordered_json> load_and_attack(const DemoOptions& options, bool attacks,
                                                 const ClusterDirectory& directory,
                                                 HeldSignals& interruptions, Narrator& narrator) {
  Clock clock;
  Time attack_at = attacks ? clock.now() + Duration(1s) * options.seconds / 3 : never;
  const auto look = [&]() -> Expected<> {
    narrator.look();
    if (clock.now() < attack_at) return {};
    const auto victim = narrator.choose_victim(clock.now() > attack_at + period / 4);
    if (!victim) return {};
    attack_at = never;
    KEELHOLD_TRY(run_command({"attack", "--seat", std::to_string(victim->seat), "equivocate"}, directory,
                             interruptions));
    return {};
  };
  auto bench = run_command(
      {"bench", "--rate", std::to_string(options.rate), "--seconds", std::to_string(options.seconds)},
      directory, interruptions, look);
  const Time give_up = clock.now() + 2 * period;
  while (bench && attacks && !narrator.has_attack_ended()) {
    if (clock.now() > give_up) return failure("no rebuild ended the attack");
    if (interruptions.take(look_beat)) return failure("interrupted");
    KEELHOLD_TRY(look());
  }
  return bench;
}

Expected<> show(const DemoOptions& options, const ClusterDirectory& directory, HeldSignals& interruptions,
                Output& output) {
  // The Debian package has no drill images, so its demo has no attack.
  ClusterPlan plan{.seats = *loopback_seats(4, default_doors > 0),
                   .segment_bits = 10,
                   .doors = default_doors,
                   .one_machine = true,
                   .drill = fs::exists(built_images(true)),
                   .rebuild_period = period};
  add_spare_door_hosts(plan);
  output.say("Starting 4 replicas, each with its own warden, hosts and vault, in {}.",
             directory.root().string());
  KEELHOLD_TRY(create_local(plan, built_images(plan.drill), directory));
  KEELHOLD_TRY(load_plan(directory.plan()).and_then([&](const ClusterPlan& made) {
    return start_local(made, directory, {.fresh_hosts = true}, interruptions);
  }));
  const auto surveyor = Surveyor::open(directory);
  KEELHOLD_TRY(surveyor);
  const auto page = WebConsole::open(*surveyor, any_loopback_port);
  KEELHOLD_TRY(page);
  output.say("\n    Watch it live at {}\n", (*page)->url());

  output.say(
      "{} gateways send {} requests a second. Each replica is rebuilt every {}, and its host replaced.\n",
      plan.opening.gateways, options.rate, format_duration(period));
  Narrator narrator(*surveyor, output);
  const auto bench = load_and_attack(options, plan.drill, directory, interruptions, narrator);
  KEELHOLD_TRY(bench);
  output.json = {{"rebuilds", narrator.rebuilds()},
                 {"new_hosts", narrator.new_hosts()},
                 {"attack_ended", narrator.has_attack_ended()},
                 {"bench", *bench}};
  output.say(
      "\n{} of {} requests were answered, through {} rebuilds{}.\nHalf took under {:.1f} ms, and 99% under "
      "{:.1f} ms.",
      bench->value("answered", 0), bench->value("offered", 0), narrator.rebuilds(),
      narrator.has_attack_ended() ? " and an attack" : "", bench->value("p50_ms", 0.0),
      bench->value("p99_ms", 0.0));
  if (bench->value("unknown", 0) != 0) return failure("some requests went unanswered");

  const RunCommand run = [&](std::vector<std::string> words, const std::function<Expected<>()>& meanwhile) {
    return run_command(std::move(words), directory, interruptions, meanwhile);
  };
  const auto gateways = LocalGateways::open(directory.root());
  KEELHOLD_TRY(gateways);
  KEELHOLD_TRY(show_clearing_day(*gateways, run, output));
  KEELHOLD_TRY(show_payroll(directory.root(), 3, run, output));

  const auto audit = run({"audit"}, {});
  KEELHOLD_TRY(audit);
  output.json["audit"] = *audit;
  output.say("The audit replayed the whole journal: every hash is right, and no money was made or lost.");
  return {};
}

Expected<> demo(const DemoOptions& options, Output& output) {
  HeldSignals interruptions{SIGINT, SIGTERM, SIGHUP};
  std::string root = fs::temp_directory_path() / "keelhold-demo-XXXXXX";
  if (::mkdtemp(root.data()) == nullptr) return system_failure("cannot make", root);
  const ClusterDirectory directory(root);
  const Expected<> shown = show(options, directory, interruptions, output);
  if (holds_cluster(directory)) KEELHOLD_TRY(stop_local(directory));
  fs::remove_all(root);
  KEELHOLD_TRY(shown);
  output.say("The cluster is stopped and removed. `keelhold up --dir DIR` makes one that stays.");
  return {};
}

}  // namespace

Action demo_command(CLI::App& command) {
  auto options = std::make_shared<DemoOptions>();
  command.add_option("--rate", options->rate, "Requests a second")
      ->capture_default_str()
      ->check(CLI::Range(1, 1'000'000));
  command.add_option("--seconds", options->seconds, "How long to send them")
      ->capture_default_str()
      ->check(CLI::Range(1, 3600));
  return [options](Output& output) { return demo(*options, output); };
}

}  // namespace keelhold::cli
