#include "net/source_queue.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace keelhold {
namespace {

std::size_t levels_of(IpAddress ip) {
  return ip.is_v6() ? ip.v6().size() : sizeof(u32);
}

// Those of IPv6 count from 256, so that no network has addresses of both lengths.
u16 byte_of(IpAddress ip, std::size_t level) {
  return ip.is_v6() ? 256 + ip.v6()[level] : static_cast<u8>(ip.v4() >> (8 * (sizeof(u32) - 1 - level)));
}

}  // namespace

const SourceQueue::Network& SourceQueue::Network::heaviest_part() const {
  KEELHOLD_ASSERT(!parts.empty());
  // Of equals, the one that has held a place for longest. A newcomer then outlasts all that came before it.
  const auto rank = [](const auto& part) { return std::pair(part.second.size, ~part.second.first_id); };
  return std::ranges::max_element(parts, {}, rank)->second;
}

bool SourceQueue::Network::erase(IpAddress ip, std::size_t level, u64 id) {
  if (level == levels_of(ip)) {
    if (ids.erase(id) == 0) return false;
  } else {
    const auto part = parts.find(byte_of(ip, level));
    if (part == parts.end() || !part->second.erase(ip, level + 1, id)) return false;
    if (part->second.size == 0) parts.erase(part);
  }
  --size;
  return true;
}

void SourceQueue::insert(IpAddress ip, u64 id) {
  Network* network = &root_;
  for (std::size_t level = 0; level < levels_of(ip); ++level) {
    ++network->size;
    network = &network->parts.try_emplace(byte_of(ip, level), Network{.first_id = id}).first->second;
  }
  ++network->size;
  const bool is_new = network->ids.insert(id).second;
  KEELHOLD_ASSERT(is_new);
}

bool SourceQueue::erase(IpAddress ip, u64 id) {
  return root_.erase(ip, 0, id);
}

u64 SourceQueue::oldest_of_heaviest() const {
  KEELHOLD_ASSERT(!empty());
  const Network* network = &root_;
  while (!network->parts.empty()) network = &network->heaviest_part();
  return *network->ids.begin();
}

u64 SourceQueue::next_in_turn(Age age) {
  KEELHOLD_ASSERT(!empty());
  Network* network = &root_;
  while (!network->parts.empty()) {
    auto next = network->parts.upper_bound(network->last_served);
    if (next == network->parts.end()) next = network->parts.begin();
    network->last_served = next->first;
    network = &next->second;
  }
  return age == Age::oldest ? *network->ids.begin() : *network->ids.rbegin();
}

bool SourceQueue::is_outweighed(IpAddress ip) const {
  const Network* network = &root_;
  for (std::size_t level = 0; level < levels_of(ip) && network->size > 0; ++level) {
    const Network& heaviest = network->heaviest_part();
    const auto own = network->parts.find(byte_of(ip, level));
    if (own == network->parts.end()) return heaviest.size > 1;
    if (&own->second != &heaviest) return heaviest.size > own->second.size + 1;
    network = &heaviest;
  }
  return false;
}

}  // namespace keelhold
