#include <charconv>

#include "attack/command/raider.hpp"
#include "cli/command.hpp"
#include "cluster/directory.hpp"
#include "cluster/signals.hpp"
#include "io/cluster_files.hpp"

namespace keelhold::cli {
namespace {

using attack::Raider;

// A paused replica takes connections and never answers.
constexpr Duration longest_look = 1s;
constexpr Duration longest_takeover = 60s;

struct Options {
  std::filesystem::path directory;
  std::string seat;
  std::string kind;
  bool persist = false;
  bool list = false;
  bool acts = false;
};

// An event loop that an interrupt ends for good.
class Vigil {
 public:
  EventLoop& loop() { return loop_; }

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
  EventLoop loop_;
  bool interrupted_ = false;
  Watch watch_{loop_, signals_.descriptor(), [this] { interrupted_ = signals_.take() || interrupted_; }};
};

Expected<Seat> choose_seat(const std::string& text, const Cluster& cluster, const Raider& raider) {
  if (raider.voting_seats() == 0) {
    return failure("no replica can be taken over: is the cluster running, and was it made with --drill?");
  }
  if (text == "leader") return *raider.leader();
  Seat seat = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), seat);
  if (error == std::errc() && end == text.data() + text.size() && seat < cluster.seats()) return seat;
  return failure("--seat takes 0 to {} or `leader`, not `{}`", cluster.seats() - 1, text);
}

void print_acts(const std::map<std::string, u64>& acts, Output& output) {
  u64 total = 0;
  for (const auto& [act, count] : acts) {
    total += count;
    output.say("{:>12}  {}", count, act);
  }
  output.json["acts"] = total;
  output.json["acts_by_name"] = acts;
}

Expected<> attack_seat(const Options& options, Output& output) {
  const attack::Kind* kind = attack::find_kind(options.kind);
  if (kind == nullptr && !options.acts) return failure("name a kind of attack: --list shows them");
  const ClusterDirectory directory(options.directory);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  const auto key = load_key(directory.operator_key(0));
  KEELHOLD_TRY(key);

  Vigil vigil;
  Raider raider(vigil.loop(), *cluster, *key, directory.root() / "stolen-keys");
  const auto run_until = [&](const std::function<bool()>& is_done, std::optional<Duration> limit) {
    return vigil.run([&] { return raider.poll(); }, is_done, limit ? vigil.loop().now() + *limit : never);
  };
  const auto look = [&] { run_until([&] { return raider.has_looked(); }, longest_look); };
  look();
  if (raider.voting_seats() == 0) run_until([&] { return raider.voting_seats() > 0; }, 5 * longest_look);
  const auto seat = choose_seat(options.seat, *cluster, raider);
  KEELHOLD_TRY(seat);
  raider.watch(*seat);
  output.json["seat"] = *seat;

  if (options.acts) {
    look();
  } else {
    raider.take(*kind, options.persist);
    if (!run_until([&] { return raider.holds_seat(); }, longest_takeover)) {
      return failure("seat {} has no voting replica to take over", *seat);
    }
    output.json["kind"] = kind->name;
    output.say("Seat {} is taken over: {}, until {}.", *seat, kind->name,
               options.persist ? "the first rebuild after this command is ended" : "it is rebuilt");
    if (options.persist) run_until([] { return false; }, std::nullopt);
  }
  const Raider::Haul haul = raider.haul();
  output.json["replicas"] = haul.replicas;
  output.json["vaults"] = haul.vaults;
  print_acts(haul.acts, output);
  return {};
}

Expected<> list_kinds(Output& output) {
  for (const attack::Kind& kind : attack::all_kinds()) {
    output.json["kinds"].push_back(kind.name);
    output.say("{}", kind.name);
  }
  return {};
}

}  // namespace

Action attack_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("--dir", options->directory, "The directory of a cluster that was made with --drill");
  command.add_option("--seat", options->seat, "A seat's number, or `leader`");
  command.add_flag("--persist", options->persist, "Keep running, and take over each successor once it votes");
  command.add_flag("--acts", options->acts, "Only count the hostile acts of the seat's present processes");
  command.add_flag("--list", options->list, "Print the kinds");
  command.add_option("kind", options->kind, "What the attacker does");
  return [options](Output& output) -> Expected<> {
    if (options->list) return list_kinds(output);
    if (options->directory.empty() || options->seat.empty()) return failure("--dir and --seat are required");
    return attack_seat(*options, output);
  };
}

}  // namespace keelhold::cli
