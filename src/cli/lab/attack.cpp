#include "attack/command/mob.hpp"
#include "attack/command/raider.hpp"
#include "attack/textbook/designs.hpp"
#include "cli/command.hpp"
#include "client/text_forms.hpp"
#include "cluster/directory.hpp"
#include "cluster/plan.hpp"
#include "cluster/signals.hpp"
#include "cluster/survey.hpp"
#include "os/cluster_files.hpp"

namespace keelhold::cli {
namespace {

using attack::Raider;

// A paused replica takes connections and never answers.
constexpr Duration longest_look = 1s;
constexpr Duration longest_search = 5s;
constexpr Duration longest_takeover = 60s;
constexpr Duration window_check_interval = 250ms;

struct Options {
  std::filesystem::path directory;
  std::string seat;
  std::optional<InstitutionId> institution;
  std::optional<GatewayId> from_gateway;
  std::string kind;
  std::string without;
  bool persist = false;
  bool roam = false;
  bool only_doors = false;
  bool list = false;
  bool list_gateways = false;
  bool acts = false;
};

// An event loop that an interrupt ends for good.
class Vigil {
 public:
  LogicLoop& loop() { return loop_; }
  bool is_interrupted() const { return interrupted_; }

  // Whether `is_done` came true.
  bool run(const std::function<Time()>& poll, const std::function<bool()>& is_done, Time deadline) {
    bool done = false;
    loop_.run([&] {
      const Time wake = poll();
      done = is_done();
      if (done || interrupted_ || loop_.now() >= deadline) loop_.stop();
      return std::min(wake, deadline);
    });
    return done;
  }

 private:
  HeldSignals signals_{SIGINT, SIGTERM};
  LogicLoop loop_{"attack"};
  bool interrupted_ = false;
  Watch watch_{loop_, signals_.descriptor(), [this] { interrupted_ = signals_.take() || interrupted_; }};
};

// A raider, and the loop that it runs on.
class Raid {
 public:
  static Expected<std::unique_ptr<Raid>> open(const ClusterDirectory& directory) {
    const auto cluster = load_cluster(directory.genesis());
    KEELHOLD_TRY(cluster);
    const auto key = load_key(directory.operator_key(0));
    KEELHOLD_TRY(key);
    return std::make_unique<Raid>(*cluster, *key, directory.root() / "stolen-keys");
  }

  Raid(const Cluster& cluster, const SigningKey& key, const std::filesystem::path& loot)
      : seats_(cluster.seats()), raider_(vigil_.loop(), cluster, key, loot) {}

  Raider& raider() { return raider_; }
  Seat seats() const { return seats_; }
  Time now() { return vigil_.loop().now(); }
  bool is_interrupted() const { return vigil_.is_interrupted(); }

  bool run_until(const std::function<bool()>& is_done, std::optional<Duration> limit = {}) {
    return vigil_.run([&] { return raider_.poll(); }, is_done, limit ? vigil_.loop().now() + *limit : never);
  }

  void look() {
    run_until([&] { return raider_.has_looked(); }, longest_look);
  }

  Expected<Seat> choose_seat(const std::string& text) {
    look();
    if (!run_until([&] { return raider_.voting_seats() > 0; }, longest_search)) {
      return failure("no replica can be taken over: is the cluster running, and was it made with --drill?");
    }
    if (text == "leader") return *raider_.leader();
    if (const auto seat = parse_whole_number(text); seat && *seat < seats_) return static_cast<Seat>(*seat);
    return failure("--seat takes 0 to {} or `leader`, not `{}`", seats_ - 1, text);
  }

 private:
  Seat seats_;
  Vigil vigil_;
  Raider raider_;
};

void print_acts(const std::map<std::string, u64>& acts, Output& output) {
  u64 total = 0;
  for (const auto& [act, count] : acts) {
    total += count;
    output.say("{:>12}  {}", count, act);
  }
  output.json["acts"] = total;
  output.json["acts_by_name"] = acts;
}

// Tells of each thing once, the first time that it is seen.
class Commentary {
 public:
  explicit Commentary(const Output& output) : output_(output) {}

  void note(const std::string& line) {
    if (told_.insert(line).second) output_.say("{}", line);
  }

  void note_acts(const std::map<std::string, u64>& acts) {
    for (const auto& [act, count] : acts) note("It " + act + ".");
  }

 private:
  const Output& output_;
  std::set<std::string> told_;
};

Expected<> take_over(Raid& raid, Seat seat, const attack::Kind& kind, bool persist, Output& output) {
  Raider& raider = raid.raider();
  raider.take(kind, persist);
  if (!raid.run_until([&] { return raider.holds_seat(); }, longest_takeover)) {
    return failure("seat {} has no voting replica, or no door, to take over", seat);
  }
  output.json["kind"] = kind.name;
  output.say("Seat {} is taken over: {}, until {}.", seat, kind.name,
             persist ? "the first rebuild after this command is ended" : "it is rebuilt");
  if (!persist) return {};
  Commentary commentary(output);
  raid.run_until([&] {
    const Raider::Haul haul = raider.haul();
    for (const auto& [its_seat, held] : haul.replicas)
      commentary.note(fmt::format("It holds incarnation {}.", held));
    for (const auto& [its_seat, held] : haul.doors)
      commentary.note(fmt::format("It holds the door of incarnation {}.", held));
    commentary.note_acts(haul.acts);
    return false;
  });
  return {};
}

// A seat is whole once the window of vulnerability has passed since the break-in. The window stretches while
// a wipe is late, so it is read anew each time, and a warden that does not answer is waited for.
bool wait_until_whole(Raid& raid, const Surveyor& surveyor, Seat seat, Commentary& commentary,
                      Output& output) {
  const Time broken_into = raid.now();
  const auto comment = [&] {
    commentary.note_acts(raid.raider().haul().acts);
    return false;
  };
  for (; !raid.is_interrupted(); raid.run_until(comment, window_check_interval)) {
    const Duration passed = raid.now() - broken_into;
    const auto status = surveyor.status_of(seat, longest_look);
    if (!status || !status->window_of_vulnerability.has_passed(passed)) continue;
    output.say("Seat {} is whole again after {:.1f} s: its window is {:.1f} s.", seat, in_seconds(passed),
               in_seconds(*status->window_of_vulnerability.length));
    return true;
  }
  return false;
}

// Each seat is broken into once. Taking a successor too would start its window afresh.
Expected<> roam(Raid& raid, const Options& options, Seat seat, const attack::Kind& kind, Output& output) {
  const auto surveyor = Surveyor::open(ClusterDirectory(options.directory));
  KEELHOLD_TRY(surveyor);
  Raider& raider = raid.raider();
  Commentary commentary(output);
  output.json["kind"] = kind.name;
  for (;; seat = static_cast<Seat>((seat + 1) % raid.seats())) {
    raider.watch(seat);
    raider.take(kind, false);
    if (!raid.run_until([&] { return raider.holds_seat(); })) return {};
    raider.stop_taking();
    output.json["seats"].push_back(seat);
    output.say("Seat {} is taken over: {}, until it is rebuilt.", seat, kind.name);
    if (!wait_until_whole(raid, *surveyor, seat, commentary, output)) return {};
  }
}

Expected<> attack_seat(Raid& raid, const Options& options, Output& output) {
  const attack::Kind* kind = attack::find_kind(options.kind);
  if (kind == nullptr && !options.acts) return failure("name a kind of attack: --list shows them");
  const auto seat = raid.choose_seat(options.seat);
  KEELHOLD_TRY(seat);
  raid.raider().watch(*seat);
  if (options.only_doors) raid.raider().take_only_doors();
  output.json["seat"] = *seat;
  if (options.acts) {
    raid.look();
  } else if (options.roam) {
    KEELHOLD_TRY(roam(raid, options, *seat, *kind, output));
  } else {
    KEELHOLD_TRY(take_over(raid, *seat, *kind, options.persist, output));
  }
  const Raider::Haul haul = raid.raider().haul();
  output.json["replicas"] = haul.replicas.size();
  output.json["doors"] = haul.doors.size();
  output.json["vaults"] = haul.vaults;
  print_acts(haul.acts, output);
  return {};
}

Expected<> take_away_defence(Raid& raid, const std::string& defence, Output& output) {
  if (raid.raider().has_doors())
    return failure("the textbook designs have no doors of their own: make the cluster with --doors 0");
  raid.raider().take_away(defence);
  if (!raid.run_until([&] { return raid.raider().has_taken_away(); }, longest_search)) {
    return failure("the replicas do not obey: is the cluster running, and was it made with --drill?");
  }
  output.json["without"] = defence;
  output.say("Every replica goes without {}, until its first rebuild after this command is ended.", defence);
  raid.run_until([] { return false; });
  return {};
}

Expected<std::vector<attack::StolenGateway>> steal_gateways(const Options& options, const Cluster& cluster) {
  const auto seeds = load_key_seeds(ClusterDirectory(options.directory).gateway_keys());
  KEELHOLD_TRY(seeds);
  std::vector<attack::StolenGateway> stolen;
  for (GatewayId gateway = options.from_gateway.value_or(0); gateway < seeds->size(); ++gateway) {
    const InstitutionId institution = gateway % cluster.genesis().opening.institutions;
    if (options.institution.value_or(institution) != institution) continue;
    stolen.push_back({gateway, SigningKey((*seeds)[gateway])});
  }
  if (stolen.empty()) return failure("the cluster has no such gateway");
  return stolen;
}

Expected<> attack_as_gateways(const Options& options, Output& output) {
  const attack::Mischief* mischief = attack::find_mischief(options.kind);
  if (mischief == nullptr) return failure("name a kind of attack: --list-gateways shows them");
  const ClusterDirectory directory(options.directory);
  const auto plan = load_plan(directory.plan());
  KEELHOLD_TRY(plan);
  if (!plan->drill) return failure("this moves real money, so it is only for a cluster made with --drill");
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);

  Vigil vigil;
  auto stolen = steal_gateways(options, *cluster);
  KEELHOLD_TRY(stolen);
  output.json = {{"kind", mischief->name}, {"gateways", stolen->size()}};
  output.say("{} gateways are hostile until this command is ended: {}.", stolen->size(), mischief->name);
  attack::Mob mob(vigil.loop(), *cluster, std::move(*stolen), *mischief);
  Commentary commentary(output);
  const auto comment = [&] {
    commentary.note_acts(mob.acts());
    for (const auto& [reply, count] : mob.replies()) commentary.note("It was told: " + reply + ".");
    return false;
  };
  vigil.run([&] { return mob.poll(); }, comment, never);
  print_acts(mob.acts(), output);
  output.json["replies"] = mob.replies();
  return {};
}

Expected<> list(const auto& kinds, Output& output) {
  for (const auto& kind : kinds) {
    output.json["kinds"].push_back(kind.name);
    output.say("{}", kind.name);
  }
  return {};
}

Expected<> run(const Options& options, Output& output) {
  if (options.list) return list(attack::all_kinds(), output);
  if (options.list_gateways) return list(attack::all_mischief(), output);
  if (options.directory.empty()) return failure("--dir is required");
  if (options.without.empty()) {
    if (options.institution || options.from_gateway) return attack_as_gateways(options, output);
    if (options.seat.empty()) return failure("name a --seat, or gateways with --institution");
  }
  const auto raid = Raid::open(ClusterDirectory(options.directory));
  KEELHOLD_TRY(raid);
  if (options.without.empty()) return attack_seat(**raid, options, output);
  return take_away_defence(**raid, options.without, output);
}

}  // namespace

Action attack_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("--dir", options->directory, "The directory of a cluster that was made with --drill");
  command.add_option("--seat", options->seat, "A seat's number, or `leader`");
  // Keeps one seat hostile through its rebuilds. Off, so that a drill shows a rebuild ending the attack; turn
  // it on to play an attacker who owns a seat for long. No gain was measured. See
  // journal/attacks-that-won.md.
  command.add_flag("--persist", options->persist,
                   "Keep running, and take over each successor once it votes or serves");
  // Plays the attacker who collects one seat's keys after another. Off, because it runs until it is stopped;
  // turn it on to test the window of vulnerability. No gain was measured. See
  // journal/an-attacker-who-moves.md.
  command
      .add_flag("--roam", options->roam,
                "Keep running, and move to the next seat as soon as the window of vulnerability allows")
      ->excludes("--persist")
      ->needs("--seat");
  // Lets more than f seats' doors be hostile while their replicas stay honest. Off, because a seat's attacker
  // has both; turn it on to test that doors need no trust. No gain was measured. See
  // journal/a-lane-for-every-door.md.
  command.add_flag("--only-doors", options->only_doors, "Take the seat's doors, and leave its replica alone")
      ->needs("--seat");
  // These three only print: whether an attack really acts, and which kinds there are. They are off because
  // the command is there to attack; turn one on to see that. No gain was measured, and no journal entry is
  // about them.
  command.add_flag("--acts", options->acts, "Only count the hostile acts of the seat's present processes");
  command.add_flag("--list", options->list, "Print the kinds for a seat");
  command
      .add_option("--institution", options->institution,
                  "Instead of a seat, steal this member's gateway keys")
      ->excludes("--seat");
  command
      .add_option("--from-gateway", options->from_gateway,
                  "Instead of a seat, steal the gateway keys from this one on")
      ->excludes("--seat");
  // Only prints: see `--acts`.
  command.add_flag("--list-gateways", options->list_gateways, "Print the kinds for stolen gateway keys");
  std::vector<std::string> defences;
  for (const attack::Kind& design : attack::all_textbook_designs()) defences.emplace_back(design.name);
  // Shows what a defence is worth, by taking it away, so it is off except in such a drill. Without
  // `early-votes` answers stopped for 22 s, against 45 ms; without `leader-watch` p99 was 860 ms, and without
  // `lanes` 28 s, against 23 ms. See docs/internals/drills.md, and journal/lanes-or-through-the-leader.md.
  command
      .add_option(
          "--without", options->without,
          "Instead of attacking, keep every replica to the textbook design that this defence replaces")
      ->check(CLI::IsMember(defences))
      ->excludes("--seat");
  command.add_option("kind", options->kind, "What the attacker does");
  return [options](Output& output) { return run(*options, output); };
}

}  // namespace keelhold::cli
