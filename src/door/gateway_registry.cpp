#include "door/gateway_registry.hpp"

#include <bitset>

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

// A faulty replica may send any number of indexes, and each would have all pages compared.
constexpr Duration agreement_gap = 10ms;
constexpr std::size_t fetches_max = 8;
constexpr Duration fetch_timeout = 250ms;

std::size_t pages_for(u64 gateways) {
  return (gateways + gateways_per_page - 1) / gateways_per_page;
}

}  // namespace

std::optional<AdmittedGateway> GatewayRegistry::find(GatewayId gateway) const {
  if (gateway / gateways_per_page >= pages_.size()) return std::nullopt;
  const auto& gateways = pages_[gateway / gateways_per_page].gateways;
  return gateway % gateways_per_page < gateways.size() ? gateways[gateway % gateways_per_page] : std::nullopt;
}

std::span<const GatewayId> GatewayRegistry::find(const PublicKey& key) const {
  const auto found = keys_.find(key);
  return found != keys_.end() ? found->second.one_of_each : std::span<const GatewayId>();
}

void GatewayRegistry::note_key(const AdmittedGateway& admitted, GatewayId gateway, bool has_it) {
  KeyUse& use = keys_[admitted.key];
  if (has_it) {
    use.gateways.emplace(admitted.institution, gateway);
  } else {
    use.gateways.erase({admitted.institution, gateway});
  }
  use.one_of_each.clear();
  for (auto next = use.gateways.begin(); next != use.gateways.end();
       next = use.gateways.upper_bound({next->first, ~GatewayId{0}}))
    use.one_of_each.push_back(next->second);
  if (use.gateways.empty()) keys_.erase(admitted.key);
}

void GatewayRegistry::on_index(PeerId from, Seat seat, RegistryIndex index) {
  if (index.pages.size() > pages_for(limits::gateways)) return;
  indexes_[from] = {std::move(index), seat};
  has_new_index_ = true;
}

// Each request is good for one reply, so a faulty replica cannot keep the door hashing.
void GatewayRegistry::on_page(PeerId from, RegistryPage page) {
  const auto asked = fetches_.find(page.number);
  if (asked == fetches_.end() || std::erase(asked->second.peers, from) == 0) return;
  Page& own = pages_[page.number];
  if (digest_of(page) != own.agreed) return;
  const auto note_keys = [&](bool have_them) {
    for (std::size_t index = 0; index < own.gateways.size(); ++index) {
      const auto gateway = static_cast<GatewayId>(page.number * gateways_per_page + index);
      if (own.gateways[index]) note_key(*own.gateways[index], gateway, have_them);
    }
  };
  note_keys(false);
  own.gateways = std::move(page.gateways);
  own.held = own.agreed;
  note_keys(true);
  fetches_.erase(asked);
  fetch_at_ = runtime_.now();
}

Time GatewayRegistry::poll() {
  const Time now = runtime_.now();
  if (has_new_index_ && agreed_last_ + agreement_gap <= now) {
    has_new_index_ = false;
    agreed_last_ = fetch_at_ = now;
    agree();
  }
  if (fetch_at_ <= now) fetch_at_ = fetch();
  return std::min(fetch_at_, has_new_index_ ? agreed_last_ + agreement_gap : never);
}

void GatewayRegistry::agree() {
  std::vector<std::size_t> sizes(cluster_.seats());
  for (const auto& [peer, index] : indexes_)
    sizes[index.seat] = std::max(sizes[index.seat], index.pages.size());
  pages_.resize(std::max({pages_.size(), pages_for(cluster_.genesis().opening.gateways),
                          nth_highest(std::move(sizes), cluster_.weak_quorum())}));
  for (u32 number = 0; number < pages_.size(); ++number) agree_on(number, pages_[number]);
  agree_on_operators();
}

void GatewayRegistry::agree_on_operators() {
  for (const auto& [peer, candidate] : indexes_) {
    std::bitset<limits::seats> with_version;
    std::bitset<limits::seats> with_delegation;
    for (const auto& [other, index] : indexes_) {
      if (index.version.value >= candidate.version.value) with_version.set(index.seat);
      if (index.delegation.value == candidate.delegation.value) with_delegation.set(index.seat);
    }
    if (with_version.count() >= cluster_.weak_quorum())
      ledger_version_ = std::max(ledger_version_, candidate.version.value);
    if (with_delegation.count() >= cluster_.weak_quorum() &&
        candidate.delegation.value.number > delegation_.number)
      delegation_ = candidate.delegation.value;
  }
}

// One honest replica that lags, and f that lie, can agree on an old page. But that replica's height is below
// the change, so the (f + 1)th highest height among those who list a digest tells the new page from the old.
void GatewayRegistry::agree_on(u32 number, Page& page) const {
  const auto lists = [number](const Index& index, const Digest& digest) {
    return number < index.pages.size() && index.pages[number] == digest;
  };
  std::vector<Digest> tried;
  for (const auto& [peer, candidate] : indexes_) {
    if (number >= candidate.pages.size()) continue;
    const Digest& digest = candidate.pages[number];
    if (std::ranges::count(tried, digest) > 0) continue;
    tried.push_back(digest);
    std::vector<std::optional<Height>> heights(cluster_.seats());
    for (const auto& [other, index] : indexes_) {
      if (lists(index, digest)) heights[index.seat] = std::max(heights[index.seat], {index.height});
    }
    const std::optional<Height> height = nth_highest(std::move(heights), cluster_.weak_quorum());
    if (!height || (page.agreed && *height <= page.agreed_at)) continue;
    page.agreed = digest;
    page.agreed_at = *height;
  }
}

Time GatewayRegistry::fetch() {
  const Time now = runtime_.now();
  const auto is_overdue = [&](const auto& entry) { return entry.second.deadline <= now; };
  if (std::ranges::any_of(fetches_, is_overdue))
    source_ = static_cast<Seat>((source_ + 1) % cluster_.seats());

  Time wake = never;
  bool has_all = true;
  for (u32 number = 0; number < pages_.size(); ++number) {
    const Page& page = pages_[number];
    has_all = has_all && page.held;
    if (page.held == page.agreed) fetches_.erase(number);
    if (page.held == page.agreed || (fetches_.size() >= fetches_max && !fetches_.contains(number))) continue;
    Fetch& asked = fetches_[number];
    if (asked.deadline <= now) {
      asked.deadline = now + fetch_timeout;
      if (const auto source = source_of(number)) {
        std::erase_if(asked.peers, [&](PeerId peer) { return peer == source || !indexes_.contains(peer); });
        asked.peers.push_back(*source);
        links_.send_to(*source, FetchRegistryPage{number});
      }
    }
    wake = std::min(wake, asked.deadline);
  }
  is_loaded_ = is_loaded_ || has_all;
  return wake;
}

// The first seat from `source_` on that lists the agreed digest.
std::optional<PeerId> GatewayRegistry::source_of(u32 number) const {
  std::optional<std::pair<std::size_t, PeerId>> best;
  for (const auto& [peer, index] : indexes_) {
    if (number >= index.pages.size() || index.pages[number] != pages_[number].agreed) continue;
    const std::pair<std::size_t, PeerId> rank{(index.seat + cluster_.seats() - source_) % cluster_.seats(),
                                              peer};
    if (!best || rank < *best) best = rank;
  }
  return best ? std::optional(best->second) : std::nullopt;
}

}  // namespace keelhold
