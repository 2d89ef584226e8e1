#pragma once

#include "admin/copy_watch.hpp"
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

// The caller's own check failed, or another delegation than the order's is in force, so it was not sent.
struct Refused {
  Error reason;
};

// Its serial went to another order. It was never executed, and never will be.
struct SerialTaken {};

struct Executed {
  OperatorResult result;  // its verdict is ok or invalid
  // When an earlier copy of the order got that verdict, if this one did not.
  std::optional<Time> earlier;
  // A later order that has left the same gateway otherwise than this admission or revocation did, has
  // changed the rights that this gave to a key, or has suspended the member that this resumed.
  std::optional<Entry> undone_by;
};

}  // namespace order_outcome

using OrderOutcome = std::variant<order_outcome::Unknown, order_outcome::NotDue, order_outcome::SerialTaken,
                                  order_outcome::Executed, order_outcome::Refused>;

// Every member's totals for one settlement window, in the order in which they joined.
struct WindowStatement {
  WindowState state = WindowState::open;
  std::vector<MemberTotals> members;
  std::optional<Position> closed_at;  // of its `window_closed` entry
};

// Why an order that was signed `under` one delegation is not carried out while another is in force.
Error wrong_signers(const Delegation& under, const Delegation& in_force);

// Sees operators' orders through. After a failure, or an unknown outcome, it is of no further use.
class OperatorDesk {
 public:
  // A call fails once nothing has arrived for `patience`.
  OperatorDesk(const Cluster& cluster, ToolShell& shell, const SigningKey& clerk, Duration patience);

  Expected<u64> next_serial();
  // The one in force, as of the last answer that showed it: next_serial() does, and so does every ordered
  // read. Nothing before the first of those.
  const std::optional<Delegation>& delegation() const { return delegation_; }
  // The newest that 2f + 1 seats show. If fewer answer, it may be as old as a lease. Anybody may ask.
  Expected<Roster> roster();
  // Every replacement that a lease has shown, even if no one list has them all.
  WardenList wardens();

  // Ordered reads. Each gives nothing if the ledger has no such thing.
  Expected<std::optional<MemberReading>> member(MemberId member);
  Expected<std::optional<GatewayReport>> gateway(GatewayId gateway);
  Expected<std::optional<GatewayReport>> find_key(const FindKey& query);
  // All of them, in the order in which they joined. Nothing under version 2.
  Expected<std::optional<std::vector<MemberFigures>>> members();
  // An open window takes one read for each WindowReport::max_totals members, and may change between them.
  Expected<std::optional<WindowStatement>> window(WindowNumber window);
  // The position of its `window_closed` entry. Unlike window(), it needs no history.
  Expected<std::optional<Position>> closing_of(WindowNumber window);
  // What the latest order that named this key's rights gave it, if that is among the journal's last
  // `max_entries`.
  Expected<std::optional<KeyRights>> rights_named_for(const PublicKey& key, u64 max_entries);
  // The journal's size at the last of those reads.
  Position read_at() const { return read_at_; }
  bool has_timed_out() const { return has_timed_out_; }

  // It is safe to repeat these three at any time. A delegation may be brought with any key.
  Expected<OperatorResult> delegate(DelegationRequest request) {
    return carry_out(with_nonce(std::move(request)));
  }
  Expected<OperatorResult> stop(Request request) { return carry_out(with_nonce(std::move(request))); }
  Expected<OperatorResult> close_window(WindowNumber window);

  // It is safe to repeat this at any time: a serial is executed once. If that has not happened yet, `check`
  // may read the ledger through this desk, and refuse the order.
  using Check = std::function<Expected<>()>;
  OrderOutcome execute(const Request& request, const Check& check = {});

 private:
  Request with_nonce(Request request);
  Expected<Answer> send(Request request);
  Expected<OperatorResult> carry_out(Request request);
  Request sign_as_clerk(const ClerkAction& action);
  Expected<Answer> send_as_clerk(const ClerkAction& action);
  template <class Report>
  Expected<std::optional<Report>> read(const ClerkAction& query);
  Expected<std::vector<MemberTotals>> read_totals(const WindowReport& closed, const BlockHeader& header);
  Expected<OrderOutcome> look_up(const NumberedCommand& command, const BlockHeader& header);
  Expected<std::vector<Entry>> read_slice(Position start, const BlockHeader& header);
  Expected<> wait_for(const std::function<bool()>& is_done);

  const Cluster& cluster_;
  ToolShell& shell_;
  SigningKey key_;
  Duration patience_;
  Trust trust_;
  std::unique_ptr<ToolShell::Links> links_;
  Router router_;
  CopyWatch copies_;
  std::optional<Delegation> delegation_;
  Position read_at_ = 0;
  bool has_timed_out_ = false;
};

}  // namespace keelhold
