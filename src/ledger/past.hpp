#pragma once

#include "ledger/ledger.hpp"

namespace keelhold {

// Invents transfers and settles them under the rules of format 1, a segment at a time, hashing nothing. A
// few accounts and gateways are far busier than the rest, and some transfers are declined.
class Past {
 public:
  static Expected<Past> begin(const Cluster& cluster, const HistoryPlan& plan);

  // The encodings of the next segment's entries, back to back.
  Bytes next_segment();

  // The ledger after the segments so far, which have these roots.
  Ledger finish(std::span<const PublicKey> gateway_keys, OpenPages pages) &&;

 private:
  struct Draft {
    JournalEntry entry;
    InstitutionId payer = 0;
  };

  struct Account {
    Amount balance = 0;
    Position newest_entry = no_position;
  };

  Past(const Cluster& cluster, const HistoryPlan& plan);

  void invent(Draft& draft);
  void settle(Draft& draft);
  u64 random();

  const Cluster* cluster_;
  Opening opening_;
  u64 segment_entries_;
  u64 random_state_;
  Time time_;
  Position position_ = 0;
  std::vector<Account> accounts_;
  std::vector<TransferId> next_ids_;  // by gateway
};

}  // namespace keelhold
