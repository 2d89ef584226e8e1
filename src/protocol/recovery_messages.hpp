#pragma once

// Attesting, catching up and state transfer. These count from any f + 1 seats under live leases.

#include "protocol/limits.hpp"
#include "protocol/ordering_messages.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// Sent to every replica after each block.
struct Attestation {
  BlockHeader header;
  Block block;
  Signature signature{};
};

struct CheckpointName {
  Height height;
  Digest manifest{};

  auto operator<=>(const CheckpointName&) const = default;
};

// The top of a checkpoint's hash tree. A piece is a run of pages.
struct Manifest {
  static constexpr std::string_view domain = "keelhold/manifest";

  Height height;
  std::vector<Digest> pieces;
};

// Sent on a beat. It doubles as the ping that the leader watch measures.
struct Standing {
  Time sent;
  std::optional<Height> executed;  // nothing while the sender has no state
  std::vector<CheckpointName> checkpoints;
  bool unfit = false;  // the sender has lost votes; only an alarm rests on this
};

struct Echo {
  Time sent;
  Duration sync_time{};  // of the sender's log or its witnesses, lately
  Duration last_sync{};  // the same of the latest alone; only an alarm rests on this
};

// Asks which blocks the peer has executed from `first` on. The link vouches for the reply.
struct FetchBlocks {
  Height first;
};

struct Blocks {
  std::vector<Block> blocks;
};

// Asks for the batches that executed blocks took in, from `first` on. Each block's come last to first, so
// that the block's tips, or a batch that came before, vouch for each. However large a block is, the asker can
// then keep a part of it, and ask anybody for the rest.
//
// In that order the batches are a stream, which is the same at every honest replica. A block takes up at
// least limits::least_block_bytes of it. The reply has the batches that begin in `length` bytes of the
// stream, from `offset` bytes beyond those that the asker has. So several seats can each be asked for another
// range.
struct FetchContents {
  Height first;
  u32 skip = 0;  // how many of that block's last batches the asker has
  u32 offset = 0;
  u32 length = limits::contents_reply_bytes;
  u8 slot = 0;  // tells apart the requests that are out to one seat

  bool operator==(const FetchContents&) const = default;
};

// The receiver finds each batch by its digest, so a reply may be cut anywhere.
struct Contents {
  std::vector<SharedBatch> batches;
  bool ends_reply = false;
  u8 slot = 0;  // as in the request
};

struct FetchManifest {
  CheckpointName checkpoint;
};

struct FetchPiece {
  CheckpointName checkpoint;
  u32 index = 0;
  Since<6, bool> takes_thinned;
};

struct Piece {
  CheckpointName checkpoint;
  u32 index = 0;
  Bytes bytes;
  Since<6, bool> is_thinned;  // see sync/thinning.hpp
};

// From a replica that cannot tell whether its seat was restored, to the other members of an open epoch.
struct CallRoll {
  static constexpr codec::Version since_version = 3;

  Epoch epoch;
  u64 round = 0;
  View wanted;  // from which it could vote; zero until enough have answered

  bool operator==(const CallRoll&) const = default;
};

// What a replica knows of the votes that its incarnation has cast.
enum class Memory : u8 { unsure, sure, lost };
constexpr Memory highest(Memory /*memory*/) {
  return Memory::lost;
}

// It goes back over the link that asked, and so to no later process.
struct RollAnswer {
  static constexpr codec::Version since_version = 3;

  Epoch epoch;
  u64 round = 0;
  Memory memory = Memory::unsure;
  View view;  // entered and saved
  Height executed;
  Digest chain{};  // of the BlockChain through `executed`
  std::vector<Lock> locks;
};

using RecoveryMessage = std::variant<Attestation, Standing, Echo, FetchBlocks, Blocks, FetchContents,
                                     Contents, FetchManifest, Manifest, FetchPiece, Piece, CallRoll, RollAnswer>;

}  // namespace keelhold
