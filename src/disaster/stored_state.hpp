#pragma once

#include "disaster/remains.hpp"
#include "execution/state_machine.hpp"

namespace keelhold {

struct StoredState {
  std::optional<StateMachine> state;
  u64 passed_over = 0;
  // Its store also has the top of the tree that the state names, down to the last segment.
  bool has_its_pages = false;
};

// From the newest checkpoint in that seat's stores that is intact, and all of whose segments have survived.
// It is only that seat's word. A failed read is a failure, so that the same stores always give the same
// state.
Expected<StoredState> newest_stored_state(const Cluster& cluster, const Remains& remains, Seat seat);

bool has_stored_checkpoint(const Remains& remains);

}  // namespace keelhold
