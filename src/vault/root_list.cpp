#include "vault/root_list.hpp"

#include <set>

#include "protocol/limits.hpp"

namespace keelhold {

std::optional<Digest> RootList::root(SegmentNumber number) const {
  if (number < range_.first || number >= known_below()) return std::nullopt;
  return roots_[number - range_.first];
}

void RootList::on_standing() {
  const auto claim = [](const Neighbour& neighbour) { return neighbour.sealed; };
  sealed_ = std::max(sealed_, neighbours_.reached_by(cluster_.weak_quorum(), claim));
}

void RootList::poll(Time now) {
  const SegmentNumber from = known_below();
  if (from >= std::min(range_.end, sealed_.value_or(0))) return;
  for (const auto& [peer, neighbour] : neighbours_.all()) {
    if (neighbour.sealed <= from) continue;
    Witness& witness = witnesses_[peer];
    if (!witness.said.empty() || (witness.asked_from == from && now < witness.ask_again)) continue;
    witness = {.asked_from = from, .ask_again = now + retry_gap};
    peers_.send_to(peer, HistoryMessage{FetchRoots{{from, range_.end}}});
  }
}

void RootList::on_roots(PeerId peer, const Roots& roots) {
  const auto witness = witnesses_.find(peer);
  if (witness == witnesses_.end() || roots.roots.size() > limits::roots_per_message) return;
  if (roots.first > known_below() || known_below() - roots.first >= roots.roots.size()) return;
  witness->second.said.assign(roots.roots.begin() + static_cast<std::ptrdiff_t>(known_below() - roots.first),
                              roots.roots.end());
  while (known_below() < range_.end) {
    const auto agreed = next_agreed();
    if (!agreed) return;
    roots_.push_back(*agreed);
    sealed_ = std::max(sealed_, std::optional(known_below()));
    for (auto& [other, each] : witnesses_) {
      if (!each.said.empty()) each.said.pop_front();
    }
  }
}

std::optional<Digest> RootList::next_agreed() const {
  std::map<Digest, std::set<Seat>> seats_by_root;
  for (const auto& [peer, witness] : witnesses_) {
    const Neighbour* neighbour = neighbours_.find(peer);
    if (witness.said.empty() || neighbour == nullptr || !neighbours_.is_live(*neighbour)) continue;
    std::set<Seat>& seats = seats_by_root[witness.said.front()];
    seats.insert(neighbour->seat);
    if (seats.size() >= cluster_.weak_quorum()) return witness.said.front();
  }
  return std::nullopt;
}

}  // namespace keelhold
