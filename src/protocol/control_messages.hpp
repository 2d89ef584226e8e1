#pragma once

// Between a host agent and a process that it started, over the process's standard input and output. Each
// message is a u32 length and an encoding. The process exits when its input closes.

#include "base/wait_histogram.hpp"
#include "protocol/ballot.hpp"
#include "protocol/history_messages.hpp"
#include "protocol/ledger_report.hpp"
#include "protocol/observations.hpp"
#include "protocol/release.hpp"
#include "protocol/vault_report.hpp"
#include "protocol/witness_messages.hpp"

namespace keelhold {

// The process's first message, whose encoding never changes. The agent has named its own newest version in
// the argument --agent-version, and all that follows is in the newest that both speak.
struct Born {
  PublicKey key{};
  Release release;
};

// The answer to Born, once the warden has signed.
struct Grant {
  Lease lease;
  // No process of this incarnation has held a lease before, so an empty disk has forgotten nothing.
  bool first_start = false;
  VaultDuties vault;
  // For a replica's first start. It keeps them in its log, and they never change.
  std::vector<HostId> witnesses;
  // For a replica: see WardenSettings.
  u64 unsafe_history_bytes = 0;
  // Where else to look for replicas. The warden fills this in as it sends the grant, and does not save it.
  std::vector<AddedHost> added_hosts;
  // For a replica, and filled in likewise: where the witness of each replica or vault host of the seat is
  // now.
  std::vector<WitnessContact> witness_contacts;
  Since<5, SignedAddressList> addresses;  // likewise, for the process to show to gateways
};

// A handover is near: send the gateways away, a few at a time. Zero calls that off.
struct Drain {
  Duration within{};
  std::optional<Lease> successor;  // for a door's process: where its gateways should go
};

// For a replica that reports other contacts than the warden's configuration has, as when a host is replaced.
struct WitnessContacts {
  std::vector<WitnessContact> contacts;
};

// From the agent, after a grant: the `final_copy` of the last process that had a lease in this bay.
struct FinalCopy {
  Bytes outline;
};

// The operators' word that no disk of the seat has been set back. It holds for one process and is never
// stored, or a snapshot would bring it back.
struct DisksAreTrue {
  PublicKey process{};
};

enum class ReplicaPhase : u8 {
  fetching,     // a checkpoint
  catching_up,  // on blocks, or waiting for its witnesses or its roll call
  ready,        // follows the blocks with its state on disk, and awaits its handover
  voting,
  retired,  // a later incarnation fills the seat
  unfit,    // its log was lost or damaged: it will never vote, and must be replaced
};
constexpr ReplicaPhase highest(ReplicaPhase /*phase*/) {
  return ReplicaPhase::unfit;
}

// What a replica's archive says of the sealed segments in its state.
struct ArchiveReport {
  SegmentNumber sealed = 0;
  SegmentNumber safe_below = 0;  // a quorum of stores have held these
  // Every sealed segment from `safe_below` on is synced on this disk, so a predecessor's may be wiped.
  bool holds_the_rest = false;
  Since<4, bool> is_full;  // it keeps more unsafe history than its grant allows, and refuses transfers
};

// What a door has done since its process began. Nothing acts on it but `serving`.
struct DoorReport {
  WaitHistogram waits;  // from a request's arrival to its answer
  u64 shed = 0;         // requests that were refused as busy
  Duration waiting{};   // how long one request that is still unanswered has been
  // It admits gateways and can get their requests ordered, so its predecessor may be drained.
  bool serving = false;
  u32 callers = 0;
  std::optional<IpAddress> flooded_from;  // an address that floods its listeners with connections
  StageTotals stages;                     // of the requests that it has traced
  StageTotals slowest_stages;             // see StageCounter
  std::vector<u32> flooders;              // members: see ThrottledMembers
};

// Why a roll call has not ended. If it names no seat, it lacks only a change of view.
struct RollCallReport {
  Duration waited{};
  std::vector<Seat> absent;
  std::vector<Seat> ahead;  // these have executed blocks that the replica can neither verify nor find locked
  bool is_restored = false;  // a lock holds a vote of this seat's that its disks know nothing of

  bool names_a_seat() const { return !absent.empty() || !ahead.empty(); }
};

struct DiskReport {
  u32 bad_files = 0;  // logs and checkpoints that are damaged, or were unreadable at the start
  // Members of the roster, this one included, that say that they have lost votes.
  u32 unfit_seats = 0;
  std::vector<WitnessStatus> witnesses;
  bool lacks_witnesses = false;  // too few have answered for so long that it asks to be replaced
  bool lacks_copies = false;     // all have answered, and too few still have its votes
  bool is_known_old = false;     // a witness's copy rests on a block that the disk lacks
  // The outline of a copy that covers every vote that this process has sent, or ever will. It goes no further
  // than the agent, which does not read it.
  std::optional<Bytes> final_copy;
  // A decided block that it has long been unable to execute, for want of the block or its batches.
  std::optional<Height> missing_block;
  Since<3, bool> is_sure;                             // that it knows every vote of its incarnation
  Since<3, std::optional<RollCallReport>> roll_call;  // while that keeps it from voting

  // DisksAreTrue would let it go on.
  bool awaits_confirmation() const { return roll_call.value ? !roll_call.value->is_restored : lacks_copies && !is_known_old; }
};

struct ReplicaReport {
  ReplicaPhase phase = ReplicaPhase::fetching;
  Epoch epoch;
  View view;
  Seat leader = 0;
  Height executed;
  u64 journal_size = 0;
  u32 pieces_fetched = 0;
  u32 pieces_total = 0;
  u32 callers = 0;
  u64 view_changes = 0;
  std::vector<u64> leader_changes;  // by suspicion::Reason
  Duration leader_bound{};
  std::optional<Time> first_vote;
  ArchiveReport archive;
  std::vector<Equivocation> evidence;  // at most one for each seat
  DoorReport door;
  std::optional<IpAddress> flooded_from;  // an address that floods its listeners with connections
  DiskReport disk;
  Observations observations;
  LedgerReport ledger;
};

// Reports come ten times a second, and at once when a replica's phase changes.
using FromProcess = std::variant<Born, ReplicaReport, VaultReport, DoorReport>;
using ToProcess = std::variant<Grant, Drain, WitnessContacts, FinalCopy, DisksAreTrue>;

}  // namespace keelhold
