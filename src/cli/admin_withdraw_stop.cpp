#include "cli/admin_withdraw_stop.hpp"

namespace keelhold::cli {
namespace {

// How far back the journal is searched for a key's rights, which no read shows to the clerk.
constexpr u64 max_entries_searched = u64{1} << 20;

// Judges the abandoned order as EntryWriter::stop() would.
class Withdrawal {
 public:
  // `serial` was the next before anything else is read. Whatever lets a target in spends it, and a stop makes
  // the order invalid. So the withdrawal is void once what it has read has changed.
  Withdrawal(OperatorDesk& desk, u64 serial, bool are_signers_gone, const NewKey& new_key, Output& output)
      : desk_(desk),
        serial_(serial),
        are_signers_gone_(are_signers_gone),
        new_key_(new_key),
        output_(output) {}

  Expected<Matter> operator()(const SuspendMember& abandoned) const {
    const auto read = desk_.member(abandoned.member);
    KEELHOLD_TRY(read);
    const std::optional<MemberReading>& member = *read;
    if (!member) return failure("there is no institution {}: withdraw this once there is", abandoned.member);
    const std::optional<Position> stop = member->suspension;
    if (are_signers_gone_ || member->resumptions != abandoned.resumptions ||
        (stop && stop != abandoned.renews))
      return nothing_left(stop.has_value());
    // A renewal is used up by renewing, which leaves its target as it is.
    if (stop) return StopMotion{abandoned};
    return NumberedMotion{serial_, ResumeMember{abandoned.member, no_position}};
  }

  Expected<Matter> operator()(const StopGateway& abandoned) const {
    const auto read = desk_.gateway(abandoned.gateway);
    KEELHOLD_TRY(read);
    const std::optional<GatewayReport>& gateway = *read;
    if (!gateway) return failure("there is no gateway {}: withdraw this once there is", abandoned.gateway);
    if (are_signers_gone_ || gateway->admissions != abandoned.admissions ||
        (gateway->stopped && gateway->last_stop != abandoned.renews))
      return nothing_left(gateway->stopped);
    if (gateway->stopped) return StopMotion{abandoned};
    if (gateway->revoked) {
      return failure(
          "gateway {} is revoked, and that stop order can still stop its key under every number. No "
          "withdrawal leaves both as they are: submit the order, or admit the gateway with a new key",
          abandoned.gateway);
    }
    return readmit(*gateway).map(
        [&](const NumberedAction& action) -> Matter { return NumberedMotion{serial_, action}; });
  }

 private:
  Expected<Matter> nothing_left(bool is_stopped) const {
    if (!is_stopped) note_outcome(Disposition::already, desk_.read_at(), output_);
    return failure(
        "that stop order is used up or withdrawn already, and can do nothing more. Its target is {}",
        is_stopped ? "STOPPED" : "not stopped");
  }

  // Never under its present key: whoever had stolen that, and this motion too, could keep the key working by
  // submitting it just before the stop order.
  Expected<NumberedAction> readmit(const GatewayReport& gateway) const {
    if (new_key_.key == PublicKey{} || new_key_.key == gateway.key)
      return failure("this takes a new key for gateway {}: have its member make one, and give --public-key",
                     gateway.gateway);
    const AdmitGateway admit{gateway.gateway, gateway.member, new_key_.key};
    const auto& [given, max_paid] = new_key_.narrowing;
    if (given) return AdmitWithRights{admit, gateway.last_stop, {*given, max_paid}};
    // The old key's rights would replace that one's, under every number that has it.
    const auto holder = desk_.find_key({new_key_.key, ~gateway.member, gateway.gateway});
    KEELHOLD_TRY(holder);
    if (const std::optional<GatewayReport>& other = *holder)
      return failure("gateway {} has or had that key: make a new one, or give --rights", other->gateway);
    const auto found = desk_.rights_named_for(gateway.key, max_entries_searched);
    if (!found)
      return failure("cannot read the key's rights ({}): run this again, or give --rights",
                     found.error().message);
    if (const std::optional<KeyRights>& rights = *found)
      return AdmitWithRights{admit, gateway.last_stop, *rights};
    // If the key was narrowed longer ago, the ledger finds this invalid, and `submit` asks for --rights.
    return admission_after(gateway.last_stop, admit);
  }

  OperatorDesk& desk_;
  u64 serial_;
  bool are_signers_gone_;
  const NewKey& new_key_;
  Output& output_;
};

}  // namespace

Expected<Matter> outbid_stop(const Cluster& cluster, const DraftOptions& options, const Motion& abandoned,
                             const NewKey& new_key, Output& output) {
  return with_desk(cluster, options, [&](OperatorDesk& desk) -> Expected<Matter> {
    const auto serial = desk.next_serial();
    KEELHOLD_TRY(serial);
    const Delegation in_force = desk.delegation().value_or(Delegation{});
    const bool are_signers_gone =
        abandoned.under().number <= in_force.number && abandoned.under() != in_force;
    return std::visit(Withdrawal(desk, *serial, are_signers_gone, new_key, output), abandoned.stop()->action);
  });
}

}  // namespace keelhold::cli
