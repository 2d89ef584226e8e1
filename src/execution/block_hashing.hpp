#pragma once

#include <deque>

#include "base/hash_many.hpp"
#include "execution/side_work.hpp"
#include "ledger/ledger.hpp"

namespace keelhold {

// Hashes a block's entries into the journal, and its results into their tree, as side work. Execution reads
// no hash of its own block, so it goes on meanwhile. Movable between blocks.
//
// The parts get shorter towards the block's end, since the executor waits for the last of them.
class BlockHashing {
 public:
  void begin_block(u64 operations);
  // The encoded result of the next request, which had so many operations.
  void add(ByteView result, u64 operations);

  bool is_part_due() const;
  // What has been added and written since the last part. `tree` and the journal are then the side work's.
  void put_aside(Ledger& ledger, MerkleTree& tree, SideWork& side);
  // Does the rest, and returns when all is hashed.
  void finish(Ledger& ledger, MerkleTree& tree, SideWork& side);

 private:
  // Its memory is used again in the next block.
  struct Part {
    Bytes entries;
    MessageList results;
    std::vector<Digest> leaves;

    void hash_into(Journal& journal, MerkleTree& tree);
  };

  Part& close_part(Ledger& ledger);

  std::deque<Part> parts_ = std::deque<Part>(1);
  std::size_t open_ = 0;  // the part that is being filled
  u64 operations_in_part_ = 0;
  u64 operations_left_ = 0;
};

}  // namespace keelhold
