#pragma once

#include "client/core/book_payer.hpp"
#include "client/core/claim_budgets.hpp"
#include "client/core/dated_key.hpp"
#include "client/core/receipt.hpp"
#include "client/core/router_link.hpp"

namespace keelhold {

class FeedReader;

// One gateway, without any I/O: the HTTP service, the commands, `bench` and the simulator all run this. It
// keeps nothing that it cannot read again, so any number of processes may act as the same gateway.
//
//   BookPayer& payer = gateway.open_book({.book = 7});
//   ... poll until !payer.refusal() ...
//   payer.pay({.key = new_dated_key(runtime), .operations = {MakeTransfer{1, 2, 500}}}, deadline, done);
//
// Each read's `done` runs exactly once, later, on the gateway's thread, and may call the gateway again. It
// gets nothing that f + 1 seats have not attested. Nothing is sent before the next poll().
class Gateway final : public DoorLogic {
 public:
  // Everything passed by reference outlives the gateway.
  Gateway(GatewayId id, const SigningKey& key, Trust& trust, Runtime& runtime, DoorLinks& links);
  ~Gateway() override;

  // The payer of one book, which lasts as long as the gateway and is polled by it. `options.ledger` is filled
  // in. With no `files` its cache is in memory alone. Each book is opened at most once.
  BookPayer& open_book(PayerOptions options, Files* files = nullptr);
  // Null unless the book is open.
  BookPayer* payer(BookId book);

  // Whether a payment would execute in time. Doors may refuse those while they take reads. It writes nothing.
  void probe_payments(Time deadline, std::function<void(bool)> done);

  // 1 to 1,000 ordered reads, under a header that is no older than this call.
  void read(std::vector<LedgerRead> reads, Time deadline, OnRead<Readings> done);
  void balance(AccountId account, Time deadline, OnRead<AccountReply> done);
  // The balance, and the newest `lines` payments that led to it. To turn the page, give an earlier reply's
  // `older` as `from`; any other position may yield another account's entry.
  void statement(AccountId account, std::size_t lines, Time deadline, OnRead<AccountReply> done,
                 Position from = no_position);

  // The entry that used up the id, in any of the member's books. It may be a run of void ids. The book need
  // not be open. For a look-up by key, see BookPayer::find().
  void look_up(BookId book, TransferId id, Time deadline, OnRead<PlacedEntry> done);
  // The same for many ids of format 1, each from 1 to the book's Format1Book::last_id.
  void look_up_old(BookId book, std::span<const TransferId> ids, Time deadline,
                   OnRead<std::map<TransferId, ProvenEntry>> done);
  // It is `not_found` if it is missing, in format 1, or does not name this member.
  void entry_at(Position position, Time deadline, OnRead<PageEntry> done);

  // As look_up(), with this member's side open.
  void receipt(BookId book, TransferId id, Time deadline, OnRead<Receipt> done);
  // As entry_at(), for either party, with both sides sealed.
  void receipt_at(Position position, Time deadline, OnRead<Receipt> done);

  // The next 1 to `limit` entries of the member's feed; `limit` is 1 to PageQuery::max_entries. If
  // `wait_until` has passed, fewer than `limit` are all that there were at this call. Otherwise it answers as
  // soon as there is one. None proves that there was none by `wait_until`, which must be before `deadline`.
  void events(const FeedCursor& after, u16 limit, Time wait_until, Time deadline, OnRead<FeedEvents> done);

  GatewayId id() const { return link_.id(); }
  // Known once a read has been answered, or a book is ready.
  std::optional<MemberId> member() const { return link_.member(); }
  // A hint at why an answer has not come.
  std::string trouble() const { return std::string(router().trouble()); }
  const Router& router() const { return link_.router(); }
  // They expire on the gateway's thread.
  Deadlines& deadlines() { return deadlines_; }
  // How long pages may still wait for each member's returns that prove untrue: see returns.hpp.
  ClaimBudgets& claim_budgets() { return claim_budgets_; }
  // While a payment's `done` runs: where its time went since `called`. Null unless a door sampled it.
  std::shared_ptr<const Trace> trace_of_call(Time called) const {
    return link_.tracer().trace_of_call(called);
  }

  void on_door_up(DoorId door, const PublicKey& key) override { link_.router().on_door_up(door, key); }
  void on_door_down(DoorId door) override { link_.router().on_door_down(door); }
  void on_door_message(DoorId door, FromDoor message) override {
    link_.tracer().on_message(message);
    link_.router().on_door_message(door, std::move(message));
  }
  Time poll() override;

 private:
  using OpenBook = std::pair<BookId, std::unique_ptr<BookPayer>>;

  template <class Value, class Then>
  void read_then(std::vector<LedgerRead> reads, Time deadline, OnRead<Value> done, Then then);
  template <class Value, class Make>
  void find_at(Position position, Time deadline, OnRead<Value> done, Make make);
  Time poll_senders();

  const Cluster& cluster_;
  Runtime& runtime_;
  RouterLink link_;
  Deadlines deadlines_;
  ClaimBudgets claim_budgets_{runtime_};
  std::vector<OpenBook> payers_;
  std::size_t turn_ = 0;              // the payer that sends first; after the last come the reads
  std::unique_ptr<FeedReader> feed_;  // made on first use
  bool has_probe_failed_ = false;     // and none has executed since
};

}  // namespace keelhold
