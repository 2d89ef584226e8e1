#pragma once

#include <mutex>

#include "history/offer_result.hpp"
#include "history/stored_tail.hpp"
#include "ledger/journal.hpp"
#include "protocol/history_messages.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

struct TailOffer {
  JournalTop top;
  Bytes entries;  // all that its header has beyond the last segment
};

// The checker's part for the journal's tail. It takes one only under a header that f + 1 seats attest under
// live leases, and writes what the store lacks of it. It also reads the earlier parts back, the newest first,
// and writes again what is damaged. Any thread may use it.
class TailChecker {
 public:
  // So that a hostile vault cannot have an object written for each block.
  static constexpr Duration min_gap = 1s;

  TailChecker(const Cluster& cluster, StoreReader& reader, StoreWriter& writer)
      : reader_(reader), writer_(writer), verifier_(cluster) {}

  // Blocks. The offer is untrusted.
  OfferResult admit(const TailOffer& offer, Time now);

 private:
  // Nothing unless it is the header's.
  std::optional<Journal> proved_journal(const TailOffer& offer) const;
  TailPart part_of(const Journal& journal, u64 first, u64 end) const;
  // Sees to it that an intact part ends at `end`, and returns where that begins. It looks for none that ends
  // after `through`.
  tl::expected<u64, OfferResult> fill_to(const Journal& journal, u64 end, u64 through);

  StoreReader& reader_;
  StoreWriter& writer_;
  std::mutex mutex_;
  Verifier verifier_;
  Time last_offer_;
  std::optional<u64> stored_to_;
  u64 checked_from_ = 0;  // the parts from here on have been read back
};

}  // namespace keelhold
