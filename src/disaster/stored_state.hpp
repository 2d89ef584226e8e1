#pragma once

#include "disaster/trail.hpp"
#include "execution/state_machine.hpp"
#include "history/stored_checkpoint.hpp"

namespace keelhold {

struct StoredState {
  std::optional<StateMachine> state;
  u64 passed_over = 0;
  // One of the seat's stores also has the top of the tree that the state names, down to the last segment.
  bool has_its_pages = false;
};

// From the highest checkpoint in that seat's stores that is intact, and all of whose segments have survived
// or been given up: by `store accept`, or else with `accepts_loss`.
// It is only that seat's word. A failed read is a failure, so that the same stores always give the same
// state.
Expected<StoredState> newest_stored_state(const Cluster& cluster, const Remains& remains, Seat seat,
                                          Height min_height, bool accepts_loss = false);
Expected<StateMachine> restore_checkpoint(const Cluster& cluster, const RankedCheckpoint& checkpoint);
// How many entries each seat's stores have, if more than the trail: in that state, or by a tail that ends
// beyond it, the trail's and `recovered` entries. A store that cannot be read may have more.
std::map<Seat, Expected<u64>> stored_sizes(const Cluster& cluster, const Remains& remains, const Trail& trail,
                                           bool accepts_loss = false, u64 recovered = 0);
std::vector<StoreReader*> stores_of(const Remains& remains, Seat seat);

// Or may have one, since a store cannot be listed.
bool has_stored_checkpoint(const Remains& remains);

}  // namespace keelhold
