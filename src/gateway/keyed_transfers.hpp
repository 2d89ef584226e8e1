#pragma once

#include "client/core/gateway.hpp"
#include "client/sqlite_outbox.hpp"
#include "client/text_forms.hpp"
#include "gateway/requests.hpp"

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
  // For a bare id, Gateway::look_up(). With an origin the reply is about that one payment, through its
  // releases, and is `decided`, `held` or `unknown`.
  void look_up(TransferName name, Time deadline, Gateway::OnTransfer done);
  // The same for Gateway::ask_again(). A payment that a key or a release leads to is never called void.
  void ask_again(TransferName name, const Payment& payment, Time deadline, Gateway::OnTransfer done);

 private:
  struct Call {
    std::vector<Payment> payments;
    Time deadline;
    Done done;
  };

  void start_turn(const std::string& key);
  void end_turn(const std::string& key);
  Problem why_refused(const Error& error) const;
  bool is_held(TransferName name) const;
  // For a question that began at a later id than the payment's first. `discarded` says that its key has moved
  // nothing, but an earlier id may have executed.
  Gateway::OnTransfer checking_discard(const TransferReply& unknown, Time deadline, Gateway::OnTransfer done);
  // The reply is about that very payment. A released one is followed to its new id.
  void follow(const Transfer& asked, Time deadline, Gateway::OnTransfer done);
  // For a payment whose id is void, or another's.
  void follow_release(const Transfer& asked, Time deadline, Gateway::OnTransfer done);
  void pay(const std::string& key, const Call& call);
  void retry(const std::vector<Transfer>& saved, const Call& call);

  Gateway& gateway_;
  SqliteOutbox& outbox_;
  // Calls with one key take turns, each until the key is known to be on disk, or the call is refused.
  std::map<std::string, std::deque<Call>> turns_;
};

}  // namespace keelhold
