#pragma once

#include "client/core/router.hpp"
#include "client/core/tool_shell.hpp"

namespace keelhold {

// What became of an operators' order. Each of these either held at some moment during the call that
// returned it, or holds for ever.
namespace order_outcome {

// The cluster did not answer. An earlier copy of the order may have been executed, even if this one was not
// sent.
struct Unknown {
  bool was_sent = false;
  std::string trouble;
};

// Lower serials were still unspent, so it was not sent.
struct NotDue {
  u64 next_serial = 0;
};

// The caller's own check failed, so it was not sent.
struct Refused {
  Error reason;
};

// Its serial went to another order. It was never executed, and never will be.
struct SerialTaken {};

struct Executed {
  OperationResult verdict;  // ok or invalid
  // When an earlier copy of the order got that verdict, if this one did not.
  std::optional<Time> earlier;
  // A later order that has left the same gateway otherwise than this admission or revocation did.
  std::optional<JournalEntry> undone_by;
};

}  // namespace order_outcome

using OrderOutcome = std::variant<order_outcome::Unknown, order_outcome::NotDue, order_outcome::SerialTaken,
                                  order_outcome::Executed, order_outcome::Refused>;

// Sees operators' orders through. After a failure, or an unknown outcome, it is of no further use.
class OperatorDesk {
 public:
  // A call fails once nothing has arrived for `patience`.
  OperatorDesk(const Cluster& cluster, ToolShell& shell, const SigningKey& clerk, Duration patience);

  Expected<u64> next_serial();
  // The newest that 2f + 1 seats show. If fewer answer, it may be as old as a lease. Anybody may ask.
  Expected<Roster> roster();
  // Every replacement that a lease has shown, even if no one list has them all.
  WardenList wardens();

  // The entries of all orders below `serial`, which must be spent. It reads the journal back to the first.
  Expected<std::vector<JournalEntry>> orders_before(u64 serial);

  // It is safe to repeat this at any time: a serial is executed once. If that has not happened yet, `check`
  // is shown the earlier orders, and may refuse this one.
  using Check = std::function<Expected<>(std::span<const JournalEntry>)>;
  OrderOutcome execute(const OperatorRequest& request, const Check& check = {});

 private:
  Expected<Answer> submit(OperatorRequest request);
  Expected<OrderOutcome> look_up(const OperatorOrder& order, const BlockHeader& header);
  Expected<std::vector<JournalEntry>> read_slice(Position start, const BlockHeader& header);
  Expected<> wait_for(const std::function<bool()>& is_done);

  const Cluster& cluster_;
  ToolShell& shell_;
  SigningKey key_;
  Duration patience_;
  Trust trust_;
  std::unique_ptr<ToolShell::Links> links_;
  Router router_;
};

}  // namespace keelhold
