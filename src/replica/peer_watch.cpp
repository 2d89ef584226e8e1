#include "replica/peer_watch.hpp"

#include <utility>

#include "base/rank.hpp"
#include "consensus/context.hpp"

namespace keelhold {
namespace {

// A disk that takes three seconds for a sync gives no more figures than this.
constexpr std::size_t min_figures = 3;

// The highest value that over half of the seconds with a figure have reached. Those from before this process
// began count as calm, or a slow start would look like lasting trouble.
template <class Figure>
std::optional<Figure> sustained(const auto& seconds, const auto& figure_of) {
  std::vector<Figure> figures;
  for (const auto& second : seconds) {
    if (const std::optional<Figure> figure = figure_of(second)) figures.push_back(*figure);
  }
  const std::size_t rank =
      std::max(min_figures, (figures.size() + observed_seconds - seconds.size()) / 2 + 1);
  if (figures.size() < rank) return std::nullopt;
  return nth_highest(std::move(figures), rank);
}

}  // namespace

void PeerWatch::Mean::add(Duration sample) {
  total += sample;
  ++count;
}

std::optional<Duration> PeerWatch::Mean::value() const {
  return count > 0 ? std::optional(total / count) : std::nullopt;
}

PeerWatch::PeerWatch(std::size_t seats, Time now)
    : last_answers_(seats),
      seconds_{Second{std::vector<PeerSecond>(seats)}},
      second_ends_(now + 1s),
      summary_{.peers = std::vector<PeerObservation>(seats)} {}

void PeerWatch::on_answer(Seat seat, Duration round_trip, Duration last_sync, Height executed) {
  PeerSecond& peer = seconds_.back().peers[seat];
  peer.round_trip.add(round_trip);
  // An idle replica repeats its last sync's time, which says nothing of its disk now.
  if (std::exchange(last_answers_[seat], {0s, last_sync}).sync != last_sync) peer.sync.add(last_sync);
  // Each second's last answer counts, so this is two seconds. A sound replica on a far site is a tenth of
  // that behind.
  const bool lags = seconds_.size() > 1 && executed < seconds_.rbegin()[1].executed;
  peer.blocks_behind = lags ? seconds_.back().executed.value - executed.value : 0;
}

void PeerWatch::on_beat(Time due, Height executed, Time now) {
  if (due != Time{}) seconds_.back().own_delay.add(now - due);
  // In beats, so that a pause of this process is not held against its peers.
  for (LastAnswer& answer : last_answers_) answer.age += beat;
  if (now < second_ends_) return;
  summarise();
  if (seconds_.size() == observed_seconds) seconds_.pop_front();
  seconds_.push_back({.peers = std::vector<PeerSecond>(last_answers_.size()), .executed = executed});
  second_ends_ = now + 1s;
}

void PeerWatch::summarise() {
  summary_.own_delay =
      sustained<Duration>(seconds_, [](const Second& one) { return one.own_delay.value(); }).value_or(0s);
  for (std::size_t seat = 0; seat < summary_.peers.size(); ++seat) {
    const auto round_trip = [&](const Second& one) { return one.peers[seat].round_trip.value(); };
    const auto sync = [&](const Second& one) { return one.peers[seat].sync.value(); };
    const auto blocks_behind = [&](const Second& one) { return one.peers[seat].blocks_behind; };
    summary_.peers[seat] = {sustained<Duration>(seconds_, round_trip), sustained<Duration>(seconds_, sync),
                            sustained<u64>(seconds_, blocks_behind).value_or(0)};
  }
}

Observations PeerWatch::observations() const {
  Observations all = summary_;
  for (std::size_t seat = 0; seat < all.peers.size(); ++seat)
    all.peers[seat].silent_for = last_answers_[seat].age;
  return all;
}

}  // namespace keelhold
