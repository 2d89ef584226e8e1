#include "sync/catch_up.hpp"

#include "consensus/cut.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr u64 blocks_ahead = 4 * CatchUp::blocks_per_reply;
constexpr Duration least_retry = 10ms;

}  // namespace

void CatchUp::on_decided(const Block& block) {
  if (block.height <= executed_ || block.epoch < epoch_) return;
  const auto [known, is_new] = decided_.try_emplace(block.height, block);
  // The earlier epoch ended below this height.
  if (!is_new && known->second.epoch < block.epoch) known->second = block;
  while (decided_.contains(decided_through_ + 1)) ++decided_through_;
}

void CatchUp::on_claim(const Lease& from, const Block& block) {
  if (block.height <= executed_ || block.height > executed_ + blocks_ahead) return;
  if (!is_well_formed(process_.cluster, block.tips)) return;
  if (const Block* known = decided(block.height); known != nullptr && known->epoch >= block.epoch) return;
  std::vector<Claim>& claims = claims_[block.height];
  claims.resize(process_.cluster.seats());
  const Digest digest = digest_of(block);
  claims[from.terms.seat] = {digest, from.terms.expires};
  // Only live leases count, or an attacker could gather f + 1 claims by taking one seat after another.
  const Time now = process_.now();
  const auto agreeing = std::ranges::count_if(
      claims, [&](const Claim& claim) { return claim.block == digest && now < claim.expires; });
  if (static_cast<std::size_t>(agreeing) >= process_.cluster.weak_quorum()) on_decided(block);
}

void CatchUp::on_executed(Height height, Epoch epoch) {
  batches_.on_executed(height);
  executed_ = height;
  decided_.erase(decided_.begin(), decided_.upper_bound(height));
  claims_.erase(claims_.begin(), claims_.upper_bound(height));
  if (epoch != epoch_) {
    epoch_ = epoch;
    std::erase_if(decided_, [&](const auto& entry) { return entry.second.epoch < epoch; });
    decided_through_ = height;
  }
  decided_through_ = std::max(decided_through_, height);
  while (decided_.contains(decided_through_ + 1)) ++decided_through_;
  behind_since_ = never;
}

const Block* CatchUp::decided(Height height) const {
  const auto found = decided_.find(height);
  return found != decided_.end() ? &found->second : nullptr;
}

Duration CatchUp::stuck_for() const {
  return behind_since_ == never ? Duration{} : process_.now() - behind_since_;
}

Time CatchUp::poll() {
  const Height peers_executed = peers_.executed();
  behind_since_ = peers_executed > executed_ ? std::min(behind_since_, process_.now()) : never;
  return std::min(fetch_blocks(peers_executed), batches_.poll(peers_executed, decided_through_));
}

Time CatchUp::fetch_blocks(Height peers_executed) {
  if (decided_through_ >= peers_executed || decided_through_ + blocks_per_reply > executed_ + blocks_ahead) {
    return never;
  }
  const Time now = process_.now();
  const Duration retry = least_retry + 2 * process_.gauge.delay();
  const bool reply_used_up = decided_through_ + 1 >= blocks_asked_from_ + blocks_per_reply;
  if (reply_used_up || blocks_asked_at_ + retry <= now) {
    blocks_asked_from_ = decided_through_ + 1;
    blocks_asked_at_ = now;
    peers_.send_to_all(FetchBlocks{blocks_asked_from_});
  }
  return blocks_asked_at_ + retry;
}

}  // namespace keelhold
