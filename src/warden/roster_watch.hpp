#pragma once

#include <map>

#include "base/runtime.hpp"
#include "protocol/evidence.hpp"
#include "warden/links.hpp"

namespace keelhold {

// What a warden knows of the cluster. It probes every door and believes only what enough seats have signed.
class RosterWatch {
 public:
  RosterWatch(const Cluster& cluster, Seat seat, Runtime& runtime, WardenLinks& links);

  void on_standing(const Address& door, const DoorStanding& standing);

  // Probes what is due, more often while a handover is `awaited`. Returns when more will be.
  Time poll(bool awaited);
  // To every door that has answered lately.
  void submit(const HandoverRequest& request);

  // The newest that f + 1 seats were seen to attest.
  const std::optional<BlockHeader>& header() const { return header_; }
  // When that last changed, or else when the watch began.
  Time advanced_at() const { return advanced_at_; }
  SegmentNumber sealed() const;
  // f + 1 seats have shown an attested header since `time`, so header() was not stale then.
  bool is_fresh_since(Time time) const;

  // 2f + 1 seats have on disk a roster that is past `incarnation`.
  bool is_outlived(Incarnation incarnation) const;

  // Whether 2f + 1 other seats seem to serve. Doors may lie: this only decides how long to wait.
  bool others_can_commit() const;

  // What leases have shown of the wardens.
  Verifier& verifier() { return verifier_; }
  const Verifier& verifier() const { return verifier_; }

  bool has_evidence_against(Incarnation incarnation) const;
  std::vector<Equivocation> evidence() const;

 private:
  struct Door {
    Seat seat = 0;
    std::optional<Time> forget_at;  // for a door that the genesis file does not name
    Time probed;
    bool owes_answer = false;
    Time heard;  // from it, or of it
  };

  struct SeatNews {
    Time serving;
    Time attested;
    Incarnation synced;  // who fills this warden's seat, on that seat's disk
    Time synced_until;
  };

  bool believes_replaced_warden(const DoorStanding& standing) const;
  void learn_attested(const AttestedHeader& attested, Seat from);
  void learn_synced(const AttestedHeader& synced);
  void learn_door(const Lease& lease);
  void learn_evidence(const Equivocation& evidence);

  const Cluster& cluster_;
  Seat seat_;
  Runtime& runtime_;
  WardenLinks& links_;
  Verifier verifier_;
  Evidence evidence_;
  std::map<Address, Door> doors_;
  std::vector<SeatNews> seats_;
  std::optional<BlockHeader> header_;
  Time advanced_at_ = runtime_.now();
};

}  // namespace keelhold
