#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "history/chunk_cache.hpp"
#include "history/object.hpp"
#include "ledger/open_pages.hpp"
#include "protocol/history_messages.hpp"

namespace keelhold {

// Why a store could not give something.
struct Flaw {
  enum class Kind : u8 { absent, damaged, unreadable };

  Kind kind = Kind::absent;
  NodeId node;
  std::string cause;
};

template <class T = void>
using Stored = tl::expected<T, Flaw>;

tl::unexpected<Flaw> absent(const ObjectId& id);

// A node of which a store has all: a segment, or a page with its index.
struct Subtree {
  TreeNode node;
  RowSummary summary;
  bool rows_name_chunks = false;  // see StoredHistory::intact_part_of()
  bool lacks_rows = false;        // they were dropped to save memory, and must be read again
};

// Subtrees that do not overlap, the oldest first.
using Cover = std::vector<std::shared_ptr<const Subtree>>;

// The segment, or the page's index.
ObjectId object_with_rows(const TreeNode& node);

// The copy that stands for an object, which is the last before a gap in their numbers. It is the one that is
// scrubbed, and a repair takes the next number. So junk under any number is outdone by one repair.
const StoredCopy* current_copy(std::span<const StoredCopy> copies);

// Reads the journal out of a store, from whichever copies serve. Whatever it returns has been checked against
// the root that it was given, but see ChunkCheck. Every call blocks, and any thread may make it.
class StoredHistory {
 public:
  struct ChunkRun {
    std::vector<Bytes> chunks;  // each is empty if no copy has it
    std::optional<Flaw> flaw;   // of one of those
    std::vector<ChunkRemnant> remnants;
  };

  struct Findings {
    std::vector<FoundEntry> entries;  // each path ends at the root of a subtree of the cover
    u64 effort = 0;                   // chunks read
    std::optional<Flaw> flaw;
  };

  // How chunks() tells that a chunk is intact. A checksum will do where there is no other copy to choose, and
  // whoever gets the chunk hashes it anyway.
  enum class ChunkCheck : u8 { root, checksum };

  StoredHistory(TreeShape shape, StoreReader& store, ChunkCheck chunk_check = ChunkCheck::root)
      : shape_(shape), store_(store), chunk_check_(chunk_check) {}

  const TreeShape& shape() const { return shape_; }
  // For an operator's command, which asks only once. Otherwise a read that fails has tried only some of an
  // object's copies, and the next goes on with others.
  void try_every_copy() { tries_every_copy_ = true; }

  // Of the current copy. Only check() can tell whether the rows are true.
  Stored<RowSummary> summary(const TreeNode& node);
  // Of its chunks, or its children. If no header has them, they are derived from what is below. If that fails
  // too, `remnants` gets what there is, for mend_roots().
  Stored<std::vector<Digest>> roots(const TreeNode& node, std::vector<Bytes>* remnants = nullptr);
  // The chunks must exist. Those of a copy whose header is damaged cannot be checked, and are still returned.
  ChunkRun chunks(const TreeNode& segment, u64 first, u64 count);
  // Goes down from `top` to a node below it.
  Stored<TreeNode> descend(TreeNode top, NodeId wanted);

  // Lets look-ups find the intact chunks of a damaged segment, whatever has become of its rows.
  Subtree intact_part_of(const TreeNode& segment);

  Findings seek(const Cover& cover, const ChainFrom& chain);
  Findings seek(const Cover& cover, NumberIn wanted);
  Findings seek(const Cover& cover, const EntriesAt& run);

  // Reads all of the current copy, and derives its rows again: a segment's from its entries, and an index's
  // from its children's summaries. Returns the copy's name.
  Stored<ObjectName> check(const ObjectId& id);
  // What the index of this page must hold. Fails unless the store has every child.
  Stored<ObjectContents> index_contents(NodeId page, std::vector<Digest> children);

 private:
  using Reader = std::shared_ptr<const ObjectReader>;

  // A chunk that has its root, or one branch of it, and the way from there to the top.
  struct OpenChunk {
    Position first = no_position;
    Bytes bytes;
    std::vector<ByteView> entries;
    MerkleTree tree;
    MerklePath above;

    bool has(Position position) const { return position - first < entries.size(); }
    FoundEntry entry(u64 index) const;
  };

  // Of a binary search, which passes over the segments from the middle to `next` since they lack the stream.
  struct Bracket {
    SegmentNumber first = 0;
    SegmentNumber end = 0;
    SegmentNumber next = first + (end - first) / 2;
  };

  // A repair leaves the first copy where it is. Trying that one first saves a listing.
  enum class Order : u8 { first_copy_first, current_copy_first };
  using Choice = std::function<Expected<u64>(const ObjectReader&)>;

  Expected<Reader> open(const StoredCopy& copy);
  void forget(const StoredCopy& copy);
  // Until `use` succeeds.
  Stored<> try_copies(const ObjectId& id, Order order,
                      const std::function<Expected<>(const ObjectReader&)>& use);
  // Tries a few, from where the last call for that object ended.
  bool sweep(const ObjectId& id, std::span<const StoredCopy> copies,
             const std::function<bool(const StoredCopy&)>& works);
  Stored<ObjectReader> open_current(const ObjectId& id);
  std::vector<ObjectRemains> remains_of(const ObjectId& id);
  // Lists of their roots, by the names in the store. Zeros stand for a child that has no name, or no other.
  std::vector<std::vector<Digest>> named_children(NodeId page);
  std::vector<Bytes> remnants_of_roots(const TreeNode& node);
  void salvage_chunks(const TreeNode& segment, u64 first, ChunkRun& run);
  // With `only`, the result may be just the branch that has that position.
  Stored<OpenChunk> open_chunk(TreeNode top, Order order, const Choice& choose,
                               std::optional<Position> only = {});
  // Hashes the entries. False unless they are the ones under `root`.
  bool prove(OpenChunk& chunk, const Digest& root, std::optional<Position> only);
  // Each gives nothing if the cover lacks the chunk. They add to the effort and the flaw of `findings`.
  std::optional<OpenChunk> chunk_at(const Cover& cover, Position position, bool is_alone, Findings& findings);
  std::optional<OpenChunk> chunk_with(const Cover& cover, Stream stream, u64 number, Findings& findings);
  // Among the subtrees that lack their rows. A search that takes too long goes on at the next call.
  const Subtree* search_summaries(const Cover& cover, Stream stream, u64 number, Findings& findings);
  Findings follow(const Cover& cover, Position start, u32 max_count,
                  const std::function<Position(const FoundEntry&)>& next_after);

  TreeShape shape_;
  StoreReader& store_;
  ChunkCheck chunk_check_;
  std::atomic<bool> tries_every_copy_ = false;
  std::mutex mutex_;
  std::map<ObjectId, std::size_t> sweeps_;
  std::map<std::pair<Stream, u64>, Bracket> unfinished_searches_;
  std::map<StoredCopy, Reader> headers_;  // a cache, which check() and summary() bypass
  ChunkCache recent_chunks_;              // for a slow store; a directory has the kernel's
  ChunkCache branches_;                   // the roots of a proved chunk's branches
};

}  // namespace keelhold
