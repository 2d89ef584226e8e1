#pragma once

// Payers of one book, a real ledger, and untrustworthy doors between them.

#include "client/core/book_payer.hpp"
#include "client/core/dated_key.hpp"
#include "fakes/fake_runtime.hpp"
#include "fakes/memory_files.hpp"
#include "ledger/test_ledger.hpp"

namespace keelhold::fakes {

// Of member 0. Its first gateway signs, unless a test says otherwise.
inline constexpr BookId test_book = 0;

struct DoorFaults {
  u64 withheld_percent = 0;  // of commands, results and pages: they take up to `max_withheld`
  Duration max_withheld = 2s;
  u64 replayed_percent = 0;    // of commands, and again of each copy
  u64 short_page_percent = 0;  // of pages
  bool loses_first_result = false;
  Duration copy_delay = 50ms;  // of the copy that is then answered
};

class PayerWorld {
 public:
  explicit PayerWorld(u64 ring, u64 seed = 0, LedgerVersion version = first_ledger_version);

  GatewayResult execute(const GatewayCommand& command);
  OperatorResult operate(const NumberedAction& action);
  void revoke(GatewayId gateway) { operate(RevokeGateway{gateway}); }
  void admit(GatewayId gateway) { operate(AdmitGateway{gateway, 0, TestLedger::public_key(gateway)}); }
  // Somebody else pays in the book, claiming to have read all of it.
  CallResult pay_directly(const std::string& key, std::vector<CallOperation> operations);
  void fill(std::size_t calls);
  // Keeps the first `steps` of the ledger. Then `unproved` adds to it, and the ids leap. No payer may be
  // running.
  void recover(std::size_t steps, const std::function<void()>& unproved = {});

  EntryPage page(const BookAfter& start, u16 count);
  // The first entry of each call that has the key.
  std::vector<Position> calls_with(const std::string& key) const;
  TransferId last_id() const { return ledger->state().books()[test_book].last_id; }

  Scheduler scheduler;
  std::optional<TestLedger> ledger;
  DoorFaults doors;
  Duration ledger_skew{};
  std::optional<Time> outbox_ended;  // readings then say that the book paid from an outbox until then

 private:
  void begin_block();
  void index_journal();
  Digest root_of(u64 begin, u64 end) const;

  MerkleTree tree_;
  std::map<TransferId, Position> by_last_id_;
  std::multimap<KeyDigest, Position> by_key_;
  u64 blocks_ = 0;
};

using Reply = std::shared_ptr<std::optional<PayAnswer>>;

struct ProcessOptions {
  PayerOptions payer{.ledger = TestLedger::ledger_id, .book = test_book};
  GatewayId signer = 0;
  Duration skew{};
};

// What it has handed to a door may still execute after it is gone.
class PayerProcess final : public LedgerLink {
 public:
  PayerProcess(PayerWorld& world, Files* files, const ProcessOptions& options = {});

  const Numbering& positions() const override { return world_.ledger->state().positions(); }
  bool has_room() const override { return in_flight_ < max_in_flight; }
  void send(u64 admissions, const CommandBody& body, OnResult done, GivesUp gives_up) override;
  void fetch(const BookAfter& start, u16 count, OnPage done) override;
  void fetch_while_wanted(const BookAfter& start, u16 count, OnPage done, GivesUp gives_up) override;

  void begin(PayRequest request, Duration timeout, BookPayer::OnAnswer done);
  Reply begin(PayRequest request, Duration timeout = 10s);
  PayAnswer wait_for(const Reply& reply);
  PayAnswer pay(PayRequest request, Duration timeout = 10s) {
    return wait_for(begin(std::move(request), timeout));
  }
  // Both run the world.
  void meet_cluster();
  void warm_up();
  void run_for(Duration duration);

  FakeRuntime runtime;
  BookPayer payer;
  Time cut_off_until;
  bool withholds_pages = false;
  std::pair<TransferId, TransferId> lost_ids;  // the first and the last. No page that has one comes
  std::size_t max_in_flight = 8;
  u64 commands = 0;  // with calls
  u64 pages = 0;
  u64 pages_given_up = 0;
  u64 entries = 0;
  std::vector<std::string> warnings;

 private:
  Duration delay();

  PayerWorld& world_;
  GatewayId signer_;
  std::size_t in_flight_ = 0;
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>();
};

// From account 0, which is member 0's.
CallOperation transfer_of(Amount amount);
inline PayRequest request_of(std::string key, Amount amount = 1) {
  return {.key = std::move(key), .operations = {transfer_of(amount)}};
}
std::string uuid_v7(Time date, u64 number);

}  // namespace keelhold::fakes
