#pragma once

#include "ledger/ledger.hpp"

namespace keelhold {

// Makes a ledger from the opening and a journal alone, by executing again the order behind each entry. So no
// balance and no spent id is taken from any survivor, and a journal that breaks the rules gives another root.
class Reenactment {
 public:
  Reenactment(const Cluster& cluster, std::span<const PublicKey> opening_keys)
      : ledger_(Ledger::open(cluster, opening_keys)) {}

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

  Ledger ledger_;
  Time time_;
  u64 next_serial_ = 1;
};

}  // namespace keelhold
