#include "attack/own_lane.hpp"

#include "consensus/cut.hpp"
#include "protocol/limits.hpp"

namespace keelhold::attack {
namespace {

// Above any run of the puppet's own writer, which starts one for each epoch and each forgery.
constexpr u32 first_attempt = 1'000'000;

}  // namespace

OwnLane::OwnLane(Foothold& foothold) : foothold_(foothold) {
  const LeaseTerms& terms = foothold.identity.lease.terms;
  end_ = {{terms.seat, terms.slot}, {terms.number, first_attempt}};
}

void OwnLane::observe(const PeerMessage& message) {
  if (const auto* results = as<BlockResults>(message); results != nullptr && foothold_.is_door()) {
    const ResultRange& range = results->range;
    if (range.epoch == epoch_ && range.last_batch.run == end_.run)
      executed_ = std::max(executed_, range.last_batch.number);
  }
  const auto* attestation = as<Attestation>(message);
  if (attestation == nullptr || attestation->block.epoch != epoch_) return;
  executed_ = std::max(executed_, tip_in(attestation->block.tips, end_.lane).number_in(end_.run));
}

bool OwnLane::has_credit() {
  if (epoch_ != foothold_.report().epoch) {
    epoch_ = foothold_.report().epoch;
    start_run();
  }
  std::erase_if(unexecuted_bytes_, [&](const auto& batch) { return batch.first <= executed_; });
  std::size_t bytes = 0;
  for (const auto& [number, size] : unexecuted_bytes_) bytes += size;
  return end_.number < executed_ + limits::lane_batches && bytes < limits::lane_bytes;
}

void OwnLane::start_run() {
  end_ = {end_.lane, {end_.run.lease, end_.run.attempt + 1}};
  executed_ = 0;
  unexecuted_bytes_.clear();
}

SharedBatch OwnLane::next(const std::vector<Request>& requests) const {
  return make_batch(header_after(epoch_, end_), requests);
}

void OwnLane::append(const SharedBatch& batch, std::optional<Seat> left_out) {
  end_ = batch->tip();
  unexecuted_bytes_.emplace_back(batch->number, batch->bytes());
  foothold_.whisper(batch);
  std::vector<PeerId> replicas;
  for (const auto& [peer, lease] : foothold_.peers()) {
    if (lease.terms.role == Role::replica && lease.terms.seat != left_out) replicas.push_back(peer);
  }
  foothold_.send(replicas, batch);
}

}  // namespace keelhold::attack
