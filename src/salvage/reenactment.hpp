#pragma once

#include "ledger/ledger.hpp"

namespace keelhold {

// Makes a ledger from the opening and a journal alone, by executing again the order behind each entry. So no
// balance and no spent id is taken from any survivor, and a journal that breaks the rules gives another root.
class Reenactment {
 public:
  // The journal has only the first half of an admitted key. `last_seen`, which may be null, is asked for the
  // rest. Where it does not know, the gateway gets a key that nobody holds.
  Reenactment(const Cluster& cluster, std::span<const PublicKey> opening_keys, const Ledger* last_seen)
      : ledger_(Ledger::open(cluster, opening_keys)), last_seen_(last_seen) {}

  // Whole encodings, back to back, untrusted. After a failure the ledger is of no further use.
  Expected<> apply(ByteView entries);

  // For what follows the journal. The time stands in for the seats' clocks, so no order sets it back.
  void advance_to(Time time) { time_ = std::max(time_, time); }
  void execute(const OperatorOrder& order);

  Ledger& ledger() { return ledger_; }
  // No earlier than the last entry's.
  Time time() const { return time_; }
  u64 next_serial() const { return next_serial_; }

 private:
  void execute(const JournalEntry& entry);
  void execute_as_gateway(const JournalEntry& entry, TransferId floor, std::vector<Operation> operations);
  PublicKey key_admitted_by(const JournalEntry& entry) const;

  Ledger ledger_;
  const Ledger* last_seen_;
  Time time_;
  u64 next_serial_ = 1;
};

}  // namespace keelhold
