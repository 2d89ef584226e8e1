#pragma once

#include <set>

#include "warden/state_store.hpp"

namespace keelhold {

// Finds out which replicas' disks a new warden's predecessor had not given up, from the records that it left
// with the agents. The new warden's first record replaces those, so that waits until this is done.
//
// A seat is called whole only once the order to wipe a tainted disk is saved at most of the agents, and an
// agent that has met the new warden records nothing more of the old. So the latest record at most of the
// agents keeps no such disk. See spec/inheritance.pml.
class PredecessorReader {
 public:
  // It does nothing unless `state` is a later warden's first, as it was formatted.
  PredecessorReader(const WardenSettings& settings, Runtime& runtime, WardenLinks& links, Verifier& verifier,
                    WardenState& state);

  void on_report(HostId host, const WardenRecord& record);
  // True once the state has what it inherits, or the records have proved too few to tell.
  bool poll();

 private:
  void inherit(const WardenState& earlier);

  const WardenSettings& settings_;
  Runtime& runtime_;
  WardenLinks& links_;
  Verifier& verifier_;
  WardenState& state_;

  bool is_done_;
  std::set<HostId> heard_;
  std::set<HostId> with_record_;
  std::set<HostId> asked_;
  WardenRecord latest_;
  Time give_up_at_ = never;
};

}  // namespace keelhold
