#pragma once

// A format 3 ledger with its journal and all that it was asked, for tests of the ledger and of its readers.

#include <map>

#include "ledger/clearing_ledger.hpp"
#include "protocol/feed.hpp"

namespace keelhold::fakes {

struct BlockStart {
  Time time;
  Time agreed;
  std::vector<Digest> batches;
};

struct Recovery {
  Time time;  // its date
};

using LedgerInput = std::variant<BlockStart, GatewayCommand, NumberedCommand, StopCommand, ClerkCommand,
                                 Recovery, Delegation, DelegatedCommand>;
using LedgerOutput = std::variant<std::monostate, GatewayResult, OperatorResult>;

LedgerOutput run_input(ClearingLedger& ledger, const LedgerInput& input);

Snapshot pages_of(ClearingLedger& ledger);
Snapshot pages_of(LedgerState& state);
Expected<ClearingLedger> ledger_from(const Snapshot& pages);

// With a right check digit.
RoutingNumber routing_of(MemberId member);
// A ledger looks only at an envelope's keys.
Envelope envelope_between(const PublicKey& payer, const PublicKey& payee);

// A ledger looks at no signature. Each number has other officers.
Delegation delegation_numbered(u8 number);

struct LedgerShape {
  // So account k and gateway k belong to member k % 3.
  Opening opening{.accounts = 12, .gateways = 6, .institutions = 3, .balance = 1000};
  u64 ring = limits::remembered_calls;
  LedgerVersion version = first_ledger_version;
};

class TestLedger {
 public:
  static constexpr Digest ledger_id{0x1e, 0xd6};
  static constexpr Time start{1'800'000'000s};

  struct Step {
    LedgerInput input;
    LedgerOutput output;
    u64 journal_size = 0;  // after it
  };

  // It has begun a block at `start`.
  explicit TestLedger(const LedgerShape& shape = {});

  static PublicKey public_key(GatewayId gateway) { return {1, static_cast<u8>(gateway)}; }
  std::vector<PublicKey> founding_keys() const;
  LedgerState first_state() const;

  LedgerOutput run(const LedgerInput& input);
  // Later by that much, by the seats' clocks.
  void block(Duration later = 1ms);

  // With an empty `key`, a new one. Its caller has read the whole book, unless the key has been used.
  Call call_of(BookId book, std::vector<CallOperation> operations, std::string key = {});
  // Under the gateway's present key and admission, with a new nonce.
  GatewayCommand command_of(GatewayId gateway, const CommandBody& body);

  GatewayResult execute(const GatewayCommand& command) { return std::get<GatewayResult>(run(command)); }
  CallResult call(GatewayId gateway, const Call& call);
  // In the gateway's own book.
  CallResult call(GatewayId gateway, const CallOperation& operation);
  ReadResult read(GatewayId gateway, const LedgerRead& read);
  // Each of the next three is given by those who are in force.
  OperatorResult numbered(const NumberedAction& action);
  OperatorResult stop(const StopAction& action);
  OperatorResult clerk(const ClerkAction& action);
  OperatorResult give(const LedgerInput& command) { return std::get<OperatorResult>(run(command)); }

  const LedgerShape& shape() const { return shape_; }
  ClearingLedger& ledger() { return ledger_; }
  const LedgerState& state() const { return ledger_.state(); }
  Time time() const { return ledger_.time(); }
  const std::vector<Step>& steps() const { return steps_; }
  const std::vector<Bytes>& journal() const { return journal_; }
  Entry entry(Position position) const { return entry_at(state().positions().index_of(position).value()); }
  Entry entry_at(u64 index) const { return decode_entry(journal_.at(index)).value(); }
  Entry last_entry() const { return entry_at(journal_.size() - 1); }
  const std::string& key_text(const KeyDigest& digest) const { return keys_.at(digest).text; }

  Digest journal_root() const { return root_of(0, journal_.size()); }
  // The member's whole feed, under a header that nobody has signed.
  EntryPage feed(MemberId member) const;

 private:
  struct Key {
    std::string text;
    TransferId read_to = 0;  // at its first use
  };

  template <class Command>
  OperatorResult give_in_force(const Command& command);
  Digest root_of(Position begin, Position end) const;

  LedgerShape shape_;
  ClearingLedger ledger_;
  Time agreed_ = start;
  u64 nonces_ = 0;
  std::map<KeyDigest, Key> keys_;
  std::vector<Step> steps_;
  std::vector<Bytes> journal_;
};

}  // namespace keelhold::fakes
