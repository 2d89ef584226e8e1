#include "storage/log_gap.hpp"

#include <ranges>

namespace keelhold {

LogGap::LogGap(Seat seats, BlockChain from, BlockChain to)
    : from_(from), to_(to), offers_(seats, Offer{from.digest}) {
  KEELHOLD_ASSERT(from.height < to.height && to.height <= from.height + most_blocks);
}

void LogGap::on_offer(Seat seat, const Block& block) {
  if (is_known() || block.height != wanted_from(seat)) return;
  Offer& offer = offers_[seat];
  offer.chain = extend_chain(offer.chain, offer.blocks.emplace_back(digest_of(block)));
  if (block.height < to_.height) return;
  if (offer.chain == to_.digest) known_ = std::move(offer.blocks);
  offer = {from_.digest};
}

void LogGap::on_locked(const std::map<Height, Block>& locked) {
  for (Seat seat = 0; seat < offers_.size() && !is_known(); ++seat) {
    const std::ranges::subrange rest(locked.lower_bound(wanted_from(seat)), locked.upper_bound(to_.height));
    Digest chain = offers_[seat].chain;
    for (const auto& [height, block] : rest) chain = extend_chain(chain, digest_of(block));
    if (chain != to_.digest) continue;
    for (const auto& [height, block] : rest) on_offer(seat, block);
  }
}

bool LogGap::holds(const Block& block) const {
  return is_known() && block.height > from_.height && block.height <= to_.height &&
         known_[block.height.value - from_.height.value - 1] == digest_of(block);
}

}  // namespace keelhold
