#pragma once

#include <map>

#include "execution/block_chain.hpp"
#include "protocol/ordering_messages.hpp"

namespace keelhold {

// Blocks that this replica once executed, and that its log has lost. The log still has the chain on both
// sides of the gap. So a single peer can fill it: only the true blocks lead from the one digest to the other.
class LogGap {
 public:
  // It keeps a digest for each block and seat. Peers have a later checkpoint long before a gap is this long,
  // also with the largest state, whose checkpoints may be 900,000 blocks apart.
  static constexpr u64 most_blocks = 4'000'000;

  LogGap(Seat seats, BlockChain from, BlockChain to);

  const BlockChain& from() const { return from_; }
  const BlockChain& to() const { return to_; }
  // Some seat's blocks have led to the end, so the digest of each is known.
  bool is_known() const { return !known_.empty(); }
  // Until then, the next block that this seat must send.
  Height wanted_from(Seat seat) const { return from_.height + 1 + offers_[seat].blocks.size(); }

  void on_offer(Seat seat, const Block& block);
  // Blocks that this replica has locked. No peer may have executed the gap's last few, and these may be they.
  void on_locked(const std::map<Height, Block>& locked);
  bool holds(const Block& block) const;

 private:
  struct Offer {
    Digest chain{};
    std::vector<Digest> blocks;
  };

  BlockChain from_;
  BlockChain to_;
  std::vector<Offer> offers_;  // by seat, so that a liar spoils only its own
  std::vector<Digest> known_;
};

}  // namespace keelhold
