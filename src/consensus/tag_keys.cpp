#include "consensus/tag_keys.hpp"

#include <algorithm>
#include <utility>

namespace keelhold {
namespace {

constexpr u64 gateways_per_job = 64;
// A key takes 100 µs, and four threads derive them. So this allows for a tenth of their time.
constexpr Duration max_wait_per_gateway = 250us;

}  // namespace

bool TagKeys::authenticates(const Request& request, const Digest& digest) const {
  const auto* tagged = std::get_if<GatewayRequest>(&request);
  if (tagged == nullptr || tagged->command.gateway >= by_gateway_.size()) return false;
  const Shared& shared = by_gateway_[tagged->command.gateway];
  return shared.key && shared.gateway == tagged->command.key &&
         is_tagged(cluster_, *tagged, digest, identity_.seat(), *shared.key);
}

void TagKeys::prefetch_key_for(const Request& request) const {
  const auto* tagged = std::get_if<GatewayRequest>(&request);
  if (tagged == nullptr || tagged->command.gateway >= by_gateway_.size()) return;
  __builtin_prefetch(&by_gateway_[tagged->command.gateway]);
}

std::span<const GatewayId> TagKeys::gateways_with(const PublicKey& key) const {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return {};
  return found->second;
}

void TagKeys::sweep(u64 gateways, const KeyOf& key_of) {
  if (jobs_ > 0) return;
  if (by_gateway_.size() < gateways) by_gateway_.resize(gateways);
  if (whole_sweeps_left_ > 0) {
    --whole_sweeps_left_;
    expected_by_ = std::min(expected_by_, runtime_.now() + max_wait_per_gateway * static_cast<Duration::rep>(gateways));
    for (u64 first = 0; first < gateways; first += gateways_per_job) derive_from(first, gateways, key_of);
    warm_ = whole_sweeps_left_ == 0 && jobs_ == 0;
    return;
  }
  warm_ = true;
  if (next_ >= gateways) next_ = 0;
  derive_from(std::exchange(next_, std::min(next_ + gateways_per_job, gateways)), gateways, key_of);
}

void TagKeys::derive_from(u64 first, u64 gateways, const KeyOf& key_of) {
  Fresh fresh;
  for (auto gateway = static_cast<GatewayId>(first); gateway < std::min(first + gateways_per_job, gateways); ++gateway) {
    const auto key = key_of(gateway);
    if (key && *key != by_gateway_[gateway].gateway) fresh.emplace_back(gateway, Shared{*key});
  }
  if (fresh.empty()) return;
  ++jobs_;
  runtime_.run(
      Queue::bulk_read,
      [&cluster = cluster_, &own = identity_.key, fresh = std::move(fresh)]() mutable {
        for (auto& [gateway, shared] : fresh) shared.key = derive_tag_key(cluster, own, shared.gateway);
        return std::move(fresh);
      },
      [this](const Fresh& derived) { take(derived); });
}

void TagKeys::take(const Fresh& derived) {
  --jobs_;
  for (const auto& [gateway, shared] : derived) {
    if (const auto old = by_key_.find(by_gateway_[gateway].gateway); old != by_key_.end()) {
      std::erase(old->second, gateway);
      if (old->second.empty()) by_key_.erase(old);
    }
    by_key_[shared.gateway].push_back(gateway);
    by_gateway_[gateway] = shared;
  }
}

}  // namespace keelhold
