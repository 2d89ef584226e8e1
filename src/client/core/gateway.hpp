#pragma once

#include <deque>
#include <set>

#include "client/core/deadlines.hpp"
#include "client/core/gateway_tracer.hpp"
#include "client/core/look_ups.hpp"
#include "client/core/outbox.hpp"
#include "client/core/receipt.hpp"
#include "client/core/replies.hpp"
#include "client/core/router.hpp"
#include "client/core/session.hpp"
#include "client/core/tagger.hpp"

namespace keelhold {

class StatementWalk;

// One gateway, without any I/O: the real library and the simulator both run this. Each call's `done` runs
// exactly once, later, on the gateway's thread, and may call the gateway again. It gets nothing that f + 1
// seats have not attested. A call that returns an error has done nothing, and its `done` never runs.
class Gateway final : public DoorLogic {
 public:
  using OnTransfer = std::function<void(TransferReply)>;
  using OnTransfers = std::function<void(std::span<const TransferReply>)>;
  using OnReleased = std::function<void(Expected<std::span<const TransferReply>>)>;
  using OnEarlierVerdict = std::function<void(Expected<std::optional<TransferReply>>)>;
  using OnSaved = std::function<void(TransferId first_id)>;
  // Nothing if the deadline passed.
  using OnAccount = std::function<void(std::optional<AccountReply>)>;
  using OnHeader = std::function<void(std::optional<AttestedHeader>)>;
  using OnReceipt = std::function<void(Expected<std::optional<Receipt>>)>;

  // Once this many transfers, or as many reads, are waiting, further calls are refused.
  static constexpr std::size_t most_waiting = 4'000'000;

  // Everything passed by reference outlives the gateway.
  Gateway(GatewayId id, SigningKey key, Trust& trust, Runtime& runtime, DoorLinks& links, Outbox& outbox);

  // Needed once before transfers, but not for reads. Takes up what the outbox holds, asks the cluster which
  // ids are used and opens a session; it keeps asking after the deadline. `done` gets the header of that
  // answer, also if it ends in a refusal().
  //
  // The gateway never gives up on a transfer, or the ids after it would run out of window. `late` gets the
  // last word on each one that was reported unknown, or was cut short by a crash, at least once.
  void start(Time deadline, OnHeader done, OnTransfer late = {});
  bool is_started() const { return is_started_; }
  // Set if the outbox is damaged or behind the ledger, or no ids are left. The gateway then takes no payment,
  // but still reads.
  std::optional<Error> refusal() const;

  // Gives the payments consecutive ids, and tells `saved` the first once they are in the outbox. Any number
  // may be given. Each request's worth executes in order, and `done` gets one reply for each, in order. `key`
  // is the caller's own name for the call, if it has one. It only goes into the origins.
  Expected<> transfer(std::span<const Payment> payments, Time deadline, OnTransfers done, OnSaved saved = {},
                      std::string_view key = {});
  // What became of a transfer, under an id of any age. Without an outbox it is sent again. Origin 0 matches
  // any, so then the reply may be about an equal payment that got the same id.
  Expected<> ask_again(const Transfer& transfer, Time deadline, OnTransfer done);
  // The ledger's entry for the id, whoever's payment that is: compare its origin with yours. Both calls go on
  // after the deadline, for the sake of a retry.
  Expected<> look_up(TransferId id, Time deadline, OnTransfer done);
  // Proves the entry that decided the id against today's journal, and needs no start(). `done` gets an error
  // if the cluster has seen no id as high, and nothing if the deadline passed.
  Expected<> receipt(TransferId id, Time deadline, OnReceipt done);

  // Transfers that never executed, and were taken in under an earlier admission or genesis file, or lost
  // their ids to another program. The ids are spent, so they block nothing. They stay in the outbox until
  // they are released or discarded.
  const std::map<TransferId, Transfer>& held() const { return held_; }
  // Pays them under new ids, as one call of transfer(). If one of them is itself a release, `recover` may
  // have executed what it replaced. Unless that is ruled out, `done` gets an error, and all of them stay
  // held.
  Expected<> release(std::span<const TransferId> ids, Time deadline, OnReleased done);
  // Releases them with the amount 0. Only the verdict on that keeps every copy of the outbox from paying
  // them. The reply for one that has a verdict under an earlier id is that verdict.
  Expected<> discard(std::span<const TransferId> ids, Time deadline, OnTransfers done);
  // Goes back through the transfers that this one has replaced, for one that has executed after all. `done`
  // may run at once, and gets an error if that cannot be told now.
  void find_earlier_verdict(TransferId id, Time deadline, OnEarlierVerdict done);
  // For a transfer that the outbox had forgotten, and whose entry `recover` then lost. The caller has seen
  // that its id is spent otherwise, and that it was never released. `done` is told `held` once it is in the
  // outbox.
  void hold_again(const Transfer& transfer, Time deadline, OnTransfer done);

  Expected<> balance(AccountId account, Time deadline, OnAccount done);
  // The balance, and the newest `lines` transfers that led to it. To turn the page, give an earlier reply's
  // `older` as `from`; any other position may yield another account's entry.
  Expected<> statement(AccountId account, std::size_t lines, Time deadline, OnAccount done,
                       Position from = no_position);
  // A header no older than this call. If the session turns out to have ended, `done` waits until another is
  // open, or there is a refusal().
  Expected<> fresh_header(Time deadline, OnHeader done);

  // Transfers without a last word yet, whether or not anybody still waits for them.
  std::size_t unsettled() const { return unsettled_.size(); }
  // Those of them that have these contents.
  std::vector<Transfer> find_unsettled(const Payment& payment) const;
  // Once started.
  TransferId next_id() const { return next_id_; }
  // Of the newest block that has answered it.
  Time ledger_time() const { return ledger_time_; }
  // A hint at why an answer has not come.
  std::string trouble() const;
  const Router& router() const { return router_; }
  // They expire on the gateway's thread.
  Deadlines& deadlines() { return deadlines_; }

  void on_door_up(DoorId door, const PublicKey& key) override { router_.on_door_up(door, key); }
  void on_door_down(DoorId door) override { router_.on_door_down(door); }
  void on_door_message(DoorId door, FromDoor message) override {
    tracer_.on_message(message);
    router_.on_door_message(door, std::move(message));
  }
  Time poll() override;

 private:
  using Attested = std::shared_ptr<const AttestedHeader>;
  using OnResult = std::function<void(const OperationResult&, const Attested&)>;

  // One call of transfer().
  struct Batch {
    std::vector<TransferReply> replies;
    std::size_t undecided = 0;
    OnTransfers done;  // empty once told
    Deadlines::Handle deadline;
    Time called;
  };

  using Asker = LookUps::Asker;
  using OnEntry = std::function<void(const ProvenEntry&, const AttestedHeader&)>;

  // The search for one id's entry in the journal.
  struct EntrySearch {
    TransferId id = 0;
    std::vector<Attested> headers;  // that it has been sought under, newest last
    Time began;
    Time renew_at;  // from when an empty reply leads to a newer header
    u64 query = 0;
  };

  struct Unsettled {
    Transfer transfer;
    std::shared_ptr<Batch> batch;  // none if recovered
    std::vector<Asker> askers;
  };

  // Any operation but an unsettled transfer.
  struct Ask {
    Operation operation;
    OnResult done;
    std::function<bool()> is_wanted;
  };

  void send_session_order();
  void note_ledger_time(const Answer& answer);
  void on_session_settled(const Attested& attested);
  void resolve_held();
  Expected<> check_can_pay(std::size_t payments) const;
  Expected<std::vector<Transfer>> take_held(std::span<const TransferId> ids);
  void replace(std::span<const Transfer> replaced, bool pays, Time deadline, OnTransfers done);
  void take_in(std::span<const Payment> payments, std::span<const Transfer> replaced, std::string_view key,
               Time deadline, OnTransfers done, OnSaved saved);
  void on_saved(const std::shared_ptr<Batch>& batch, Time deadline, const OnSaved& saved);
  void tell(Batch& batch);
  void on_transfer_result(TransferId id, const OperationResult& result, const Attested& attested);
  void settle_from_journal(TransferId id, Attested attested);
  void settle(TransferId id, const TransferReply& last_word);
  TransferReply reply_about(Transfer asked, const TransferReply& last_word) const;
  Expected<> inquire(TransferId id, const std::optional<Transfer>& contents, Time deadline, OnTransfer done);
  void share_look_up(TransferId id, const std::optional<Transfer>& contents, Asker asker);
  void ask_about(TransferId id, const std::optional<Transfer>& contents, OnTransfer found,
                 std::function<bool()> is_wanted);
  void find_verdict(TransferId id, Attested attested, OnTransfer found, std::function<bool()> is_wanted);
  void find_entry(TransferId id, Attested attested, OnEntry found, std::function<bool()> is_wanted);
  void renew(const std::shared_ptr<EntrySearch>& search, std::function<bool()> is_wanted);
  FindVerdict question_of(const EntrySearch& search) const;
  void continue_walk(AccountId account, std::shared_ptr<StatementWalk> walk,
                     std::shared_ptr<Waiter<std::optional<AccountReply>>> waiter);

  Expected<> check_room_to_ask();
  void ask(Ask ask);
  void hold_back();
  TransferId floor() const;
  void send_orders();
  void ask_apart_if_refused();
  bool send_order(bool is_passing = false);
  std::vector<TransferId> take_unsent(std::size_t most);
  Request sign(std::vector<Operation> operations);

  GatewayId id_;
  SigningKey key_;
  const Cluster& cluster_;
  Runtime& runtime_;
  Outbox& outbox_;
  GatewaySession session_;
  Tagger tagger_;
  GatewayTracer tracer_{runtime_};
  Router router_;
  Deadlines deadlines_;
  LookUps look_ups_{runtime_, deadlines_};
  OnTransfer late_;
  std::shared_ptr<Waiter<std::optional<AttestedHeader>>> starting_;
  std::vector<std::pair<std::shared_ptr<Waiter<std::optional<AttestedHeader>>>, Attested>> awaiting_session_;
  bool is_started_ = false;
  TransferId next_id_ = 1;
  TransferId saved_below_ = 0;
  std::map<TransferId, Unsettled> unsettled_;
  std::map<TransferId, Transfer> held_;
  std::set<TransferId> released_;  // by this process, so perhaps not on disk yet
  std::deque<std::shared_ptr<Batch>> saving_;
  std::deque<TransferId> unsent_;  // saved, by increasing id
  bool is_paying_ = false;         // an order with transfers of the outbox awaits its answer
  std::deque<Ask> asks_;
  std::deque<Ask> asked_with_payments_;  // to be asked apart, if doors refuse those
  Time held_until_;
  Time ledger_time_;
};

}  // namespace keelhold
