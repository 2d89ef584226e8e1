#pragma once

// Tests a store as a backup. It needs no running cluster and no key, and vaults may be adding to the store.

#include "disaster/salvage.hpp"

namespace keelhold {

// Returns how many segments it has, of which it reads only the names. Fails at a gap, if its newest finished
// checkpoint is damaged or comes after a segment that it lacks, and if it has nothing to restore.
Expected<SegmentNumber> check_has_no_gap(const Cluster& cluster, StoreReader& store);

// Also restores the ledger from this store alone, as `recover` does, and writes nothing. `orders` names no
// disk and no seat. If it accepts lost history, a gap counts only after the newest checkpoint.
Expected<Salvaged> verify_store(const Cluster& cluster, StoreReader& store, SalvageOrders orders);

}  // namespace keelhold
