#include "execution/block_hashing.hpp"

#include "protocol/result.hpp"

namespace keelhold {
namespace {

// Fewer are hashed in about the time that a helper takes to wake.
constexpr u64 min_operations_per_part = 64;
// More would leave the core's cache before they are hashed.
constexpr u64 max_operations_per_part = 512;
// Whose memory is kept from block to block.
constexpr std::size_t max_idle_parts = 8;

}  // namespace

void BlockHashing::begin_block(u64 operations) {
  operations_left_ = operations;
}

void BlockHashing::add(ByteView result, u64 operations) {
  static constexpr std::array<u8, 1> separator{0};  // as in digest_of_encoding()
  parts_[open_].results.add({bytes_of(Result::domain), separator, result});
  operations_in_part_ += operations;
  operations_left_ -= std::min(operations, operations_left_);
}

// Hashing takes about two thirds as long as executing. So a helper is done with such a part in time for the
// next, and has little left when the block ends.
bool BlockHashing::is_part_due() const {
  return operations_left_ >= min_operations_per_part &&
         operations_in_part_ >=
             std::clamp(operations_left_ / 2, min_operations_per_part, max_operations_per_part);
}

void BlockHashing::put_aside(Ledger& ledger, MerkleTree& tree, SideWork& side) {
  side.post(
      [&part = close_part(ledger), &journal = ledger.journal(), &tree] { part.hash_into(journal, tree); });
  if (++open_ == parts_.size()) parts_.emplace_back();
}

void BlockHashing::finish(Ledger& ledger, MerkleTree& tree, SideWork& side) {
  side.finish();
  close_part(ledger).hash_into(ledger.journal(), tree);
  open_ = 0;
  if (parts_.size() > max_idle_parts) parts_.resize(max_idle_parts);
}

BlockHashing::Part& BlockHashing::close_part(Ledger& ledger) {
  Part& part = parts_[open_];
  part.entries = ledger.clearing().take_entries(std::move(part.entries));
  operations_in_part_ = 0;
  return part;
}

void BlockHashing::Part::hash_into(Journal& journal, MerkleTree& tree) {
  journal.append(entries);
  leaves.clear();
  results.hash_into(leaves);
  tree.append_all(leaves);
}

}  // namespace keelhold
