#pragma once

#include "base/runtime.hpp"
#include "client/core/outbox.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// A process's right to pay as a gateway. It reads the ledger's record of the gateway, checks that the outbox
// knows every payment in that record, and opens a session, which fences off every order that was signed
// before. The order that opens the session reads the record again, so nothing can slip in after the check.
class GatewaySession {
 public:
  GatewaySession(const Digest& cluster, GatewayId gateway, const PublicKey& key, Runtime& runtime,
                 Outbox& outbox);

  void start(OutboxState state);

  // For the orders that are signed now.
  SessionNumber number() const { return number_; }
  bool is_open() const { return number_ != ended_session; }
  u64 token() const { return token_; }
  // For the transfers that this process takes in.
  Origin origin() const { return origin_; }
  TransferId held_below() const { return state_.held_below; }
  // Why the gateway takes no payment until somebody acts, and what to do.
  std::optional<Error> refusal() const { return refusal_ ? refusal_ : outbox_.damage(); }

  // The ids below `end` have been handed to the outbox.
  void on_saving(TransferId end) { state_.add({origin_, end}); }
  // The ledger has said that this session has ended. Another is opened, if the outbox still passes the check.
  void on_ended(SessionNumber number);

  // The operations of an order to send now, if one is due. The first is a ReadNextId.
  std::optional<std::vector<Operation>> take_question();
  // The results of that order. `next_id` is above every id that was given out. Calls `done`, perhaps later,
  // if they lead to an open session or to a refusal.
  void on_answer(std::span<const OperationResult> results, TransferId next_id, std::function<void()> done);
  // The ledger did not execute that order.
  void ask_again() { has_question_ = true; }

 private:
  void refuse_as_behind(TransferId kept_below);

  Digest cluster_;
  GatewayId gateway_;
  PublicKey key_;
  Runtime& runtime_;
  Outbox& outbox_;
  OutboxState state_;
  Origin origin_ = 0;
  SessionNumber number_;
  bool has_question_ = false;
  // What the question opens, once the record has been read.
  std::optional<SessionNumber> wanted_;
  u64 token_ = 0;
  std::optional<Error> refusal_;
};

}  // namespace keelhold
