#include "cli/admin_submit.hpp"

#include "base/overloaded.hpp"
#include "cli/operator_desk.hpp"
#include "io/cluster_files.hpp"
#include "io/random.hpp"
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

Expected<> report(const OperatorOrder& order, const OperationResult& result, Output& output) {
  if (result.outcome == Outcome::decided_earlier) {
    return failure("serial {} went to another order, so this one did nothing: propose it again",
                   order.serial);
  }
  output.json["outcome"] = to_string(result.outcome);
  output.json["position"] = result.position;
  if (result.outcome != Outcome::ok) {
    return failure("the order is invalid and did nothing: {}",
                   std::visit([](const auto& action) { return describe_invalid(action); }, order.action));
  }
  if (std::holds_alternative<OpenAccounts>(order.action)) output.json["first_account"] = result.value;
  output.say(
      "{} (serial {}, journal position {}).",
      std::visit([&](const auto& action) { return describe_done(action, result.value); }, order.action),
      order.serial, result.position);
  return {};
}

Expected<> submit_order(const Cluster& cluster, const OperatorRequest& request, const AdminOptions& options,
                        std::string_view to_ask_again, Output& output) {
  const auto key = load_clerk_key(cluster, ClusterDirectory(options.directory), options.key_files);
  KEELHOLD_TRY(key);
  OperatorDesk desk(cluster, *key, std::chrono::seconds(options.timeout_s));
  const auto next = desk.next_serial();
  if (!next) return failure("the order was not sent: {}", next.error().message);
  // Once signed, an order stays good until its serial is spent, and any door could send it in then.
  if (request.order.serial > *next)
    return failure("the order was not sent: the next serial is {}, so submit that one first", *next);
  output.json["serial"] = request.order.serial;
  const auto result = desk.execute(request);
  if (result) return report(request.order, *result, output);
  output.json["outcome"] = "unknown";
  return failure("the outcome is unknown ({}): ask again by {}", result.error().message, to_ask_again);
}

Expected<> submit_images(const Cluster& cluster, const Approval& approval, const ClusterDirectory& directory,
                         Output& output) {
  KEELHOLD_TRY(install_approval(cluster, approval, directory.images()));
  output.json["version"] = approval.list.version;
  for (const Variant& variant : approval.list.variants) {
    output.json["variants"].push_back(
        {{"name", variant.name}, {"replica", to_hex(variant.replica)}, {"vault", to_hex(variant.vault)}});
  }
  output.say("List {} approves {} variants. Once a host has {}, it starts nothing else.",
             approval.list.version, approval.list.variants.size(), directory.images().string());
  return {};
}

// A lease carries one list, so a list that forgot a replacement would let that seat's old key count again.
// A silent cluster must not keep a thief in office, so then the directory's own list decides.
Expected<> check_forgets_nothing(const Cluster& cluster, const WardenList& list) {
  OperatorDesk desk(cluster, fresh_key(), longest_wait_for_roster);
  const Roster roster = desk.roster().value_or(Roster(cluster.seats()));
  const WardenList heard = desk.wardens();
  for (Seat seat = 0; seat < cluster.seats(); ++seat) {
    const Appointment known = warden_of(cluster, heard, seat);
    const Appointment moved = warden_of(cluster, list, seat);
    if ((moved != known && moved.term <= known.term) || moved.term < term_of(roster.at(seat)))
      return failure("seat {}'s warden was replaced after this was proposed: propose it again", seat);
  }
  return {};
}

Expected<> submit_wardens(const Cluster& cluster, SignedWardenList wardens, const ClusterDirectory& directory,
                          Output& output) {
  // Every lease will carry these.
  wardens.signatures.resize(cluster.genesis().operator_threshold);
  if (!is_authentic(cluster, wardens))
    return failure("this list of wardens is malformed: propose the replacement again");
  KEELHOLD_TRY(check_forgets_nothing(cluster, wardens.list));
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

}  // namespace

Expected<> submit(const Motion& motion, const AdminOptions& options, std::string_view to_ask_again,
                  Output& output) {
  const ClusterDirectory directory(options.directory);
  const auto cluster = load_cluster(directory.genesis());
  KEELHOLD_TRY(cluster);
  if (digest_of(motion.genesis) != cluster->id()) {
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
                 [&](const ImageList& list) {
                   return submit_images(*cluster, {list, motion.signatures}, directory, output);
                 },
                 [&](const WardenList& list) {
                   return submit_wardens(*cluster, {list, motion.signatures}, directory, output);
                 }},
      motion.matter);
}

}  // namespace keelhold::cli
