#pragma once

// Between a replica and a door, besides the door's lane. A replica trusts a door with nothing. A door
// believes what f + 1 seats say, and takes a single replica's word only where that replica is of its own
// seat.

#include "protocol/batch.hpp"
#include "protocol/door_messages.hpp"

namespace keelhold {

// Consecutive leaves of a block's tree of results. A block executes each lane's batches together, so one
// range usually holds all that a door is waiting for.
struct ResultRange {
  // The last of the lane's batches whose results these are.
  Epoch epoch;
  BatchId last_batch;
  u32 first = 0;
  u32 count = 0;
  Bytes results;      // their encodings, back to back. A door decodes only one replica's copy
  MerklePath border;  // see MerkleRange
};

// How long one batch took at each of a replica's stages.
struct BatchTimes {
  u64 number = 0;  // in the run of the range's last batch
  StageTimes stages;
};

// After a block, to each door that had requests in it. With an empty range it only tells a door of the
// header.
struct BlockResults {
  BlockHeader header;
  Signature signature{};  // of the header, under the lease of the link: the same as in an Attestation
  ResultRange range;
  std::vector<BatchTimes> times;  // unsigned, and only for traces
};

// The registry is the list of admitted gateways, in pages of this many.
inline constexpr u32 gateways_per_page = 1024;

struct RegistryPage {
  static constexpr std::string_view domain = "keelhold/registry-page";

  u32 number = 0;
  std::vector<std::optional<AdmittedGateway>> gateways;  // nothing for one that is revoked
};

// The digests of the registry's pages after that block. Sent when they change, and now and then.
struct RegistryIndex {
  Height height;
  std::vector<Digest> pages;
  // The ledger's, which say what operators may send, and who they are.
  Since<5, LedgerVersion> version;
  Since<5, Delegation> delegation;
};

struct FetchRegistryPage {
  u32 number = 0;
};

// Sent when it changes, and now and then.
struct ClusterNews {
  SignedWardenList wardens;
  // The next two are only for a door of the replica's own seat.
  Duration quorum_delay{};   // to reach a quorum, have them sync, and hear back
  std::vector<Lease> doors;  // that the replica has links to
  bool is_full = false;      // of history that too few vaults hold
};

// From a door to a replica of its own seat. The query's signature, not the door, says who asks.
struct ForwardedQuery {
  u64 caller = 0;  // the door's own number for the connection, which comes back in the reply
  PublicKey asker{};
  HistoryQuery query;
};

struct QueryReply {
  u64 caller = 0;
  std::variant<Entries, JournalRun, PageReply> reply;
};

using DoorLinkMessage = std::variant<BlockResults, RegistryIndex, FetchRegistryPage, RegistryPage,
                                     ClusterNews, ForwardedQuery, QueryReply>;

}  // namespace keelhold
