#pragma once

#include "base/hash.hpp"
#include "base/runtime.hpp"
#include "client/core/outbox.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// A process's right to pay as a gateway. It reads the ledger's record of the gateway, checks that the outbox
// knows every payment in that record, and opens a session, which fences off every order that was signed
// before. The order that opens the session reads the record again, so nothing can slip in after the check.
//
// A process that is restored with its memory keeps its session. So each order also names the last payment
// that this process knows, and the ledger fences it if there has been another. For that, two copies must
// never give one origin to different histories, even if they draw the same random numbers: origins are a hash
// chain.
class GatewaySession {
 public:
  GatewaySession(const Digest& cluster, GatewayId gateway, const PublicKey& key, Runtime& runtime,
                 Outbox& outbox);

  void start(OutboxState state);

  // For the orders that are signed now.
  SessionNumber number() const { return number_; }
  bool is_open() const { return number_ != ended_session; }
  u64 token() const { return token_; }
  // The origin of the ledger's last payment, as far as this process knows. The outbox has that payment.
  Origin last_origin() const { return last_origin_; }
  // Above the id of that payment.
  TransferId kept_below() const { return kept_below_; }
  TransferId held_below() const { return state_.held_below; }
  // Why the gateway takes no payment until somebody acts, and what to do.
  std::optional<Error> refusal() const { return refusal_ ? refusal_ : outbox_.damage(); }

  // For each transfer that is taken in, in the order of their ids. `purpose` is what tells it from an equal
  // payment: its idempotency key, or the transfer that it releases.
  Origin next_origin(const Transfer& transfer, ByteView purpose);
  // The ledger has an entry for this transfer of the outbox.
  void on_decided(const Transfer& transfer);
  // The ledger has said that this session has ended. Another is opened, if the outbox still passes the check.
  void on_ended(SessionNumber number);

  // The operations of an order to send now, if one is due. The first is a ReadNextId.
  std::optional<std::vector<Operation>> take_question();
  // The results of that order. `next_id` is above every id that was given out. `cut` is the last waiting
  // transfer whose id is spent, or 0. Calls `done`, perhaps later, if they lead to an open session or to a
  // refusal.
  void on_answer(std::span<const OperationResult> results, TransferId next_id, TransferId cut,
                 std::function<void()> done);
  // The ledger did not execute that order.
  void ask_again() { has_question_ = true; }
  // A save that meets damage never finishes. That is a refusal too.
  void poll();

 private:
  // What the ledger knows about the gateway, by GatewayField.
  using Record = std::array<u64, static_cast<std::size_t>(highest(GatewayField{})) + 1>;

  void on_checked(const Record& record, TransferId next_id, TransferId cut, std::function<void()> done);
  void refuse_as_behind(TransferId kept_below);

  Digest cluster_;
  GatewayId gateway_;
  PublicKey key_;
  Runtime& runtime_;
  Outbox& outbox_;
  OutboxState state_;
  Digest chain_{};  // secret: an origin shows only a quarter of it
  TransferId kept_below_ = 0;
  Origin last_origin_ = 0;
  SessionNumber number_;
  bool has_question_ = false;
  // What the question opens, once the record has been read.
  std::optional<SessionNumber> wanted_;
  u64 token_ = 0;
  std::optional<Error> refusal_;
  std::function<void()> on_state_saved_;  // while that save is under way
};

}  // namespace keelhold
