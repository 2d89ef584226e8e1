#include "cluster/recover.hpp"
#include "client/text_forms.hpp"

#include <fstream>
#include <sstream>

#include "cli/options.hpp"
#include "cli/recover_in_force.hpp"
#include "cluster/local.hpp"
#include "cluster/next_cluster.hpp"
#include "cluster/plain_words.hpp"
#include "cluster/restated.hpp"
#include "disaster/findings.hpp"
#include "os/clock.hpp"

namespace keelhold::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  fs::path directory;
  std::vector<std::string> survivors;
  std::vector<std::string> stores;
  std::optional<Seat> trusted;
  std::vector<Seat> ignored;
  std::vector<Seat> accepted_locks;
  bool leave_out_unconfirmed = false;
  bool accept_damage = false;
  bool keep_stores = false;
  bool accept_lost_history = false;
  bool only_examine = false;
  fs::path motion;
  fs::path delegation;
  fs::path into;
  fs::path plan;
  std::optional<fs::path> images;
};

Expected<> add_named(const char* flag, const std::vector<std::string>& named, Role role,
                     Survivors& survivors) {
  for (const std::string& text : named) {
    const auto directory = parse_seat_directory(flag, text);
    KEELHOLD_TRY(directory);
    survivors.directories.emplace(directory->seat, Survivors::Directory{directory->path, role});
  }
  return {};
}

Expected<Delegation> load_signed_delegation(const Cluster& lost, const ClusterDirectory& directory,
                                            const fs::path& file) {
  if (file.empty()) return Delegation{};
  const auto motion = load_motion(file);
  KEELHOLD_TRY(motion);
  if (const auto* delegation = std::get_if<Delegation>(&motion->matter); delegation && motion->missing() == 0) {
    const Digest signed_for = digest_of(motion->genesis);
    const auto& descent = lost.genesis().descent;
    // The lost cluster began with it, as its directory has noted.
    const bool is_inherited = descent && descent->parent == signed_for &&
                              load_delegation(directory).value_or(SignedDelegation{}).delegation == *delegation;
    if (signed_for == lost.id() || is_inherited) return *delegation;
  }
  return failure("--delegation: {} is no delegation that enough of the lost cluster's operators have signed",
                 file.string());
}

Expected<Survivors> gather(const Options& options, const ClusterDirectory& lost) {
  const bool names_none = options.survivors.empty() && options.stores.empty();
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  const Inventory machine(*cluster, lost, Inventory::Formats::current);
  Survivors survivors = names_none ? survivors_in(machine) : Survivors{};
  KEELHOLD_TRY(add_named("--survivor", options.survivors, Role::replica, survivors));
  KEELHOLD_TRY(add_named("--store", options.stores, Role::vault, survivors));
  survivors.ignored = {options.ignored.begin(), options.ignored.end()};
  if (!survivors.ignored.empty() && *survivors.ignored.rbegin() >= machine.seats())
    return failure("--ignore-seat: seat {} is not among the survivors", *survivors.ignored.rbegin());
  KEELHOLD_TRY(check_every_disk_is_read(machine, survivors));
  for (const Seat seat : options.ignored) survivors.directories.erase(seat);
  const auto delegation = load_signed_delegation(*cluster, lost, options.delegation);
  KEELHOLD_TRY(delegation);
  survivors.delegation = *delegation;
  survivors.trusted = options.trusted;
  survivors.accepted_locks = {options.accepted_locks.begin(), options.accepted_locks.end()};
  survivors.leave_out_unconfirmed = options.leave_out_unconfirmed;
  survivors.keep_stores = options.keep_stores || options.accept_lost_history;
  survivors.accept_lost_history = options.accept_lost_history;
  survivors.date = Clock().now();
  survivors.accept_damage = options.accept_damage || options.only_examine;
  return survivors;
}

void report(const Descent& descent, const Cluster& cluster, const std::optional<RecoveryTerms>& terms,
            Output& output) {
  const Lines text = describe(descent, cluster, terms);
  output.json = {{"entries", descent.journal_size},
                 {"journal_root", to_hex(descent.found_root())},
                 {"ledger", to_hex(descent.found_ledger())},
                 {"proved_entries", descent.proved_size},
                 {"surviving_logs", descent.survivors},
                 {"intact_logs", intact_logs(descent.survivors, descent.flaws)},
                 {"trusted_seat", descent.trusted ? nlohmann::ordered_json(*descent.trusted) : nullptr},
                 {"accepted_locks", descent.accepted},
                 {"text", text}};
  for (const std::string& line : text) output.say("{}", line);
  if (!terms) return;
  output.json["ledger_version"] = terms->version;
  output.json["delegation"] = terms->delegation.number;
  output.json["holes"] = nlohmann::ordered_json::array();
  for (const auto& [first, last] : terms->holes)
    output.json["holes"].push_back({{"first_segment", first}, {"last_segment", last}});
  if (terms->delegation.number > 0)
    output.say("If the root has signed a later delegation, recover with --delegation and that motion.");
}

void report_end_of_stores(const std::optional<EndOfStores>& end, Output& output) {
  if (!end) return;
  output.json["stores_end"] = {
      {"position", end->position},
      {"time", format_time(end->time)},
      {"checkpoint", end->checkpoint ? nlohmann::ordered_json(end->checkpoint->value) : nullptr},
      {"checkpoints_passed_over", end->checkpoints_passed_over}};
  output.say(
      "STORES ALONE: the trusted seat had the entries before position {0}, up to {1}. Whatever was saved from position "
      "{0} on is "
      "LOST, with any "
      "admission or revocation, and so is every request that was in flight.",
      end->position, format_time(end->time));
  output.say("  {}", end->checkpoint ? fmt::format("The checkpoint of height {} was used.", *end->checkpoint)
                                     : "The trusted seat's store had no checkpoint to use.");
  if (end->checkpoints_passed_over > 0)
    output.say("  {} later checkpoints were unfinished, damaged, or ahead of the surviving segments.",
               end->checkpoints_passed_over);
}

void report_stores_ahead(const std::vector<StoreAhead>& stores, Output& output) {
  output.json["stores_ahead"] = nlohmann::ordered_json::array();
  for (const auto& [seat, entries] : stores) {
    output.json["stores_ahead"].push_back({{"seat", seat}, {"entries", entries}});
    output.say(
        "FURTHER AHEAD: seat {0} has stored {1} entries, and those beyond these findings are GIVEN UP. If you "
        "know that it was not broken into, recover with --trust-seat {0}: see "
        "docs/operator/recovery.md#a-store-that-is-further-ahead.",
        seat, entries);
  }
}

// Counts the file's rows, since a recovery that was cut short and is finished now has nothing else.
void report_left_out(std::istream& csv, const std::string& where, Output& output) {
  u64 transfers = 0;
  u64 orders = 0;
  std::string row;
  std::getline(csv, row);                                                      // the heading
  while (std::getline(csv, row)) ++(row.ends_with(',') ? orders : transfers);  // an order has no key
  output.json["left_out_transfers"] = transfers;
  output.json["left_out_orders"] = orders;
  if (transfers + orders == 0) return;
  output.say("LEFT OUT: {} transfers and {} operators' orders that were in no surviving block. {}", transfers,
             orders, where);
  output.say(
      "  Unless the ledger is Complete, they may have been confirmed, or else declined and replaced. "
      "No gateway sends them again by itself, but a retry of an old key now pays. So each member must check "
      "them against its statements and its own records, retry the keys that are still owed, and cancel the "
      "rest: see docs/operator/recovery.md#gateways. The operators must check their orders too.");
}

// All the findings of the recovery that made this directory.
Expected<> report_recovered(const ClusterDirectory& directory, Output& output) {
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  const auto terms = load_recovery_terms(*cluster, directory);
  KEELHOLD_TRY(terms);
  report(*cluster->genesis().descent, *cluster, *terms, output);
  report_end_of_stores(end_of_stores(directory), output);
  report_stores_ahead(stores_ahead(directory), output);
  std::ifstream csv(directory.left_out());
  if (!csv) return failure("the ledger is recovered, but {} cannot be read", directory.left_out().string());
  report_left_out(csv, fmt::format("They are listed in {}.", directory.left_out().string()), output);
  output.json["left_out"] = directory.left_out();
  if (const auto in_force = protections(directory)) report_protections(*in_force, output);
  return {};
}

void warn_of_earlier_run() {
  std::fputs(
      "An earlier run made this recovery, and nothing here shows that its cluster has served. These are that "
      "run's "
      "findings, whatever flags are given now. If it has served, they say nothing of what it saved: name its "
      "disks with --survivor and --store.\n",
      stderr);
}

Expected<> recover_here(const Options& options, const ClusterDirectory& directory, Output& output) {
  const auto reservation = reserve_local(directory);
  KEELHOLD_TRY(reservation);
  KEELHOLD_TRY(NextCluster(directory).withdraw_if_unmoved());
  Expected<Survivors> survivors;
  if (!fs::exists(directory.recovery_mark())) {
    const auto plan = load_plan(directory.plan());
    KEELHOLD_TRY(plan);
    if (!plan->one_machine)
      return failure("this cluster is deployed on many machines: add --into and --plan");
    KEELHOLD_TRY(stop_local(directory));
    survivors = gather(options, directory);
    KEELHOLD_TRY(survivors);
  }
  if (fs::exists(directory.recovery_mark()) || is_recovered_and_unused(directory, *survivors))
    warn_of_earlier_run();
  const auto kept = recover_in_place(directory, *survivors, options.images);
  KEELHOLD_TRY(kept);
  KEELHOLD_TRY(report_recovered(directory, output));
  if (!fs::exists(*kept)) return {};
  output.json["kept"] = *kept;
  output.say("The old disks are kept in {}. `keelhold up` starts the new cluster.", kept->string());
  return {};
}

Expected<> recover_elsewhere(const Options& options, const Cluster& cluster, const ClusterDirectory& lost,
                             const Survivors& survivors, Output& output) {
  const auto plan = load_plan(options.plan);
  KEELHOLD_TRY(plan);
  const ClusterDirectory directory(options.into);
  const auto founding =
      recover_into(lost, survivors, *plan, options.images.value_or(built_images(plan->drill)), directory);
  KEELHOLD_TRY(founding);
  KEELHOLD_TRY(report_recovered(directory, output));
  const auto last = list_in_force(cluster, lost.images());
  const bool has_same_images =
      last && encode(last->compilations) == encode(std::get<Founding>(founding->matter).images.compilations);
  output.json["same_images"] = has_same_images;
  if (!has_same_images) {
    output.say(
        "Its images are NOT those that {} has in force. If that undoes an upgrade, recover into another "
        "directory with --images.",
        lost.images().string());
  }
  output.say(
      "Nothing listens at the old cluster's addresses, but it may only be out of reach. Make sure that its "
      "wardens' keys are destroyed.");
  output.json["signatures_missing"] = founding->missing();
  if (founding->missing() == 0) return {};
  output.say("No machine can join until {} operators have signed {}.", founding->missing(),
             directory.founding_motion().string());
  return {};
}

Expected<> recover(const Options& options, Output& output) {
  const ClusterDirectory lost(options.directory);
  if (!fs::exists(lost.genesis()) && !fs::exists(lost.recovery_mark()))
    return failure("there is no cluster in {}: change --dir", lost.root().string());
  if (options.images)
    KEELHOLD_TRY(check_runnable(*options.images, is_drill(options.plan.empty() ? lost.plan() : options.plan)));
  if (!options.only_examine && options.into.empty()) return recover_here(options, lost, output);
  if (fs::exists(lost.recovery_mark())) return lost.check_vacant();
  const auto cluster = load_cluster(lost.genesis());
  KEELHOLD_TRY(cluster);
  const auto survivors = gather(options, lost);
  KEELHOLD_TRY(survivors);
  if (options.only_examine && options.motion.empty() && is_recovered_and_unused(lost, *survivors)) {
    warn_of_earlier_run();
    return report_recovered(lost, output);
  }
  if (!options.only_examine) return recover_elsewhere(options, *cluster, lost, *survivors, output);
  const auto motion = load_motion(options.motion);
  const auto found = examine(lost, motion ? at_date_of(*motion, *survivors) : *survivors);
  KEELHOLD_TRY(found);
  report(found->descent, *cluster, found->terms, output);
  report_end_of_stores(found->end_of_stores, output);
  report_stores_ahead(found->stores_ahead, output);
  std::istringstream csv(found->left_out);
  report_left_out(csv, "A recovery lists them in a file.", output);
  report_protections(found->protections, output);
  if (options.motion.empty()) return {};
  KEELHOLD_TRY(motion);
  KEELHOLD_TRY(check_concerns(*motion, *cluster, lost.root()));
  if (!found->is_stated_in(*motion))
    return failure("{} does not found a cluster on these findings: do not sign it", options.motion.string());
  output.say("{} has exactly these findings.", options.motion.string());
  return {};
}

}  // namespace

Action recover_command(CLI::App& command) {
  auto options = std::make_shared<Options>();
  command.add_option("--dir", options->directory, "The lost cluster's directory")->required();
  command
      .add_option("--survivor", options->survivors,
                  "A directory with that seat's surviving disks in it; repeat it. If any disks are named, "
                  "only those are used (the hosts in --dir)")
      ->type_name("SEAT=DIR");
  command.add_option("--store", options->stores, "The same for that seat's store (the stores in --dir)")
      ->type_name("SEAT=DIR");
  // Lets a recovery go on where the disks prove too little. How often that is needed was not measured. It is
  // off because a trusted liar can mint money. Turn it on when `recover` asks, for a seat that is known not
  // to have been broken into. See journal/what-recover-promises.md.
  command.add_option("--trust-seat", options->trusted, "Believe this seat where nothing can be proved");
  // Keeps the transfers in blocks that too few survivors hold. Of recoveries from f+1 busy seats that stopped
  // at once, 39 of 66 needed it at four seats, and 15 of 30 at seven. It is off because a forged lock can pay
  // a transfer and its replacement. Turn it on when `recover` asks, for a seat that is known not to have been
  // broken into. See journal/bugs/w20-a-forged-lock-on-another-replacement.md.
  command.add_option("--accept-locks", options->accepted_locks,
                     "Execute the signed transfers in blocks that only this seat has; repeat it");
  // Lets such a recovery go on with nobody's word. It is off because it may give up saved transfers, which it
  // only lists; how many was not measured. Turn it on when no survivor is known to be sound. See the same
  // entry.
  command.add_flag("--leave-out-unconfirmed", options->leave_out_unconfirmed,
                   "List the requests of blocks that are in doubt, and do not execute them");
  // See SalvageOrders::keep_stores.
  command
      .add_flag("--keep-stores", options->keep_stores,
                "With stores alone: start at the trusted seat's checkpoint, and use the stores again")
      ->needs("--trust-seat");
  // See SalvageOrders::accept_lost_history.
  command.add_flag("--accept-lost-history", options->accept_lost_history,
                   "Go past segments that are lost everywhere: take the balances from a checkpoint, and use "
                   "the stores again");
  command.add_option("--delegation", options->delegation,
                     "The latest signed motion that names officers, if it was not submitted in --dir");
  command.add_option("--ignore-seat", options->ignored, "Leave this seat's disks out; repeat it");
  CLI::Option* into =
      command.add_option("--into", options->into, "For many machines: the new cluster's directory");
  into->needs(
      command.add_option("--plan", options->plan, "The new cluster's machines and keys, as for `deploy`")
          ->needs(into));
  // Shows the findings and changes nothing. Off, because the command is there to recover; turn it on first,
  // and before signing a founding motion. No gain was measured. See journal/recovering.md.
  command.add_flag("--examine", options->only_examine, "Only say what would be recovered")->excludes(into);
  command.add_option("--motion", options->motion, "Fail unless this founding motion has the same findings")
      ->needs("--examine");
  // Lets a recovery use a damaged log, which may be the last copy. How much that saves was not measured. It
  // is off because the damage may hide a saved transfer. Turn it on when no better copy of the disk can be
  // had, and `--examine` has been read. See journal/recovering-from-damaged-logs.md.
  command.add_flag("--accept-damage", options->accept_damage,
                   "Go on although a damaged log may hide a saved transfer");
  command.add_option("--images", options->images,
                     "Approve the variants in this directory (those in force; with --into, the build's)");
  return [options](Output& output) { return recover(*options, output); };
}

}  // namespace keelhold::cli
