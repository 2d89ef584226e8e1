#include "client/core/endpoint_discovery.hpp"

#include <utility>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::size_t most_leased_hosts = 3;

}  // namespace

void EndpointDiscovery::learn(const LeaseTerms& terms) {
  std::erase_if(leased_, [&](const auto& known) { return known.second == terms.addresses.door; });
  leased_.emplace_back(terms.expires, terms.addresses.door);
  std::ranges::sort(leased_);
  if (leased_.size() > (charter_.has_doors() ? limits::lanes_per_seat : most_leased_hosts))
    leased_.erase(leased_.begin());
}

void EndpointDiscovery::set_listed(std::vector<Address> doors) {
  if (doors == listed_) return;
  listed_ = std::move(doors);
  end_sweep();
}

std::vector<Address> EndpointDiscovery::plan_sweep() {
  std::vector<Address> hosts;
  for (const HostAddresses& host : charter_.entry_hosts()) hosts.push_back(host.door);
  for (const Address& door : listed_) {
    if (std::ranges::count(hosts, door) == 0) hosts.push_back(door);
  }
  // From a random one, so that a host that swallows connections does not hold up every gateway.
  if (!hosts.empty()) {
    std::ranges::rotate(hosts, hosts.begin() + static_cast<std::ptrdiff_t>(runtime_.random() % hosts.size()));
  }
  for (const auto& [expires, address] : leased_) {
    if (expires <= runtime_.now()) continue;
    std::erase(hosts, address);
    hosts.push_back(address);
  }
  // A seat has one replica, and the newest lease is the best guess. It may have many doors, and each must get
  // its share of the gateways, wherever the empty bays are.
  for (std::size_t left = charter_.has_doors() ? hosts.size() : 0; left > 1; --left)
    std::swap(hosts[left - 1], hosts[runtime_.random() % left]);
  // An address that the seat has given up may swallow connections.
  if (!listed_.empty())
    std::ranges::partition(hosts, [&](const Address& host) {
      const auto is_leased = [&](const auto& known) {
        return known.second == host && known.first > runtime_.now();
      };
      return std::ranges::count(listed_, host) == 0 && std::ranges::none_of(leased_, is_leased);
    });
  std::erase_if(passed_over_, [&](const Address& host) { return std::ranges::count(hosts, host) == 0; });
  for (const Address& host : passed_over_) {
    std::erase(hosts, host);
    hosts.insert(hosts.begin(), host);
  }
  return hosts;
}

void EndpointDiscovery::pass_over_last_host() {
  if (!last_greeted_) return;
  std::erase(passed_over_, *last_greeted_);
  passed_over_.push_back(*last_greeted_);
  end_sweep();
}

std::optional<Address> EndpointDiscovery::next() {
  if (successor_) return std::exchange(successor_, std::nullopt);
  if (!sweep_) sweep_ = plan_sweep();
  if (sweep_->empty()) return std::nullopt;
  const Address address = sweep_->back();
  sweep_->pop_back();
  return address;
}

}  // namespace keelhold
