#include "history/neighbours.hpp"

#include "base/rank.hpp"

namespace keelhold {

void Neighbours::on_holdings(PeerId peer, const VaultHoldings& holdings) {
  const auto found = all_.find(peer);
  if (found == all_.end() || found->second.role != Role::vault) return;
  found->second.offered = holdings.offered;
  found->second.confirmed = {holdings.confirmed, holdings.also_confirmed};
}

void Neighbours::on_holdings(PeerId peer, const ArchiveHoldings& holdings) {
  const auto found = all_.find(peer);
  if (found == all_.end() || found->second.role != Role::replica) return;
  found->second.offered = holdings.offered;
  found->second.sealed = holdings.sealed;
  found->second.safe_below = holdings.safe_below;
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

std::optional<SegmentNumber> Neighbours::safe_below_by(std::size_t count) const {
  return reached_by(count, [](const Neighbour& neighbour) {
    return neighbour.sealed ? std::optional(neighbour.safe_below) : std::nullopt;
  });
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
