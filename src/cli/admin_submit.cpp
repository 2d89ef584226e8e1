#include "cli/admin_submit.hpp"

#include "admin/membership.hpp"
#include "base/overloaded.hpp"
#include "client/socket_shell.hpp"
#include "client/text_forms.hpp"
#include "cluster/lists_in_force.hpp"
#include "cluster/provision.hpp"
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

std::string describe_done(const RevokeGateway& revoke, u64 /*value*/) {
  return fmt::format("Revoked gateway {}", revoke.gateway);
}

std::string describe_done(const SetTime& /*set*/, u64 /*value*/) {
  return "Set the ledger's time by the seats' clocks";
}

std::string describe_invalid(const SetTime& /*set*/) {
  return "it names an impossible date";
}

std::string describe_invalid(const OpenAccounts& /*open*/) {
  return fmt::format("a cluster has at most {} accounts", limits::accounts);
}

std::string describe_invalid(const FundAccount& fund) {
  return fmt::format("there is no account {}, or all money together would exceed {}", fund.account,
                     limits::money);
}

std::string describe_invalid(const AdmitGateway& admit) {
  return fmt::format("{} is neither the next free gateway number nor a gateway of institution {}",
                     admit.gateway, admit.institution);
}

std::string describe_invalid(const RevokeGateway& revoke) {
  return fmt::format("there is no gateway {}", revoke.gateway);
}

Expected<> report_withdrawal(u64 serial, Position position, Output& output) {
  output.json["outcome"] = "withdrawn";
  output.json["position"] = position;
  output.say("Serial {} is spent, so no other order with it can ever be carried out (journal position {}).",
             serial, position);
  return {};
}

Expected<> report(const OperatorOrder& order, const order_outcome::Executed& executed, Output& output) {
  const OperationResult& result = executed.verdict;
  if (only_spends_serial(order)) return report_withdrawal(order.serial, result.position, output);
  output.json["outcome"] = executed.undone_by ? "undone" : to_string(result.outcome);
  output.json["position"] = result.position;
  if (result.outcome != Outcome::ok) {
    return failure("the order was invalid at journal position {}, and did nothing: {}", result.position,
                   std::visit([](const auto& action) { return describe_invalid(action); }, order.action));
  }
  if (const auto& later = executed.undone_by) {
    return failure(
        "this order is not in force: it spent serial {} earlier, and order {} has {} gateway {} since; "
        "propose it again",
        order.serial, later->id, later->kind == EntryKind::revocation ? "revoked" : "given a new key to",
        later->gateway);
  }
  if (std::holds_alternative<OpenAccounts>(order.action)) output.json["first_account"] = result.value;
  output.say(
      "{} (serial {}, journal position {}).",
      std::visit([&](const auto& action) { return describe_done(action, result.value); }, order.action),
      order.serial, result.position);
  if (executed.earlier)
    output.say("An earlier copy of this order did that, at {}. It was not done twice.",
               format_time(*executed.earlier));
  return {};
}

Expected<> submit_order(const Cluster& cluster, const OperatorRequest& request, const AdminOptions& options,
                        std::string_view to_ask_again, Output& output) {
  using namespace order_outcome;
  const auto key = load_clerk_key(cluster, ClusterDirectory(options.directory), options.key_files);
  KEELHOLD_TRY(key);
  const auto check = check_for(cluster, request.order.action, options);
  KEELHOLD_TRY(check);
  const u64 serial = request.order.serial;
  output.json["serial"] = serial;
  // Said first, or an operator whose command was killed could only order the same thing a second time.
  output.say("Submitting order {}. If this is interrupted, ask again by {}.", serial, to_ask_again);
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
                   return failure(
                       "the order was not sent: the next serial is {}, so submit that one first, and then "
                       "this same order again",
                       early.next_serial);
                 },
                 [&](const Refused& refused) -> Expected<> {
                   return failure("the order was not sent: {}", refused.reason.message);
                 },
                 [&](const SerialTaken& /*taken*/) -> Expected<> {
                   if (only_spends_serial(request.order)) {
                     return failure(
                         "too late: serial {} went to another order. To learn whether that was the abandoned "
                         "one, submit it, which can do nothing now",
                         serial);
                   }
                   return failure(
                       "serial {} went to another order, so this one did nothing: propose it again", serial);
                 },
                 [&](const Executed& executed) { return report(request.order, executed, output); }},
      desk.execute(request, *check));
}

Expected<> submit_images(const Cluster& cluster, const Approval& approval, const ClusterDirectory& directory,
                         Output& output) {
  const auto hosts = compare_with_hosts(cluster, directory, approval.list);
  KEELHOLD_TRY(hosts);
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
  // A new warden never resumes an old replica, and its own is seated by 2f + 1 other seats.
  if (attested && unseated > cluster.f()) {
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

}  // namespace

void add_new_member_flag(CLI::App& command, AdminOptions& options) {
  // Brings a member in. Off, because a mistyped number would make one whose accounts take money that nobody
  // can spend; turn it on for a member's first order. See journal/bugs/w134-a-slip-makes-a-member.md.
  command.add_flag("--new-member", options.is_new_member,
                   "The order names an institution that is not a member yet");
}

Expected<OperatorDesk::Check> check_for(const Cluster& cluster, const OperatorAction& action,
                                        const AdminOptions& options) {
  MembershipCheck check{cluster.genesis(), action, options.is_new_member};
  if (!check.is_needed()) return OperatorDesk::Check();
  if (std::holds_alternative<AdmitGateway>(action) && cluster.genesis().opening.gateways > 0) {
    auto keys = load_gateway_keys(cluster, ClusterDirectory(options.directory));
    KEELHOLD_TRY(keys);
    check.first_gateway_keys = std::move(*keys);
  }
  return [check = std::move(check)](std::span<const JournalEntry> earlier) { return check.run(earlier); };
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
    const auto* order = std::get_if<OperatorOrder>(&motion.matter);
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
  if (motion.missing() > 0) {
    return failure("{} more of the operators must sign this motion, with `keelhold admin sign`",
                   motion.missing());
  }
  return std::visit(
      Overloaded{[&](const OperatorOrder& order) {
                   return submit_order(*cluster, {order, motion.signatures}, options, to_ask_again, output);
                 },
                 [&](const ImageList& /*list*/) {
                   return submit_images(*cluster, motion.approval(), directory, output);
                 },
                 [&](const Founding& /*founding*/) {
                   return submit_images(*cluster, motion.approval(), directory, output).and_then([&] {
                     return store_motion(motion, directory.founding_motion());
                   });
                 },
                 [&](const WardenList& list) {
                   return submit_wardens(*cluster, {list, motion.signatures}, options, output);
                 },
                 [](const Upgrade& /*upgrade*/) -> Expected<> {
                   return failure(
                       "an upgrade is not submitted: run `keelhold upgrade --from` on each machine");
                 },
                 [&](const FoundingWithdrawal& /*withdrawal*/) {
                   return submit_withdrawal(motion, directory, output);
                 }},
      motion.matter);
}

}  // namespace keelhold::cli
