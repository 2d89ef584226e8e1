#include "client/core/host_search.hpp"

namespace keelhold {
namespace {

constexpr std::size_t most_leased_hosts = 3;
constexpr Duration first_short_rest = 200ms;
constexpr Duration longest_short_rest = 1500ms;
constexpr Duration first_long_rest = 4s;
constexpr Duration longest_long_rest = 30s;

}  // namespace

void HostSearch::learn(const LeaseTerms& terms) {
  std::erase_if(leased_, [&](const auto& known) { return known.second == terms.addresses.door; });
  leased_.emplace_back(terms.expires, terms.addresses.door);
  std::ranges::sort(leased_);
  if (leased_.size() > most_leased_hosts) leased_.erase(leased_.begin());
}

std::vector<Address> HostSearch::plan_sweep() {
  std::vector<Address> hosts;
  hosts.reserve(charter_.replica_hosts.size());
  for (const HostAddresses& host : charter_.replica_hosts) hosts.push_back(host.door);
  // From a random one, so that a host that swallows connections does not hold up every gateway.
  if (!hosts.empty()) {
    std::ranges::rotate(hosts, hosts.begin() + static_cast<std::ptrdiff_t>(runtime_.random() % hosts.size()));
  }
  for (const auto& [expires, address] : leased_) {
    if (expires <= runtime_.now()) continue;
    std::erase(hosts, address);
    hosts.push_back(address);
  }
  return hosts;
}

std::optional<Address> HostSearch::next() {
  if (!sweep_) sweep_ = plan_sweep();
  if (sweep_->empty()) return std::nullopt;
  const Address address = sweep_->back();
  sweep_->pop_back();
  return address;
}

void HostSearch::rest() {
  const Time now = runtime_.now();
  sweep_.reset();
  short_rest_ends_ = now + jittered(runtime_, doubled(first_short_rest, failures_, longest_short_rest));
  long_rest_ends_ = now + jittered(runtime_, doubled(first_long_rest, failures_, longest_long_rest));
  ++failures_;
}

}  // namespace keelhold
