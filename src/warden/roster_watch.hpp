#pragma once

#include <map>
#include <utility>

#include "base/allowance.hpp"
#include "base/runtime.hpp"
#include "protocol/evidence.hpp"
#include "warden/links.hpp"

namespace keelhold {

// What a warden knows of the cluster. It probes every door and believes only what enough seats have signed.
class RosterWatch {
 public:
  RosterWatch(const Cluster& cluster, Seat seat, Runtime& runtime, WardenLinks& links);

  void on_standing(const Address& door, const DoorStanding& standing);
  void on_answer(const Address& door, const Answer& answer);

  // These are probed like the hosts in the genesis file, until the next call.
  void set_added_hosts(const std::vector<AddedHost>& hosts);
  // Probes what is due, more often while a handover is `awaited`. Returns when more will be.
  Time poll(bool awaited);
  // To every door that has answered lately.
  void send_to_doors(const ToDoor& message);
  void submit(const Request& request) { send_to_doors(Submit{request}); }

  // The newest that f + 1 seats were seen to attest. Doors may be withholding newer ones.
  const std::optional<BlockHeader>& header() const { return header_; }
  // When that last changed, or else when the watch began.
  Time advanced_at() const { return advanced_at_; }
  SegmentNumber sealed() const;
  // Since the last call, header() has moved to the other side of a fork. That takes more than f faulty seats.
  bool take_fork() { return std::exchange(has_seen_fork_, false); }

  // Has a read of the ledger ordered, under a nonce that is yet to be drawn. Once has_read() says so of the
  // number that this returns, header() covers every block that any honest replica had executed at the call.
  u64 read_ledger() { return reads_wanted_ = reads_begun_ + 1; }
  bool has_read(u64 number) const { return number <= reads_answered_; }

  // f + 1 seats have shown an attested header, in signed answer to a probe that was made since `time`.
  bool has_heard_since(Time time) const;

  // 2f + 1 seats have on disk a roster that is past `incarnation`.
  bool is_outlived(Incarnation incarnation) const;

  // Whether 2f + 1 other seats seem to serve. Doors may lie: this only decides how long to wait.
  bool others_can_commit() const;
  // The same, counting this seat too.
  bool can_commit() const;

  // What leases have shown of the wardens.
  Verifier& verifier() { return verifier_; }
  const Verifier& verifier() const { return verifier_; }

  bool has_evidence_against(Incarnation incarnation) const;
  std::vector<Equivocation> evidence() const;

 private:
  struct Door {
    Seat seat = 0;
    std::optional<Time> forget_at;   // for a door that the genesis file does not name
    bool is_added = false;           // it is not forgotten while a warden names it
    std::optional<Seat> shown_seat;  // whose replica last answered under a lease for this address
    Time probed;
    bool owes_answer = false;
    bool owes_result = false;
    // Probes repeat one nonce until it comes back, however long the round trip is.
    std::optional<u64> nonce;
    Time nonce_drawn;
    Time heard;  // from it, or of it
    Allowance headers{200ms};  // for checking those that it shows
  };

  struct SeatNews {
    Time serving;
    Time heard;
    Incarnation synced;  // who fills this warden's seat, on that seat's disk
    Time synced_until;
    Allowance hearsay{200ms};  // for checking the leases and the evidence that its doors pass on
  };

  std::optional<Seat> replaced_warden_in(const DoorStanding& standing) const;
  void learn_headers(const Address& door, Door& from, const DoorStanding& standing);
  void charge_for_headers(Door& from, u64 checks_before);
  bool learn_attested(const AttestedHeader& attested);
  void learn_synced(const SyncedHeader& synced);
  Time poll_read();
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
  bool has_seen_fork_ = false;
  u64 reads_wanted_ = 0;
  u64 reads_begun_ = 0;
  u64 reads_answered_ = 0;
  std::optional<Request> read_;  // the last that was begun, until it is answered
  Time read_sent_;
};

}  // namespace keelhold
