#include <fmt/ranges.h>

#include "cli/options.hpp"
#include "cluster/deploy.hpp"
#include "cluster/signs_of_life.hpp"
#include "os/clock.hpp"
#include "upgrade/applying.hpp"
#include "upgrade/formats.hpp"
#include "upgrade/home_census.hpp"
#include "upgrade/proposal.hpp"
#include "upgrade/undoing.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  fs::path directory;
  std::vector<std::string> survivors;
  std::vector<Seat> ignored;
  std::vector<fs::path> vaults;
  std::optional<fs::path> images;
  bool only_examine = false;
  fs::path motion;
  fs::path into;
  fs::path from;
  bool undoes = false;
};

class UpgradeCommand {
 public:
  UpgradeCommand(const Options& options, const Cluster& cluster, const Inventory& machine, Output& output)
      : options_(options),
        directory_(options.directory),
        own_handout_(directory_.root() / "upgrading"),
        cluster_(cluster),
        machine_(machine),
        homes_(machine.homes()),
        output_(output) {}

  Expected<> run() {
    output_.json["cluster"] = to_hex(cluster_.id());
    const auto lines = format_lines();
    KEELHOLD_TRY(lines);
    const auto format =
        original_format(cluster_, directory_, std::ranges::min(*lines, {}, &FormatLine::format).format);
    KEELHOLD_TRY(format);
    format_ = static_cast<format1::Format>(*format);
    const auto count = [&](UpgradeStage stage) {
      return std::ranges::count(*lines, stage, &FormatLine::stage);
    };
    const bool are_current = count(UpgradeStage::current) == std::ssize(*lines);
    const bool is_applied = fs::exists(directory_.applied_upgrade());
    if (is_applied && are_current && !options_.undoes) {
      const auto motion = load_signed_upgrade(cluster_.id(), directory_.applied_upgrade());
      KEELHOLD_TRY(motion);
      const auto is_due = [&](const Home& home) { return needs_converting(home, directory_, *motion); };
      if (std::ranges::none_of(homes_, is_due))
        return report_earlier_upgrade(std::get<Upgrade>(motion->matter).terms);
    }
    if (format_ == stored_format) {
      if (are_current && options_.from.empty() && !options_.undoes) return report_nothing_to_do();
      return failure(
          "nothing shows that an earlier release made {}: each TOML file there must name the format that it "
          "was made in",
          directory_.root().string());
    }
    const auto locks = lock_stopped(machine_);
    KEELHOLD_TRY(locks);
    if (options_.undoes) return undo();
    if (!options_.from.empty()) return apply(ClusterDirectory(options_.from));
    const bool has_begun = count(UpgradeStage::fenced) > 0 || is_applied;
    const bool writes_here = !options_.only_examine && options_.into.empty();
    if (has_begun && writes_here && fs::exists(own_handout_.upgrade_motion())) return apply_own_handout();
    if (has_begun) {
      return failure("an upgrade of {} has begun: finish it with the same command, or with --from",
                     directory_.root().string());
    }
    KEELHOLD_TRY(check_silent(cluster_, directory_));
    if (options_.only_examine) return examine();
    return writes_here ? upgrade_alone() : propose();
  }

 private:
  void report(const char* outcome, const UpgradeTerms& terms) {
    std::vector<Seat> intact;
    intact.reserve(terms.logs.size());
    for (const UpgradedLog& log : terms.logs) intact.push_back(log.seat);
    output_.json.update({{"outcome", outcome},
                         {"entries", terms.last.journal_size},
                         {"journal_root", to_hex(terms.last.journal_root)},
                         {"intact_logs", intact}});
    output_.say(
        "The old release ended at block {}, with {} entries and root {}. The logs of seats {} are intact.",
        terms.last.height, terms.last.journal_size, to_hex(terms.last.journal_root), intact);
  }

  Expected<> report_earlier_upgrade(const UpgradeTerms& terms) {
    for (const fs::path& other :
         {options_.motion,
          options_.from.empty() ? fs::path() : ClusterDirectory(options_.from).upgrade_motion()}) {
      if (!other.empty()) KEELHOLD_TRY(check_states(other, terms));
    }
    report("already_upgraded", terms);
    if (!options_.only_examine) fs::remove_all(own_handout_.root());
    return report_nothing_to_do();
  }

  Expected<> report_nothing_to_do() {
    output_.json["outcome"] = "already_upgraded";
    output_.say("{} needs no upgrade.", directory_.root().string());
    return {};
  }

  Expected<std::vector<FormatLine>> format_lines() const {
    std::vector<FormatLine> lines;
    std::ranges::transform(homes_, std::back_inserter(lines), &Home::line);
    if (fs::exists(directory_.plan()) || homes_.empty()) {
      const auto line = read_format_line(directory_.plan());
      KEELHOLD_TRY(line);
      lines.push_back(*line);
    }
    return lines;
  }

  Expected<Upgrade> upgrade_in(const fs::path& file) const {
    const auto motion = load_motion(file);
    KEELHOLD_TRY(motion);
    if (digest_of(motion->genesis) == cluster_.id() && std::holds_alternative<Upgrade>(motion->matter))
      return std::get<Upgrade>(motion->matter);
    return failure("{} is not an upgrade of this cluster", file.string());
  }

  Expected<> check_states(const fs::path& file, const UpgradeTerms& terms) const {
    const auto upgrade = upgrade_in(file);
    KEELHOLD_TRY(upgrade);
    if (upgrade->terms != terms)
      return failure("{} has other findings than these: do not sign or apply it", file.string());
    if (!options_.images) return {};
    const auto compilations = compilations_in(cluster_, *options_.images);
    KEELHOLD_TRY(compilations);
    if (encode(*compilations) == encode(upgrade->images.compilations)) return {};
    return failure("{} approves other images than those in {}", file.string(), options_.images->string());
  }

  // With the time of an earlier motion, if one is named.
  Expected<UpgradeProposal> find(const fs::path& motion = {}) {
    Time time = Clock().now();
    if (!motion.empty()) {
      const auto upgrade = upgrade_in(motion);
      KEELHOLD_TRY(upgrade);
      time = upgrade->terms.time;
    }
    OldDisks disks{.format = format_,
                   .vaults = options_.vaults,
                   .ignored = {options_.ignored.begin(), options_.ignored.end()}};
    for (const std::string& text : options_.survivors) {
      const auto survivor = parse_seat_directory("--survivor", text);
      KEELHOLD_TRY(survivor);
      disks.named.emplace(survivor->seat, survivor->path);
    }
    auto proposal = UpgradeProposal::examine(cluster_, directory_, homes_, disks, time);
    KEELHOLD_TRY(proposal);
    for (const std::string& flaw : proposal->flaws()) output_.say("NOT intact: {}.", flaw);
    if (!motion.empty()) KEELHOLD_TRY(check_states(motion, proposal->terms()));
    return proposal;
  }

  Expected<> examine() {
    const auto proposal = find(options_.motion);
    KEELHOLD_TRY(proposal);
    report("examined", proposal->terms());
    if (!options_.motion.empty()) output_.say("{} has exactly these findings.", options_.motion.string());
    return {};
  }

  Expected<Motion> hand_out(const ClusterDirectory& handout) {
    const auto plan = load_plan(directory_.plan());
    KEELHOLD_TRY(plan);
    const auto proposal = find();
    KEELHOLD_TRY(proposal);
    const fs::path images = options_.images.value_or(built_images(plan->drill));
    KEELHOLD_TRY(check_runnable(images, plan->drill));
    return proposal->hand_out(images, handout);
  }

  Expected<> propose() {
    const ClusterDirectory handout(options_.into);
    if (fs::exists(handout.genesis())) return failure("--into: {} holds a cluster", handout.root().string());
    // Operators may have signed one that is there.
    if (fs::exists(handout.upgrade_motion())) {
      KEELHOLD_TRY(find(handout.upgrade_motion()));
    } else {
      KEELHOLD_TRY(hand_out(handout).and_then(
          [&](const Motion& motion) { return store_motion(motion, handout.upgrade_motion()); }));
    }
    const auto upgrade = upgrade_in(handout.upgrade_motion());
    KEELHOLD_TRY(upgrade);
    report("proposed", upgrade->terms);
    output_.say("Have the operators check and sign {}. Then run `keelhold upgrade --from` on each machine.",
                handout.upgrade_motion().string());
    return {};
  }

  // Until the first fence the motion has not left this directory, so it can be dropped.
  Expected<> upgrade_alone() {
    const auto plan = load_plan(directory_.plan());
    KEELHOLD_TRY(plan);
    if (!plan->one_machine || !options_.survivors.empty())
      return failure(
          "for a cluster on many machines, add --into at the operators' office, or --from elsewhere");
    const auto keys = load_quorum_of_keys(cluster_, directory_, {});
    KEELHOLD_TRY(keys);
    fs::remove_all(own_handout_.root());
    Expected<> done = hand_out(own_handout_).and_then([&](Motion motion) {
      motion.sign(*keys);
      return store_motion(motion, own_handout_.upgrade_motion());
    });
    if (done) done = apply_own_handout();
    const auto line = read_format_line(directory_.plan());
    const bool is_unfenced = line && line->stage != UpgradeStage::fenced;
    if (!done && is_unfenced) fs::remove_all(own_handout_.root());
    return done;
  }

  Expected<> apply_own_handout() {
    KEELHOLD_TRY(apply(own_handout_));
    fs::remove_all(own_handout_.root());
    return {};
  }

  Expected<> apply(const ClusterDirectory& handout) {
    const auto motion = load_signed_upgrade(cluster_.id(), handout.upgrade_motion());
    KEELHOLD_TRY(motion);
    KEELHOLD_TRY(
        apply_upgrade(cluster_, *motion, handout, machine_,
                      {format_, {options_.ignored.begin(), options_.ignored.end()}, options_.vaults}));
    report("upgraded", std::get<Upgrade>(motion->matter).terms);
    output_.say(
        "{} is upgraded, and ready to start. Its old files are in before-upgrade/, here and in each home.",
        directory_.root().string());
    return {};
  }

  Expected<> undo() {
    KEELHOLD_TRY(undo_upgrade(cluster_, machine_, format_));
    output_.json["outcome"] = "undone";
    output_.say("{} is in format {} again, and ready for the old release.", directory_.root().string(),
                format_);
    return {};
  }

  const Options& options_;
  const ClusterDirectory directory_;
  const ClusterDirectory own_handout_;
  const Cluster& cluster_;
  const Inventory& machine_;
  const std::vector<Home>& homes_;
  Output& output_;
  format1::Format format_ = 1;
};

Expected<> upgrade(const Options& options, Output& output) {
  const ClusterDirectory directory(options.directory);
  if (fs::exists(directory.recovery_mark()) || fs::exists(directory.unfinished_mark())) {
    return failure("`recover` or `up` was cut short in {}: run it again, with the release that began it",
                   directory.root().string());
  }
  if (!fs::exists(directory.genesis()))
    return failure("there is no cluster in {}: change --dir", directory.root().string());
  for (const fs::path& named : options.vaults) {
    if (!fs::is_directory(named)) return failure("--vault: {} is not a directory", named.string());
  }
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  const Inventory machine(*cluster, directory, Inventory::Formats::any);
  KEELHOLD_TRY(machine.check_nothing_is_broken());
  return UpgradeCommand(options, *cluster, machine, output).run();
}

}  // namespace

Action upgrade_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  add_directory(command, options->directory);
  CLI::Option* images =
      command.add_option("--images", options->images, "Approve the variants in this directory (the build's)");
  add_number(command, "--ignore-seat", options->ignored, "Leave this seat's disks out; repeat it");
  CLI::Option* survivors =
      command
          .add_option("--survivor", options->survivors,
                      "For many machines: a copy of that seat's replica disks or witnesses; repeat it")
          ->type_name("SEAT=DIR");
  CLI::Option* into = command.add_option(
      "--into", options->into, "For many machines: write the motion here, with the files that it names");
  // Shows the findings and changes nothing. Off, because the command is there to upgrade; turn it on first,
  // and before signing a motion. No gain was measured. See journal/upgrading-in-place.md.
  CLI::Option* examine =
      command.add_flag("--examine", options->only_examine, "Only say where the old release ended")
          ->excludes(into);
  command.add_option("--motion", options->motion, "Fail unless this motion has the same findings")
      ->needs(examine);
  command
      .add_option("--from", options->from,
                  "On each of many machines: apply what --into wrote, once it is signed")
      ->excludes(images, survivors, into, examine);
  command
      .add_option("--vault", options->vaults,
                  "For many machines: a seat's store, or a vault host's disks of format 1; repeat it")
      ->type_name("DIR");
  command
      .add_flag("--undo", options->undoes,
                "Put this machine's old files back, unless this release has run here")
      ->excludes(images, survivors, into, examine, "--from");
  return [options](Output& output) { return upgrade(*options, output); };
}

}  // namespace keelhold::cli
