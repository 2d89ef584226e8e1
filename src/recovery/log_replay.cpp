#include "recovery/log_replay.hpp"

namespace keelhold {

void LogReplay::poll(Height executed) {
  const Height next = executed + 1;
  const Log::StoredBlock* stored = log_.find(next);
  if (stored == nullptr || reading_ || read_.block.height == next) return;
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

SharedBatch LogReplay::find(const Tip& tip) const {
  const auto found = std::ranges::find(read_.batches, tip.digest, &Batch::digest);
  return found != read_.batches.end() ? *found : nullptr;
}

}  // namespace keelhold
