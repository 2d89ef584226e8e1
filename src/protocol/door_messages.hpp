#pragma once

// Between a door and its callers: gateways, wardens and operators' tools. A caller believes only what it can
// verify. The rest is advice, which can cost a door its callers and nothing more.

#include "protocol/ballot.hpp"
#include "protocol/feed.hpp"
#include "protocol/proven_entry.hpp"

namespace keelhold {

// A gateway's request must come over a connection that proved the same key.
struct Submit {
  Request request;
};

// Asks for a DoorStanding. A warden draws `query` at random, since it is the nonce of the SyncedHeader.
struct Probe {
  u64 query = 0;
};

// Up to `count` entries of the account's statement, from `start` backwards, proved against the journal as
// it was at `journal_size`. Only for a gateway of the account's institution.
struct WalkAccount {
  u64 query = 0;
  GatewayId gateway = 0;
  AccountId account = 0;
  Position start = 0;
  u32 count = 0;
  u64 journal_size = 0;
  Signature signature{};
};

// The entry, of either format, that decided an id. Only for a gateway of the book's member.
struct FindVerdict {
  u64 query = 0;
  GatewayId gateway = 0;
  BookId book = 0;
  TransferId id = 0;
  u64 journal_size = 0;
  Signature signature{};
};

// A page of the gateway's member's format 3 entries, proved against a recent attested header. A query that
// does not wait is still held for a moment if no attested header covers its first entry yet.
struct ReadPage {
  // A waiting query's signature covers its sequence number only to a multiple of this. So a follower's
  // query_digest() seldom changes, and whoever remembers the last one need not sign or verify again.
  static constexpr SequenceNumber signed_span = 1024;

  u64 query = 0;
  PageQuery page;
  Signature signature{};
};

// Up to `count` entries from `start` on, for an auditor. Only for an operator's key. A reply never crosses a
// multiple of limits::entries_per_slice or the end of a segment, so ask for aligned runs, a few at a time.
struct ReadJournal {
  u64 query = 0;
  Position start = 0;
  u32 count = 0;
  // If given, the run ends there at the latest, and is proved against the journal as it was at that size.
  std::optional<u64> journal_size;
  Signature signature{};
};

// A door passes these on to a replica, which does not take the door's word for who asks. So each is signed by
// the key that the connection proved.
using HistoryQuery = std::variant<WalkAccount, FindVerdict, ReadJournal, ReadPage>;

// Nothing for an operator's query.
std::optional<GatewayId> gateway_of(const HistoryQuery& query);
// What is signed: all but the query's number and its signature. A door that asks again learns nothing that
// the asker did not ask for, beyond ReadPage::signed_span.
Digest query_digest(HistoryQuery query);
bool is_signed_by(const Cluster& cluster, const PublicKey& key, const HistoryQuery& query);

// From a warden, to a door that still shows endorsements under a replaced warden's leases. Otherwise a thief
// with the longest lease could spoil every attestation for those who know better.
struct ShowWardens {
  SignedWardenList wardens;
};

using ToDoor = std::variant<Submit, Probe, WalkAccount, FindVerdict, ReadJournal, ShowWardens, ReadPage>;

enum class DoorState : u8 {
  joining,  // not in the roster yet, or catching up
  open,
  leaving,  // still serves, but is about to be replaced: move to another door
  closed,   // replaced, or unfit to vote
};
constexpr DoorState highest(DoorState /*state*/) {
  return DoorState::closed;
}

// The first message on a connection, and sent again when `state` changes. A leaving door tells its callers a
// few at a time. The lease's key must be the key that the connection proved.
struct Greeting {
  Lease lease;
  DoorState state = DoorState::joining;
  // The keys of the roster's processes, by seat, for tags; zeros where unknown. When they change, a gateway
  // is greeted again along with an answer.
  std::vector<PublicKey> members;
  // From a leaving door: the one that takes its place. Gateways that follow it stay evenly spread.
  std::optional<Lease> successor;
  // What a request takes here when nothing queues, for a gateway that has had no answer yet. Zero if untold.
  Since<5, Duration> usual_wait;
};

// The newest header on one replica's own disk, as it tells one warden. Epochs and incarnations only grow, so
// a warden can count such headers from several seats even when their heights differ.
struct SyncedHeader {
  BlockHeader header;
  Endorsement endorsement;  // of synced_digest()
};

// An attestation signs the same header before it is on disk, so this claim has a domain of its own. The
// probe's number keeps a door from passing on what a replica said earlier, or to another warden.
Digest synced_digest(const BlockHeader& header, u64 probe);

struct DoorStanding {
  u64 query = 0;
  DoorState state = DoorState::joining;
  // The newest header that f + 1 seats attest: whether blocks advance. A faulty door may show an older one.
  std::optional<AttestedHeader> attested;
  // Only for wardens.
  std::optional<SyncedHeader> synced;
  // The replicas that this one is connected to.
  std::vector<Lease> replicas;
  // The doors' processes that it knows of, unchecked.
  std::vector<Lease> doors;
  // At most one for each seat. The accused will not tell its own warden, so every door does.
  std::vector<Equivocation> evidence;
  // How long requests wait at this door at present. A gateway gains nothing by moving to one that is no
  // quicker.
  Duration wait{};
};

enum class RefusalReason : u8 {
  busy,          // shed before any work: send it again later
  not_open,      // send it to another door
  not_admitted,  // an unknown or revoked key, or a bad signature
};
constexpr RefusalReason highest(RefusalReason /*reason*/) {
  return RefusalReason::not_admitted;
}

// This door will not answer the request. That is no verdict: it may have been, or yet be, executed.
struct Refusal {
  Digest request{};
  RefusalReason reason = RefusalReason::busy;
  // With `busy`: sending it to this door any sooner is useless. A door may lie, so callers cap it.
  Duration retry_after{};
};

// Answers WalkAccount or FindVerdict. It may stop short; empty means "not from here, not now".
struct Entries {
  u64 query = 0;
  std::vector<ProvenEntry> entries;
};

// Answers ReadJournal. It may stop short; empty means "not from here, not now".
struct JournalRun {
  u64 query = 0;
  Position start = 0;
  Bytes entries;  // their encodings, back to back
  // Of the first entry. Its upper part proves a whole slice, so a door that lies is found out at once.
  MerklePath path;
};

// Answers ReadPage.
struct PageReply {
  u64 query = 0;
  EntryPage page;
};

struct BriefAttestation {
  struct SeatSignature {
    Seat seat = 0;
    Signature signature{};
  };

  BlockHeader header;
  std::vector<SeatSignature> signatures;
};

// An Answer without the leases that its connection has carried already. Only the two ends of the connection
// see it, and no logic does: see brief_answers.hpp.
struct BriefAnswer {
  static constexpr codec::Version since_version = 5;

  Result result;
  u32 index = 0;
  MerklePath path;
  StageTimes stages;
  std::shared_ptr<const BriefAttestation> attested;
};

// A door that has a list of addresses sends it before its first greeting, so that a caller which was looking
// for another seat learns where that is.
using FromDoor = std::variant<Greeting, Answer, Refusal, DoorStanding, Entries, JournalRun, PageReply,
                              BriefAnswer, SignedAddressList>;

// "Not from here, not now."
FromDoor empty_reply_to(const HistoryQuery& query);

}  // namespace keelhold
