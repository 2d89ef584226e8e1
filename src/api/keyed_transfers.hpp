#pragma once

#include "api/requests.hpp"
#include "client/core/gateway.hpp"
#include "client/sqlite_outbox.hpp"

namespace keelhold {

// Makes each idempotency key's payments once. A key stands for ids, never for an answer: the ledger gives an
// id one verdict for ever, so a retry is a look-up, and is verified like any other.
class KeyedTransfers {
 public:
  // While the cluster is stalled, new payments are refused once this many wait for a verdict.
  static constexpr std::size_t most_unsettled = 100'000;

  struct Replies {
    std::vector<TransferReply> transfers;
    bool is_retry = false;
  };
  // A problem means that this call gave out no id and sent nothing.
  using Done = std::function<void(OrProblem<Replies>)>;

  // `outbox` is the gateway's own.
  KeyedTransfers(Gateway& gateway, SqliteOutbox& outbox) : gateway_(gateway), outbox_(outbox) {}

  void submit(KeyedPayments keyed, Time deadline, Done done);
  // Gateway::look_up(), but a payment that was held back and released is followed to its new id. With
  // `asked`, the reply is about that very payment.
  void look_up(TransferId id, const std::optional<Transfer>& asked, Time deadline, Gateway::OnTransfer done);
  // Gateway::release(), remembered so that the payment's key leads to its new id.
  Expected<> release(TransferId id, Time deadline, Gateway::OnTransfers done);

 private:
  struct Call {
    std::vector<Payment> payments;
    Time deadline;
    Done done;
  };

  void start_turn(const std::string& key);
  void end_turn(const std::string& key);
  Problem why_refused(const Error& error) const;
  void pay(const std::string& key, const Call& call);
  void retry(const std::vector<Transfer>& saved, const Call& call);

  Gateway& gateway_;
  SqliteOutbox& outbox_;
  // Calls with one key take turns, each until the key is known to be on disk, or the call is refused.
  std::map<std::string, std::deque<Call>> turns_;
};

}  // namespace keelhold
