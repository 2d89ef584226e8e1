#pragma once

#include "warden/ready_deadline.hpp"
#include "warden/vault_keeper.hpp"

namespace keelhold {

// Keeps the seat filled, and replaces what fills it.
//
// A replica's disk is one of: the incumbent, which the roster names and which is always kept alive; the
// successor; an abandoned successor, which a signed handover may still seat; or passed by the roster.
class ReplicaKeeper : Keeper {
 public:
  using Keeper::Keeper;

  void decide();
  // For when the state is saved, and before anything is decided on it. True if that has changed the state.
  bool recall_forgotten_replicas(Duration max_lease);
  // Wipes a kept disk if a rebuild waits for a host, and nothing is lost by that.
  void make_room(const VaultKeeper& vault);
  void begin_rebuild(std::string reason);
  void confirm_disks();

  // The handover to submit, if any.
  std::optional<HandoverOrder> handover() const;
  // A rebuild waits for an empty host.
  bool lacks_host() const { return state_.rebuild && !state_.rebuild->successor && !fresh_place(); }
  // Something waits for news of the roster.
  bool awaits_roster() const;

  void describe(WardenStatus& status) const;

 private:
  void recall(const CopyOwner& owner, Duration max_lease);
  void take_as_seated(ReplicaDisk& replica, Duration max_lease);
  void stand_in_for_incumbent();
  void dispute_disks();
  void follow_roster();
  void tend_incumbent(Disk& incumbent);
  void watch_progress(const Disk& incumbent);
  std::optional<std::string> fault_of(const Disk& incumbent) const;
  Duration patience_for_handover() const;
  void resume(Disk& disk);

  void advance_rebuild(Rebuild& rebuild);
  bool may_start_successor(Rebuild& rebuild);
  void start_successor(Rebuild& rebuild);
  void tend_successor(Rebuild& rebuild, ReplicaDisk& successor);
  bool is_ready(const ReplicaReport* successor) const;
  void abandon(Rebuild& rebuild, ReplicaDisk& successor, std::string_view why);
  bool is_abandoned(const ReplicaDisk& replica) const;
  void tend_abandoned();
  bool may_commit_soon();
  bool has_drained(Rebuild& rebuild);
  bool claims_standstill() const;
  bool has_stood_still_for(Duration length) const;
  const RollCallReport* call_that_awaits_seats() const;
  void watch_roll_call();
  const RollCallReport* overdue_call() const;
  void describe_witnesses(const DiskReport& disk, std::vector<Alarm>& alarms) const;
  bool has_forgotten_incumbent() const;
  void check_claim_of_standstill();

  void retire(ReplicaDisk& passed);
  void offer_segments(ReplicaDisk& passed);
  ReplicaDisk* heir_of(const ReplicaDisk& passed);

  std::optional<Place> fresh_place() const;
  Time next_turn(const Disk& incumbent) const;
  std::string rebuild_step(const Rebuild& rebuild) const;

  Time opened_ = runtime_.now();
  std::optional<Time> incumbent_lost_;
  bool has_tried_incumbent_ = false;  // it has run, or been resumed, since this warden started
  Time abandoned_starting_;           // when an abandoned successor last was
  Time roll_answered_;                // since when its roll call has lacked only a change of view
  Time awaits_seats_since_ = never;   // in any process since the seat last voted
  std::optional<Height> must_reach_;  // attested when the successor was started, or first after that
  std::optional<u64> offer_read_;     // of the ledger, asked for when the successor was ready
  ReadyDeadline ready_deadline_;

  // How far the incumbent has come, while that is short of the attested header.
  struct Lag {
    Incarnation incarnation;
    Height executed;
    u32 pieces_fetched = 0;
    Time since;
    Time seen;

    bool is_stuck() const;
  };
  std::optional<Lag> lag_;

  // The latest read of the ledger that tests the replica's word that the cluster has stopped.
  u64 test_read_ = 0;
  Time test_read_asked_;
};

}  // namespace keelhold
