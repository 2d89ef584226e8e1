#include "attack/own_lane.hpp"

#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration door_empties_within = 100ms;

}  // namespace

OwnLane::OwnLane(Foothold& foothold)
    : foothold_(foothold), door_is_empty_at_(foothold.now() + door_empties_within) {}

void OwnLane::observe(const PeerMessage& message) {
  const Seat own = foothold_.seat();
  if (const auto* summary = as<SharedSummary>(message); summary && (*summary)->summary.epoch == epoch_) {
    executed_ = std::max(executed_, (*summary)->summary.lanes[own].first - 1);
  }
  const auto* attestation = as<Attestation>(message);
  if (attestation && attestation->block.epoch == epoch_ && own < attestation->block.tips.size()) {
    executed_ = std::max(executed_, attestation->block.tips[own].number);
  }
}

bool OwnLane::has_credit() {
  if (epoch_ != foothold_.report().epoch) {
    epoch_ = foothold_.report().epoch;
    end_ = {};
    executed_ = 0;
    unexecuted_bytes_.clear();
  }
  const SharedBatch& last = foothold_.last_batch();
  if (last && last->epoch == epoch_ && last->number > end_.number) end_ = {last->number, digest_of(*last)};
  std::erase_if(unexecuted_bytes_, [&](const auto& batch) { return batch.first <= executed_; });
  std::size_t bytes = 0;
  for (const auto& [number, size] : unexecuted_bytes_) bytes += size;
  return foothold_.now() >= door_is_empty_at_ && end_.number < executed_ + limits::lane_batches &&
         bytes < limits::lane_bytes;
}

SharedBatch OwnLane::next(const std::vector<Request>& requests) const {
  return make_batch({epoch_, foothold_.seat(), end_.number + 1, end_.digest}, requests);
}

void OwnLane::append(const SharedBatch& batch) {
  end_ = {batch->number, batch->digest()};
  unexecuted_bytes_.emplace_back(batch->number, batch->bytes());
  foothold_.whisper(batch);
}

}  // namespace keelhold::attack
