#include "sync/log_replay.hpp"

namespace keelhold {

void LogReplay::poll(const BlockChain& executed, const BlockChain& logged,
                     std::span<const OrderingRecord> votes) {
  const Height next = executed.height + 1;
  const Log::StoredBlock* stored = log_.find(next);
  if (stored == nullptr) return fill_gap(executed, logged, votes);
  if (reading_ || read_.block.height == next) return;
  if (tried_ == next && runtime_.now() < retry_at_) return;
  reading_ = true;
  tried_ = next;
  retry_at_ = runtime_.now() + 10 * beat;
  runtime_.run(
      Queue::supply, [stored = *stored] { return stored.read(); },
      [this, stored = *stored](Expected<ExecutedBlock> result) {
        reading_ = false;
        // Even without its batches, which any one peer can supply.
        catch_up_.on_decided(stored.block);
        if (!result) return log_.on_read_failed(stored, result.error());
        read_ = std::move(*result);
      });
}

void LogReplay::fill_gap(const BlockChain& executed, const BlockChain& logged,
                         std::span<const OrderingRecord> votes) {
  const Log::StoredBlock* later = log_.find_above(executed.height);
  const BlockChain end = later != nullptr ? BlockChain{later->block.height - 1, later->chain_before} : logged;
  if (end.height <= executed.height || end.height > executed.height + LogGap::most_blocks) return;
  const Time now = runtime_.now();
  if (!gap_ || gap_->to() != end || (!gap_->is_known() && gap_->from() != executed)) {
    gap_.emplace(seats_, executed, end);
    ask_at_ = now + 2 * beat;  // usually f + 1 seats have the blocks, and CatchUp is quicker
  }
  if (now < ask_at_ || catch_up_.decided(executed.height + 1) != nullptr) return;
  ask_at_ = now + 2 * beat;
  offer_locked_blocks(votes);
  for (const auto& [id, peer] : peers_.all()) {
    const Height first = gap_->is_known() ? executed.height + 1 : gap_->wanted_from(peer.lease.terms.seat);
    if (peer.executed > executed.height) peers_.send(id, FetchBlocks{first});
  }
}

void LogReplay::offer_locked_blocks(std::span<const OrderingRecord> votes) {
  // A later lock on a height comes later in the list.
  std::map<Height, Block> locked;
  for (const OrderingRecord& record : votes) {
    if (const auto* lock = std::get_if<Lock>(&record)) locked[lock->block.height] = lock->block;
  }
  gap_->on_locked(locked);
  for (const auto& [height, block] : locked) {
    if (gap_->holds(block)) catch_up_.on_decided(block);
  }
}

void LogReplay::on_blocks(Seat from, const std::vector<Block>& blocks) {
  if (!gap_) return;
  for (const Block& block : blocks) gap_->on_offer(from, block);
  for (const Block& block : blocks) {
    if (gap_->holds(block)) catch_up_.on_decided(block);
  }
}

SharedBatch LogReplay::find(const Tip& tip) const {
  const auto found = std::ranges::find(read_.batches, tip.digest, &Batch::digest);
  return found != read_.batches.end() ? *found : nullptr;
}

}  // namespace keelhold
