#pragma once

// From the values that formats 1 and 2 stored to those that this release stores. Nothing here does I/O.

#include "format1/ending.hpp"
#include "ledger/open_pages.hpp"
#include "protocol/snapshot.hpp"
#include "protocol/upgrade.hpp"
#include "warden/shell/config.hpp"
#include "warden/state.hpp"

namespace keelhold {

struct FirstState {
  UpgradeTerms terms;
  Snapshot pages;
  format1::Journal journal;  // with the entries that the upgrade adds
};

// Over the segments before those whose roots the journal lists.
OpenPages stored_pages(const Cluster& cluster, const format1::Journal& journal);

// The same ending and time always give the same state, so each operator can check it alone.
Expected<FirstState> convert_state(const Cluster& cluster, format1::Ending ending, Time time);

// A warden keeps its term and its counters, and forgets its disks. `old` is nothing if it has lost its state,
// or never had one.
WardenState convert_warden(const Cluster& cluster, const WardenConfig& config, const UpgradeTerms& terms,
                           const std::optional<format1::WardenState>& old, Time now);

}  // namespace keelhold
