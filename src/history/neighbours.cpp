#include "history/neighbours.hpp"

#include "base/rank.hpp"

namespace keelhold {

void Neighbours::on_standing(PeerId peer, const VaultStanding& standing) {
  const auto found = all_.find(peer);
  if (found == all_.end() || found->second.role != Role::vault) return;
  found->second.offered = standing.offered;
  found->second.range = standing.range;
  found->second.held = {standing.range.first, std::min(standing.held_below, standing.range.end)};
  found->second.also_held = standing.also_held;
}

void Neighbours::on_standing(PeerId peer, const ArchiveStanding& standing) {
  const auto found = all_.find(peer);
  if (found == all_.end() || found->second.role != Role::replica) return;
  found->second.offered = standing.offered;
  found->second.sealed = standing.sealed;
  found->second.safe_below = standing.safe_below;
}

const Neighbour* Neighbours::find(PeerId peer) const {
  const auto found = all_.find(peer);
  return found == all_.end() ? nullptr : &found->second;
}

std::vector<PeerId> Neighbours::ids() const {
  std::vector<PeerId> peers;
  peers.reserve(all_.size());
  for (const auto& [peer, neighbour] : all_) peers.push_back(peer);
  return peers;
}

SegmentNumber Neighbours::vouched_safe_below() const {
  return reached_by(weak_quorum_, [](const Neighbour& neighbour) { return neighbour.safe_below; })
      .value_or(0);
}

SegmentNumber Neighbours::held_elsewhere_below(Seat own, std::size_t count) const {
  std::vector<std::pair<Seat, SegmentRange>> claims;
  for (const auto& [peer, neighbour] : all_) {
    if (neighbour.seat != own && is_live(neighbour)) claims.emplace_back(neighbour.seat, neighbour.held);
  }
  std::ranges::sort(claims, {}, [](const auto& claim) { return claim.second.first; });
  std::vector<SegmentNumber> by_seat(seats_);
  for (const auto& [seat, held] : claims) {
    if (held.contains(by_seat[seat])) by_seat[seat] = held.end;
  }
  return nth_highest(std::move(by_seat), count);
}

Reputations::Reputations(const Cluster& cluster, Seat own_seat, Duration untried)
    : quorum_(cluster.quorum()), own_seat_(own_seat), untried_(untried), records_(2U * cluster.seats()) {}

Duration Reputations::expected(const Neighbour& source, Time now) const {
  const Record& record = records_[slot(source)];
  return now < record.until ? record.took : untried_;
}

void Reputations::on_answered(const Neighbour& source, Duration took, Time now) {
  // A slow answer counts in full at once, or a source that dawdles would be asked again meanwhile.
  records_[slot(source)] = {std::max(took, (expected(source, now) + took) / 2), now + memory};
}

void Reputations::on_failed(const Neighbour& source, Duration cost, Time now) {
  records_[slot(source)] = {std::min(expected(source, now) + cost, cost_of_a_lie), now + memory};
}

Duration Reputations::usual(Time now) const {
  std::vector<Duration> by_seat(records_.size() / 2);
  for (std::size_t seat = 0; seat < by_seat.size(); ++seat) {
    by_seat[seat] = expected({static_cast<Seat>(seat), Role::vault}, now);
  }
  return nth_highest(std::move(by_seat), quorum_);
}

Duration Reputations::cost(const Neighbour& source, Time now) const {
  const Duration time = expected(source, now);
  // Being near excuses only so much. A source that is slower still would win whenever the others are busy.
  const bool is_favoured = source.seat == own_seat_ && time <= other_seat_factor * usual(now);
  return (time + 1us) * (is_favoured ? 1 : other_seat_factor) *
         (source.role == Role::vault ? 1 : replica_factor);
}

}  // namespace keelhold
