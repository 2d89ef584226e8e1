#include "cluster/lossy_links.hpp"

#include <fmt/ranges.h>

#include <utility>

#include "base/rank.hpp"

namespace keelhold {
namespace {

// A transfer rests on dozens of packets, so at this rate the slowest 1% of transfers wait for a lost one.
constexpr double min_loss = 0.0005;
// Fewer may be one overflow of a queue.
constexpr u32 min_packets = 10;

double share(u32 part, u32 whole) {
  return part < min_packets ? 0 : static_cast<double>(part) / std::max(part, whole);
}

}  // namespace

bool shows_loss(const LinkObservation& link) {
  return std::max(share(link.lost, link.sent), share(link.out_of_order, link.received)) >= min_loss;
}

LossyLinks::LossyLinks(const std::map<Seat, Observations>& observers, const Thresholds& thresholds)
    : observers_(observers), f_(thresholds.f()) {}

LinkObservation LossyLinks::seen(Seat by, Seat peer) const {
  const auto found = observers_.find(by);
  return found != observers_.end() && by != peer ? found->second.links[peer] : LinkObservation{};
}

// Only the sender can tell a lost packet from one that was overtaken.
double LossyLinks::loss_between(Seat one, Seat other) const {
  const LinkObservation there = seen(one, other);
  const LinkObservation back = seen(other, one);
  return std::max(share(there.lost, there.sent), share(back.lost, back.sent));
}

std::vector<Seat> LossyLinks::lossy_peers(Seat seat) const {
  std::vector<Seat> peers;
  for (const auto& [peer, said] : observers_) {
    if (loss_between(seat, peer) >= min_loss && shows_loss(seen(seat, peer)) && shows_loss(seen(peer, seat)))
      peers.push_back(peer);
  }
  return peers;
}

bool LossyLinks::loses_widely(Seat seat) const {
  const auto shows_any = [](const LinkObservation& link) { return link.lost > 0 || link.out_of_order > 0; };
  const auto loses = [&](const auto& peer) {
    return shows_any(seen(seat, peer.first)) && shows_any(seen(peer.first, seat));
  };
  return std::cmp_greater(std::ranges::count_if(observers_, loses), f_);
}

std::vector<Seat> LossyLinks::accusers(Seat seat) const {
  std::vector<Seat> peers;
  for (const auto& [peer, said] : observers_) {
    if (loss_between(seat, peer) >= min_loss && shows_loss(seen(peer, seat)) && lossy_peers(peer).empty())
      peers.push_back(peer);
  }
  return peers;
}

std::optional<double> LossyLinks::loss_of(Seat seat) const {
  std::vector<double> losses;
  for (const auto& [peer, said] : observers_) {
    if (peer != seat) losses.push_back(loss_between(seat, peer));
  }
  if (losses.size() <= f_) return std::nullopt;
  return nth_highest(std::move(losses), f_ + 1);
}

void LossyLinks::raise(Seat seat, std::vector<Alarm>& alarms) const {
  std::vector<Seat> peers = lossy_peers(seat);
  if (peers.size() <= f_) {
    // What is left is a link that neither end explains, and both are named. A seat's links do not all reach
    // the limit at once.
    std::erase_if(peers, [&](Seat peer) { return loses_widely(peer); });
    if (std::vector<Seat> others = accusers(seat); others.size() > f_) peers = std::move(others);
  }
  if (peers.empty()) return;
  double least = 1;
  for (const Seat peer : peers) least = std::min(least, loss_between(seat, peer));
  alarms.push_back(
      {"link_lossy", fmt::format("{:.2f}% of packets or more are lost between it and seat{} {}", 100 * least,
                                 peers.size() > 1 ? "s" : "", fmt::join(peers, ", "))});
}

}  // namespace keelhold
