#pragma once

#include "warden/pool.hpp"
#include "warden/roster_watch.hpp"

namespace keelhold {

// Keeps the seat filled, and replaces what fills it. It changes the state and sends nothing.
//
// A replica's disk is one of: the incumbent, which the roster names and which is always kept alive; the
// successor; an abandoned successor, which a signed handover may still seat; or passed by the roster.
class ReplicaKeeper {
 public:
  ReplicaKeeper(const Cluster& cluster, const WardenSettings& settings, Runtime& runtime, WardenState& state,
                Pool& pool, const RosterWatch& watch);

  void decide();
  void begin_rebuild(std::string reason);

  // The handover to submit, if any.
  std::optional<HandoverOrder> handover() const;
  // Something waits for news of the roster.
  bool awaits_roster() const;

  void describe(WardenStatus& status) const;

 private:
  void follow_roster();
  void tend_incumbent(Disk& incumbent);
  std::optional<std::string> fault_of(const Disk& incumbent) const;
  Duration patience_for_handover() const;
  void resume(Disk& disk);

  void advance_rebuild(Rebuild& rebuild);
  bool may_start_successor(Rebuild& rebuild);
  void start_successor(Rebuild& rebuild);
  void tend_successor(Rebuild& rebuild, ReplicaDisk& successor);
  void abandon(Rebuild& rebuild, ReplicaDisk& successor, std::string_view why);
  bool has_drained(Rebuild& rebuild);

  void retire(ReplicaDisk& passed);
  void offer_segments(ReplicaDisk& passed);
  ReplicaDisk* heir_of(const ReplicaDisk& passed);

  const ReplicaReport* report_of(const Disk& disk) const;
  std::optional<Place> fresh_place() const;
  Duration ready_limit(const Rebuild& rebuild) const;
  Time next_turn(const Disk& incumbent) const;
  std::string rebuild_step(const Rebuild& rebuild) const;

  const WardenSettings& settings_;
  Runtime& runtime_;
  WardenState& state_;
  Pool& pool_;
  const RosterWatch& watch_;
  Schedule schedule_;
  Time opened_;
  std::optional<Time> incumbent_lost_;
};

}  // namespace keelhold
