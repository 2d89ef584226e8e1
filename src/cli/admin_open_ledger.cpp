#include "cli/admin_open_ledger.hpp"

#include "execution/closed_ledger.hpp"

namespace keelhold::cli {
namespace {

struct Closure {
  bool is_closed = false;
  Position position = 0;  // the journal's next
};

Expected<Closure> read_closure(OperatorDesk& desk) {
  return desk.stop(closure_read()).map([](const OperatorResult& result) {
    return Closure{result.disposition == Disposition::too_early, result.position};
  });
}

Expected<Matter> draft_opening(const Cluster& cluster, const DraftOptions& options, Output& /*output*/) {
  const auto closure = with_desk(cluster, options, read_closure);
  KEELHOLD_TRY(closure);
  if (!closure->is_closed && !options.motion_file.empty())
    return failure("the ledger is open already, so there is nothing to sign");
  return LedgerOpening{closure->position};
}

}  // namespace

Action open_ledger_command(CLI::App& command) {
  return motion_action(command, draft_opening);
}

Expected<> submit_opening(const Cluster& cluster, const Motion& motion, const AdminOptions& options,
                          Output& output) {
  const LedgerOpening opening = std::get<LedgerOpening>(motion.matter);
  const auto result = with_desk(cluster, options, [&](OperatorDesk& desk) {
    return desk.stop(StopRequest{opening.command(), motion.signatures});
  });
  if (!result) return report_unknown(result.error(), output);
  if (result->disposition == Disposition::undone) {
    note_outcome(result->disposition, result->position, output);
    return failure(
        "the ledger is still CLOSED: this order is for journal position {}, and other orders have brought it "
        "to "
        "{}. Check what they did, and propose it again",
        opening.position, result->position);
  }
  // Only a closed ledger knows this order.
  const bool was_closed = result->disposition == Disposition::executed;
  note_outcome(was_closed ? Disposition::executed : Disposition::already, result->position, output);
  output.say("The ledger is open {} journal position {}.", was_closed ? "from" : "already, since before",
             result->position);
  return {};
}

Expected<Matter> withdraw_opening(const Cluster& cluster, const DraftOptions& options) {
  return with_desk(cluster, options, [](OperatorDesk& desk) -> Expected<Matter> {
    const auto closure = read_closure(desk);
    KEELHOLD_TRY(closure);
    if (!closure->is_closed) return failure("too late: the ledger is open, and only a recovery closes it");
    // This read shows who must sign.
    return desk.next_serial().map([](u64 serial) -> Matter { return order_to_keep_closed(serial); });
  });
}

Expected<> check_still_closed(OperatorDesk& desk, Output& output) {
  const auto closure = read_closure(desk);
  if (!closure) return report_unknown(closure.error(), output);
  if (closure->is_closed) return {};
  note_outcome(Disposition::undone, closure->position, output);
  return failure("too late: the ledger is OPEN, and only a recovery closes it");
}

Expected<> check_not_held_back(const NumberedAction& action, OperatorDesk& desk) {
  if (!waits_until_open(action)) return {};
  const auto closure = read_closure(desk);
  KEELHOLD_TRY(closure);
  if (!closure->is_closed) return {};
  return failure(
      "the ledger is closed since its recovery: have the root sign `keelhold admin open-ledger` first");
}

}  // namespace keelhold::cli
