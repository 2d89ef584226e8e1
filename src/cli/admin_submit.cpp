#include "cli/admin_submit.hpp"

#include "admin/gateway_key_check.hpp"
#include "base/overloaded.hpp"
#include "cli/admin_addresses.hpp"
#include "cli/admin_members.hpp"
#include "cli/admin_officers.hpp"
#include "cli/admin_open_ledger.hpp"
#include "cli/admin_windows.hpp"
#include "cli/options.hpp"
#include "client/text_forms.hpp"
#include "cluster/lists_in_force.hpp"
#include "cluster/plain_words.hpp"
#include "cluster/provision.hpp"
#include "cluster/releases.hpp"
#include "cluster/restated.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"
#include "protocol/limits.hpp"

namespace keelhold::cli {
namespace {

constexpr Duration longest_wait_for_roster = 5s;

std::string describe_done(const OpenAccounts& open, AccountId first) {
  return fmt::format("Opened accounts {} to {} for institution {}", first, first + open.count - 1,
                     open.institution);
}

std::string describe_done(const FundAccount& fund, u64 /*value*/) {
  return fmt::format("Funded account {} with {}", fund.account, fund.amount);
}

std::string describe_done(const AdmitGateway& admit, u64 /*value*/) {
  return fmt::format("Admitted gateway {} for institution {}", admit.gateway, admit.institution);
}

std::string describe_done(const ReadmitGateway& again, u64 value) {
  return describe_done(again.admission, value);
}

std::string describe_done(const RevokeGateway& revoke, u64 /*value*/) {
  return fmt::format("Revoked gateway {}", revoke.gateway);
}

std::string describe_done(const SetTime& /*set*/, u64 /*value*/) {
  return "Set the ledger's time by the seats' clocks";
}

std::string describe_done(const AddMember& add, u64 /*value*/) {
  return fmt::format("Added institution {}", add.member);
}

std::string describe_done(const SetLimits& set, u64 /*value*/) {
  return fmt::format("Set the limits of institution {}", set.member);
}

std::string describe_done(const DefundAccount& defund, u64 /*value*/) {
  return fmt::format("Took {} out of account {}", defund.amount, defund.account);
}

std::string describe_done(const ResumeMember& resume, u64 /*value*/) {
  if (resume.suspension == no_position)
    return fmt::format("Withdrew every unused stop order against institution {}", resume.member);
  return fmt::format("Resumed institution {}", resume.member);
}

std::string describe_done(const SettleWindow& settle, u64 /*value*/) {
  return fmt::format("Settled window {}", settle.window);
}

std::string describe_done(const RaiseVersion& raise, u64 /*value*/) {
  return fmt::format("Raised the ledger to version {}", raise.version);
}

std::string describe_done(const ListMember& list, u64 /*value*/) {
  return fmt::format("Listed institution {} under routing number {}", list.member, format_routing(list.listing.routing));
}
std::string describe_done(const AdmitWithRights& narrowed, u64 value) {
  return fmt::format("{}, with the rights {}", describe_done(narrowed.admission, value), format_rights(narrowed.rights.rights));
}
std::string describe_done(const FundMember& named, u64 value) {
  return std::visit([&](const auto& order) { return describe_done(order, value); }, named.order);
}

std::string describe_invalid(const AddMember& add) {
  return fmt::format("institution {} is a member already, or there are {} members", add.member,
                     limits::members);
}

std::string describe_invalid(const SetLimits& set) {
  return fmt::format("there is no institution {}", set.member);
}

std::string describe_invalid(const DefundAccount& defund) {
  return fmt::format("there is no account {} with {} available", defund.account, defund.amount);
}

std::string describe_invalid(const ResumeMember& resume) {
  if (resume.suspension == no_position)
    return fmt::format("institution {} is suspended, so its stop orders are used up", resume.member);
  return fmt::format("institution {} is not under the suspension at position {}", resume.member,
                     resume.suspension);
}

std::string describe_invalid(const SettleWindow& settle) {
  return fmt::format("window {} is not the oldest that is closed and unsettled", settle.window);
}

std::string describe_invalid(const RaiseVersion& raise) {
  return fmt::format("{} is not the ledger's next version. `keelhold status` shows the present one: raise it by one at a time",
                     raise.version);
}

std::string describe_invalid(const SetTime& /*set*/) {
  return "it names an impossible date";
}

std::string describe_invalid(const OpenAccounts& open) {
  return fmt::format("there was no institution {}, or the ledger would have more than {} accounts",
                     open.institution, limits::accounts);
}

std::string describe_invalid(const FundAccount& fund) {
  return fmt::format("there is no account {}, or all money together would exceed {}", fund.account,
                     limits::money);
}

std::string describe_invalid(const AdmitGateway& admit) {
  return fmt::format(
      "{} is neither the next free gateway number nor a gateway of institution {}, or the order does not "
      "name "
      "that gateway's latest stop order. To admit it in spite of a stop, propose it again, without --serial "
      "or with --stop. A key that was stopped under another number cannot be admitted: make a new one. If the old key had --rights, give those for the new one too",
      admit.gateway, admit.institution);
}

std::string describe_invalid(const ReadmitGateway& again) {
  return describe_invalid(again.admission);
}

std::string describe_invalid(const RevokeGateway& revoke) {
  return fmt::format("there is no gateway {}", revoke.gateway);
}

std::string describe_invalid(const ListMember& list) {
  return fmt::format("--inbox {} is no open account of institution {}, or another member has routing number {}",
                     list.listing.inbox, list.member, format_routing(list.listing.routing));
}
std::string describe_invalid(const AdmitWithRights& narrowed) {
  return describe_invalid(narrowed.admission);
}
std::string describe_invalid(const FundMember& named) {
  return std::visit([&](const auto& order) {
    return fmt::format("account {} is not institution {}'s, or {}", order.account, named.member, describe_invalid(order));
  }, named.order);
}

Expected<> report_withdrawal(u64 serial, Position position, Output& output) {
  output.json["outcome"] = "withdrawn";
  output.json["position"] = position;
  output.say("Serial {} is spent, so no other order with it can ever be carried out (journal position {}).",
             serial, position);
  return {};
}

Expected<> report(const NumberedMotion& order, const order_outcome::Executed& executed, Output& output) {
  const OperatorResult& result = executed.result;
  if (only_spends_serial(order)) return report_withdrawal(order.serial, result.position, output);
  output.json["outcome"] = executed.undone_by ? "undone" : to_string(result.verdict);
  output.json["position"] = result.position;
  if (result.verdict != Verdict::ok) {
    return failure("the order was invalid at journal position {}, and did nothing: {}", result.position,
                   std::visit([](const auto& action) { return describe_invalid(action); }, order.action));
  }
  if (const auto& later = executed.undone_by) {
    if (const auto* suspension = std::get_if<tail::Suspension>(&later->tail)) {
      return failure(
          "this order is not in force: it spent serial {} earlier, and institution {} has been suspended "
          "again since",
          order.serial, suspension->member);
    }
    const auto* revoked = std::get_if<tail::Revocation>(&later->tail);
    const AdmitGateway* admit = admission_in(order.action);
    if (admit != nullptr && revoked == nullptr && std::get<tail::Admission>(later->tail).key == admit->key) {
      return failure(
          "this order is not in force: it spent serial {} earlier, and order {} has given its key other "
          "rights since; propose it again",
          order.serial, later->first.id);
    }
    return failure(
        "this order is not in force: it spent serial {} earlier, and {} has {} gateway {} since; "
        "propose it again",
        order.serial, later->first.id == 0 ? "a stop order" : fmt::format("order {}", later->first.id),
        revoked != nullptr ? "revoked" : admit != nullptr ? "given a new key to" : "admitted",
        revoked != nullptr ? revoked->gateway : std::get<tail::Admission>(later->tail).gateway);
  }
  if (std::holds_alternative<OpenAccounts>(order.action)) output.json["first_account"] = result.first_account;
  output.say("{} (serial {}, journal position {}).",
             std::visit([&](const auto& action) { return describe_done(action, result.first_account); },
                        order.action),
             order.serial, result.position);
  if (executed.earlier)
    output.say("An earlier copy of this order did that, at {}. It was not done twice.",
               format_time(*executed.earlier));
  return {};
}

// True only if the ledger has come so far. A version never falls, and f+1 seats' word proves one.
bool has_reached(LedgerVersion version, const Cluster& cluster, const AdminOptions& options) {
  if (version <= cluster.opening_version()) return true;
  const auto surveyor = Surveyor::open(ClusterDirectory(options.directory));
  if (!surveyor) return false;
  const Survey survey = surveyor->survey(3s);
  return version <= ledger_of(survey.thresholds, survey.seats).value_or(LedgerReport{}).version;
}

void report_reached(LedgerVersion version, Position position, Output& output) {
  note_outcome(Disposition::already, position, output);
  output.say("The ledger has reached version {} already, so the order only spent its serial.", version);
}

Expected<> submit_order(const Cluster& cluster, const Motion& motion, const AdminOptions& options,
                        std::string_view to_ask_again, Output& output) {
  using namespace order_outcome;
  const NumberedMotion& order = *motion.numbered();
  const auto key = load_clerk_key(cluster, ClusterDirectory(options.directory), options.key_files);
  KEELHOLD_TRY(key);
  const u64 serial = order.serial;
  output.json["serial"] = serial;
  // Said first, or an operator whose command was killed could only order the same thing a second time.
  output.say("Submitting order {}. If this is interrupted, ask again by {}.", serial, to_ask_again);
  if (std::holds_alternative<SetTime>(order.action)) {
    output.json["warning"] = fmt::format("It sets the ledger's time. {}", effects_of_setting_time);
    output.say("{}", output.json["warning"].get<std::string>());
  }
  if (const auto written = Output::check_written(); !written)
    return failure("the order was not sent this time: {}", written.error().message);
  SocketShell shell;
  OperatorDesk desk(cluster, shell, *key, std::chrono::seconds(options.timeout_s));
  return std::visit(
      Overloaded{[&](const Unknown& unknown) -> Expected<> {
                   output.json["outcome"] = "unknown";
                   return failure("{} ({}): ask again by {}",
                                  unknown.was_sent
                                      ? "the outcome is unknown"
                                      : "the order was not sent this time, and an earlier copy may have been",
                                  unknown.trouble, to_ask_again);
                 },
                 [&](const NotDue& early) -> Expected<> {
                   output.json["outcome"] = to_string(Disposition::too_early);
                   return failure(
                       "the order was not sent: the next serial is {}, so submit that one first, and then "
                       "this same order again",
                       early.next_serial);
                 },
                 [&](const Refused& refused) -> Expected<> {
                   return failure("the order was not sent: {}", refused.reason.message);
                 },
                 [&](const SerialTaken& /*taken*/) -> Expected<> {
                   output.json["outcome"] = "serial_taken";
                   if (only_spends_serial(order)) {
                     return failure(
                         "too late: serial {} went to another order. To learn whether that was the abandoned "
                         "one, submit it, which can do nothing now",
                         serial);
                   }
                   return failure(
                       "serial {} went to another order, so this one did nothing: propose it again, without --serial",
                       serial);
                 },
                 [&](const Executed& executed) -> Expected<> {
                   const auto* raise = std::get_if<RaiseVersion>(&order.action);
                   if (raise != nullptr && executed.result.verdict != Verdict::ok &&
                       has_reached(raise->version, cluster, options)) {
                     report_reached(raise->version, executed.result.position, output);
                   } else {
                     if (is_to_keep_closed(order)) KEELHOLD_TRY(check_still_closed(desk, output));
                     KEELHOLD_TRY(report(order, executed, output));
                   }
                   warn_of_caps(order, desk, output);
                   return note_version(ClusterDirectory(options.directory), motion);
                 }},
      desk.execute(motion.request(), [&] { return check_order(cluster, order, options, desk, output); }));
}

// How the outcomes of a stop order are worded.
struct StopWords {
  std::string target;
  std::string_view stopped;
  std::string_view let_in;
};

StopWords words_for(const StopAction& action) {
  return std::visit(Overloaded{[](const SuspendMember& suspend) {
                                 return StopWords{fmt::format("institution {}", suspend.member), "suspended",
                                                  "resumed, or its stop orders were withdrawn,"};
                               },
                               [](const StopGateway& stop) {
                                 return StopWords{fmt::format("gateway {}", stop.gateway), "revoked",
                                                  "admitted"};
                               }},
                    action);
}

Expected<bool> is_stopped(const StopAction& action, OperatorDesk& desk) {
  const auto by_member = [&](const SuspendMember& suspend) {
    return desk.member(suspend.member).map([](const auto& member) { return member && member->suspension; });
  };
  const auto by_gateway = [&](const StopGateway& stop) {
    return desk.gateway(stop.gateway).map([](const auto& gateway) { return gateway && gateway->stopped; });
  };
  return std::visit(Overloaded{by_member, by_gateway}, action);
}

// The ledger refuses other signers' order before it looks at the target, which that order may have stopped
// while they were in office.
Expected<OperatorResult> send_stop(const Motion& motion, OperatorDesk& desk) {
  auto result = desk.stop(motion.request());
  if (!result || result->disposition != Disposition::not_admitted) return result;
  return is_stopped(motion.stop()->action, desk).map([&](bool stopped) {
    return stopped ? OperatorResult{.disposition = Disposition::already, .position = desk.read_at()} : *result;
  });
}

Expected<> submit_stop(const Cluster& cluster, const Motion& motion, const AdminOptions& options,
                       Output& output) {
  const StopMotion& stop = *motion.stop();
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<> {
    const auto result = send_stop(motion, desk);
    if (!result) return report_unknown(result.error(), output);
    note_outcome(result->disposition, result->position, output);
    const auto [target, stopped, let_in] = words_for(stop.action);
    const bool renews = std::visit([](const auto& kind) { return kind.renews != no_position; }, stop.action);
    if (result->disposition == Disposition::executed && renews) {
      output.json["outcome"] = to_string(Disposition::already);
      output.say("The stop is renewed at journal position {}: {} was {} already. No order that was signed to lift it is good any more.",
                 result->position, target, stopped);
    } else if (result->disposition == Disposition::executed) {
      output.say("From journal position {} on, {} is {}.", result->position, target, stopped);
    } else if (result->disposition == Disposition::already) {
      output.say("The stop is in force: {} is {} already, since before journal position {}.", target, stopped,
                 result->position);
      output.say("This is no new stop. To void an order that was signed to lift the one in force, propose a new stop.");
    } else if (result->disposition == Disposition::not_admitted) {
      return failure("{} is NOT {}: {}", target, stopped,
                     wrong_signers(motion.under(), desk.delegation().value_or(Delegation{})).message);
    } else if (result->disposition == Disposition::undone) {
      return failure("{} is NOT {}: it was {} since this order was proposed. Propose it again", target,
                     stopped, let_in);
    } else {
      return failure("the order was {}, and did nothing: there is no {}", to_string(result->disposition),
                     target);
    }
    return {};
  });
}

Expected<> submit_images(const Cluster& cluster, const Motion& motion, const ClusterDirectory& directory,
                         Output& output) {
  const Approval approval = motion.approval();
  const auto hosts = compare_with_hosts(cluster, directory, approval.list);
  KEELHOLD_TRY(hosts);
  if (!motion.is_founding()) KEELHOLD_TRY(check_runs_the_ledger(cluster, directory, approval.list));
  KEELHOLD_TRY(install_approval(cluster, approval, directory.images()));
  output.json["version"] = approval.list.version;
  for (const Compilation& compilation : approval.list.compilations) {
    auto& listed = output.json["compilations"][compilation.name];
    listed["seat_group"] = compilation.seat_group;
    for (const ImageFile& file : compilation.programs) listed["files"][file.name] = to_hex(file.digest);
    for (const ImageFile& file : compilation.allocators) listed["files"][file.name] = to_hex(file.digest);
  }
  output.say("List {} approves {} compilations. Once a host has {}, it starts nothing else.",
             approval.list.version, approval.list.compilations.size(), directory.images().string());
  const std::size_t confirmed = hosts->answered.size() - hosts->beyond.size();
  output.json["seats_confirmed"] = confirmed;
  output.json["seats_unconfirmed"] = cluster.seats() - confirmed;
  if (motion.is_founding()) {
    KEELHOLD_TRY(store_motion(motion, directory.founding_motion()));
    output.say("Cluster {} is founded. Each machine can now `keelhold join` it.", to_hex(cluster.id()));
    return {};
  }
  if (confirmed == cluster.seats()) return {};
  output.say(
      "Only {} of {} seats confirmed that. A host that has another list {}, or a later one, ignores this one "
      "and "
      "raises `images_ignored`.",
      confirmed, cluster.seats(), approval.list.replaces + 1);
  return {};
}

// A lease carries one list, so a list that forgot a replacement would let that seat's old key count again.
// A silent cluster must not keep a thief in office, so then the directory's own list decides.
Expected<> check_forgets_nothing(const Cluster& cluster, const WardenList& list,
                                 const AdminOptions& options) {
  SocketShell shell;
  OperatorDesk desk(cluster, shell, key_to_ask_for_roster(cluster, options), longest_wait_for_roster);
  const Expected<Roster> attested = desk.roster();
  const Roster roster = attested.value_or(Roster(cluster.seats()));
  std::size_t unseated = 0;
  const WardenList heard = desk.wardens();
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const Appointment known = warden_of(cluster, heard, seat);
    const Appointment moved = warden_of(cluster, list, seat);
    if (combine(moved, known) != moved || moved.term < term_of(roster.at(seat)))
      return failure("seat {}'s warden was replaced after this was proposed: propose it again", seat);
    if (moved.term > term_of(roster.at(seat))) ++unseated;
  }
  // A new warden never resumes an old replica, and its own is seated by a quorum of other seats.
  if (attested && unseated >= cluster.blocking_set()) {
    return failure(
        "{} seats would be waiting for a new warden's replica, which stops the cluster for good: submit this "
        "again once the seat that was replaced before votes",
        unseated);
  }
  return {};
}

Expected<> submit_wardens(const Cluster& cluster, SignedWardenList wardens, const AdminOptions& options,
                          Output& output) {
  const ClusterDirectory directory(options.directory);
  // Every lease will carry these.
  wardens.signatures.resize(cluster.genesis().operator_threshold);
  if (!is_authentic(cluster, wardens))
    return failure("this list of wardens is malformed: propose the replacement again");
  KEELHOLD_TRY(check_forgets_nothing(cluster, wardens.list, options));
  KEELHOLD_TRY(store_file(directory.warden_list(), encode(wardens), Readers::everyone));
  for (const Appointment& one : wardens.list.appointments) {
    output.json["wardens"].push_back({{"seat", one.seat}, {"term", one.term}, {"key", to_hex(one.key)}});
  }
  output.say(
      "Wrote {}. The new warden takes its seat over as soon as it runs with that file beside the genesis "
      "file.",
      directory.warden_list().string());
  return {};
}

Expected<> submit_withdrawal(const Motion& motion, const ClusterDirectory& directory, Output& output) {
  const Digest withdrawn = digest_of(motion.genesis);
  const std::filesystem::path file = withdrawal_file(directory.root(), withdrawn);
  KEELHOLD_TRY(store_motion(motion, file));
  output.json["withdrawn"] = to_hex(withdrawn);
  output.say(
      "Wrote {}. Nothing in this directory will use that cluster. Have every gateway and auditor submit it "
      "too.",
      file.string());
  return {};
}

std::optional<MemberId> member_named_by(const NumberedAction& action) {
  if (const auto* add = std::get_if<AddMember>(&action)) return add->member;
  if (const auto* open = std::get_if<OpenAccounts>(&action)) return open->institution;
  if (const auto* admit = admission_in(action)) return admit->institution;
  if (const auto* set = std::get_if<SetLimits>(&action)) return set->member;
  if (const auto* list = std::get_if<ListMember>(&action)) return list->member;
  if (const auto* named = std::get_if<FundMember>(&action)) return named->member;
  return std::nullopt;
}

// Nothing takes a version back, and every replica that cannot run it stops.
Expected<> check_version(LedgerVersion version, const Cluster& cluster, const AdminOptions& options) {
  if (has_reached(version, cluster, options)) return {};
  if (version <= newest_ledger_version) {
    const auto surveyor = Surveyor::open(ClusterDirectory(options.directory));
    if (!surveyor)
      return failure("cannot ask the wardens which releases they run: {}", surveyor.error().message);
    const Survey survey = surveyor->survey(3s);
    KEELHOLD_TRY(check_seats_can_run(survey, version, options.ignored_seats));
    return check_images_can_run(surveyor->directory(), survey, version, options.ignored_seats);
  }
  return failure(
      "this release runs the ledger only up to version {}, so version {} would stop its replicas. Upgrade "
      "every seat first, and then use the new release's command",
      newest_ledger_version, version);
}

}  // namespace

void add_clerk_options(CLI::App& command, AdminOptions& options) {
  add_directory(command, options.directory);
  command.add_option("--key", options.key_files, "The clerk's key file, instead of the directory's")
      ->allow_extra_args(false);
  command.add_option("--timeout", options.timeout_s, "Seconds to wait for an answer")->capture_default_str();
}

void note_outcome(Disposition disposition, Position position, Output& output) {
  output.json["outcome"] = disposition == Disposition::executed ? "ok" : to_string(disposition);
  output.json["position"] = position;
}

Expected<> report_unknown(const Error& trouble, Output& output) {
  output.json["outcome"] = "unknown";
  return failure("the outcome is unknown ({}): run the same command again", trouble.message);
}

Expected<> with_outcome(Expected<> done, Output& output) {
  if (!done && !output.json.contains("outcome")) output.json["outcome"] = "not_sent";
  return done;
}

void add_ignored_seats(CLI::App& command, std::vector<Seat>& seats) {
  // Keeps one faulty seat from holding back an upgrade. Off, because that seat stops voting; use it when the
  // seat cannot be repaired first. See journal/rolling-upgrades.md.
  add_number(command, "--ignore-seat", seats, "Raise the ledger's version although this seat cannot run it")
      ->allow_extra_args(false);
}

Expected<> check_order(const Cluster& cluster, const NumberedMotion& order, const AdminOptions& options,
                       OperatorDesk& desk, Output& output) {
  if (const auto* raise = std::get_if<RaiseVersion>(&order.action))
    return check_version(raise->version, cluster, options);
  KEELHOLD_TRY(check_later_order(order.action, desk));
  KEELHOLD_TRY(check_not_held_back(order.action, desk));
  const auto* add = std::get_if<AddMember>(&order.action);
  const auto member = member_named_by(order.action);
  if (!member || only_spends_serial(order)) return {};
  const auto exists = desk.member(*member);
  KEELHOLD_TRY(exists);
  // What the ledger would have said there, had the order been sent.
  if ((add != nullptr) == exists->has_value()) note_outcome(Disposition::invalid, desk.read_at(), output);
  if (add != nullptr && *exists) {
    return failure("institution {} is a member already. Check the number", *member);
  }
  if (add == nullptr && !*exists) {
    return failure(
        "there is no institution {}. Check the number, or bring it in with `keelhold admin add-member` and "
        "then "
        "make this order again",
        *member);
  }
  const auto* admit = admission_in(order.action);
  if (admit == nullptr) return {};
  if (desk.delegation().value_or(Delegation{}).names(admit->key))
    return failure("that key is an officer's or the clerk's. Have the member make its own");
  const auto present = desk.gateway(admit->gateway);
  KEELHOLD_TRY(present);
  // It lets no key in, so nothing in that key's past may keep it from being narrowed.
  if (const auto& gateway = *present; gateway && !gateway->revoked && gateway->key == admit->key &&
                                      gateway->member == admit->institution)
    return {};
  const auto keys = cluster.genesis().opening.gateways > 0
                        ? load_gateway_keys(cluster, ClusterDirectory(options.directory))
                        : std::vector<PublicKey>{};
  KEELHOLD_TRY(keys);
  return desk.find_key({admit->key, admit->institution, admit->gateway}).and_then([&](const auto& holder) {
    return check_gateway_key(*admit, cluster.genesis(), *keys, holder);
  });
}

SigningKey key_to_ask_for_roster(const Cluster& cluster, const AdminOptions& options) {
  return load_clerk_key(cluster, ClusterDirectory(options.directory), options.key_files)
      .value_or(fresh_key());
}

Expected<> submit(const Motion& motion, const AdminOptions& options, std::string_view to_ask_again,
                  Output& output) {
  const ClusterDirectory directory(options.directory);
  const auto cluster = directory.load_cluster_with_hosts();
  KEELHOLD_TRY(cluster);
  if (std::holds_alternative<FoundingWithdrawal>(motion.matter)) {
    KEELHOLD_TRY(check_concerns(motion, *cluster, directory.root()));
  } else if (digest_of(motion.genesis) != cluster->id()) {
    const NumberedMotion* order = motion.numbered();
    if (const auto& descent = cluster->genesis().descent;
        order != nullptr && descent && descent->parent == digest_of(motion.genesis)) {
      return failure(
          "this order is for the cluster that the one in {} was recovered from, which may have carried it "
          "out. So that it is not done twice, propose it again with --serial {} and any --reference or "
          "--not-before that `keelhold admin show` gives for it, without a fraction of a second",
          directory.root().string(), order->serial);
    }
    return failure("this motion is for another cluster than the one in {}: change --dir",
                   directory.root().string());
  }
  if (motion.missing(&*cluster) > 0) {
    return failure("{} more of the {} must sign this motion, with `keelhold admin sign`",
                   motion.missing(&*cluster), motion.under().number > 0 ? "officers" : "operators");
  }
  const auto submit_to_ledger = [&] {
    return motion.stop() != nullptr ? submit_stop(*cluster, motion, options, output)
                                    : submit_order(*cluster, motion, options, to_ask_again, output);
  };
  return std::visit(
      Overloaded{
          [&](const NumberedMotion& /*order*/) { return submit_to_ledger(); },
          [&](const StopMotion& /*stop*/) { return submit_to_ledger(); },
          [&](const DelegatedMotion& /*order*/) { return submit_to_ledger(); },
          [&](const Delegation& next) {
            return submit_delegation(*cluster, {next, motion.signatures}, options, to_ask_again, output);
          },
          [&](const AddressList& list) {
            return submit_addresses(*cluster, {list, motion.signatures}, directory, output);
          },
          [&](const LedgerOpening& /*opening*/) { return submit_opening(*cluster, motion, options, output); },
          [&](const ImageList& /*list*/) { return submit_images(*cluster, motion, directory, output); },
          [&](const Founding& /*founding*/) { return submit_images(*cluster, motion, directory, output); },
          [&](const WardenList& list) {
            return submit_wardens(*cluster, {list, motion.signatures}, options, output);
          },
          [](const Upgrade& /*upgrade*/) -> Expected<> {
            return failure("an upgrade is not submitted: run `keelhold upgrade --from` on each machine");
          },
          [&](const FoundingWithdrawal& /*withdrawal*/) {
            return submit_withdrawal(motion, directory, output);
          }},
      motion.matter);
}

}  // namespace keelhold::cli
