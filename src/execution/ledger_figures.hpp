#pragma once

// Figures for operators. None is part of the state.

#include "ledger/ledger.hpp"
#include "protocol/ledger_report.hpp"

namespace keelhold {

struct EntryCounts {
  std::array<u64, std::variant_size_v<EntryTail>> by_type{};  // that were not declined
  u64 declined = 0;

  void add(const EntryCounts& more);
};

// Of the entries from `first` on. Those that have left the tail are in `sealed`.
EntryCounts count_entries(const Journal& journal, std::span<const SealedSegment> sealed, Position first);

LedgerReport report_of(const Ledger& ledger, const EntryCounts& counts);

}  // namespace keelhold
