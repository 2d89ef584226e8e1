#include "consensus/tag_keys.hpp"

namespace keelhold {
namespace {

constexpr std::size_t gateways_per_sweep = 64;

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
  if (deriving_) return;
  if (by_gateway_.size() < gateways) by_gateway_.resize(gateways);
  if (next_ >= gateways) {
    next_ = 0;
    warm_ = true;
  }
  using Fresh = std::vector<std::pair<GatewayId, Shared>>;
  Fresh fresh;
  for (std::size_t count = 0; count < gateways_per_sweep && next_ < gateways; ++count, ++next_) {
    const auto key = key_of(next_);
    if (key && *key != by_gateway_[next_].gateway) fresh.emplace_back(next_, Shared{*key});
  }
  if (fresh.empty()) return;
  deriving_ = true;
  runtime_.run(
      Queue::bulk_read,
      [&cluster = cluster_, &own = identity_.key, fresh = std::move(fresh)]() mutable {
        for (auto& [gateway, shared] : fresh) shared.key = derive_tag_key(cluster, own, shared.gateway);
        return std::move(fresh);
      },
      [this](const Fresh& derived) {
        deriving_ = false;
        for (const auto& [gateway, shared] : derived) {
          if (const auto old = by_key_.find(by_gateway_[gateway].gateway); old != by_key_.end()) {
            std::erase(old->second, gateway);
            if (old->second.empty()) by_key_.erase(old);
          }
          by_key_[shared.gateway].push_back(gateway);
          by_gateway_[gateway] = shared;
        }
      });
}

}  // namespace keelhold
