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
  // Gateway::look_up(), but for a payment that was once held back it answers about that payment, whoever has
  // its id now.
  //
  // An id that never executed is given out again if the outbox goes back in time, and two processes may give
  // out the same. With its origin it stands for one payment alone. Origin 0 matches any.
  void look_up(TransferId id, Origin origin, Time deadline, Gateway::OnTransfer done);
  // The same for Gateway::ask_again().
  void ask_again(TransferId id, Origin origin, const Payment& payment, Time deadline,
                 std::function<void(Expected<TransferReply>)> done);
  // As the gateway's, and remembered so that the payment's key and its old id lead to what became of it.
  Expected<> release(TransferId id, Time deadline, Gateway::OnTransfers done);
  // On disk with the outbox's next save.
  Expected<> discard(TransferId id);

 private:
  struct Call {
    std::vector<Payment> payments;
    Time deadline;
    Done done;
  };

  void start_turn(const std::string& key);
  void end_turn(const std::string& key);
  Problem why_refused(const Error& error) const;
  // With `asked`, the reply is about that very payment. A released one is followed to its new id.
  void follow(TransferId id, const std::optional<Transfer>& asked, Time deadline, Gateway::OnTransfer done);
  void note_held(TransferId id);
  void pay(const std::string& key, const Call& call);
  void retry(const std::vector<Transfer>& saved, const Call& call);

  Gateway& gateway_;
  SqliteOutbox& outbox_;
  // Calls with one key take turns, each until the key is known to be on disk, or the call is refused.
  std::map<std::string, std::deque<Call>> turns_;
};

}  // namespace keelhold
