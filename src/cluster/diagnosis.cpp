#include "cluster/diagnosis.hpp"

#include <fmt/ranges.h>

#include <map>
#include <set>

#include "base/rank.hpp"
#include "cluster/lossy_links.hpp"

namespace keelhold {
namespace {

// A time stands out if it is this many times the usual, and longer by a margin that users would notice.
constexpr Duration::rep slow_factor = 4;
constexpr Duration slow_margin = 25ms;
constexpr Duration unreached_after = 5s;
// With slower syncs, doors serve far less than a quota, and an ordinary load is throttled too.
constexpr Duration sync_that_throttles_all = 200ms;
// No sum of claimed times overflows.
constexpr Duration max_claim = 1h;

Duration bounded(Duration claim) {
  return std::clamp<Duration>(claim, 0s, max_claim);
}

bool stands_out(std::optional<Duration> time, std::optional<Duration> usual) {
  return time && usual && *time >= std::max(slow_factor * *usual, *usual + slow_margin);
}

std::string in_ms(std::optional<Duration> time) {
  return fmt::format("{:.0f} ms", 1000 * in_seconds(time.value_or(0s)));
}

bool has_voted_for(const SeatSurvey& seat, Duration length) {
  const ReplicaReport* voter = voter_of(seat);
  return voter != nullptr &&
         seconds_between(voter->first_vote.value_or(Time{}), seat.status.clock) >= in_seconds(length);
}

// What the seats' voting replicas say that they have seen of each other.
class Testimony {
 public:
  Testimony(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats) : f_(thresholds.f()) {
    for (const SeatSurvey& seat : seats) {
      const ReplicaReport* voter = voter_of(seat);
      if (voter == nullptr) continue;
      Observations& said = observers_[seat.status.seat] = voter->observations;
      said.peers.resize(seats.size());
      said.links.resize(seats.size());
    }
  }

  const std::map<Seat, Observations>& observers() const { return observers_; }

  SeatHealth about(Seat seat) const {
    const auto sync = [&](Seat /*observer*/, const Observations& said) {
      const std::optional<Duration> claim = said.peers[seat].sync;
      return claim ? std::optional(bounded(*claim)) : std::nullopt;
    };
    const auto behind = [&](Seat /*observer*/, const Observations& said) {
      return said.peers[seat].blocks_behind;
    };
    const auto silence = [&](Seat /*observer*/, const Observations& said) {
      return said.peers[seat].silent_for;
    };
    return {.sync = agreed<Duration>(seat, sync),
            .delay = std::max(delay_seen_in(seat), own_delay(seat)),
            .blocks_behind = agreed<u64>(seat, behind),
            .is_reached = agreed<Duration>(seat, silence) < unreached_after};
  }

  // By the others' word alone.
  std::optional<Duration> delay_seen_in(Seat seat) const {
    return agreed<Duration>(
        seat, [&](Seat observer, const Observations& said) { return delay_seen(observer, said, seat); });
  }

  // The (f + 1)th shortest, so that f liars cannot make the honest seats look slow by claiming to be quick.
  std::optional<Duration> usual(const std::vector<SeatHealth>& seats,
                                std::optional<Duration> SeatHealth::* time) const {
    std::vector<Duration> times;
    for (const SeatHealth& seat : seats) {
      if (const std::optional<Duration> one = seat.*time) times.push_back(*one);
    }
    if (times.size() <= f_) return std::nullopt;
    return nth_highest(times, times.size() - f_);
  }

 private:
  // The most that f + 1 other seats say.
  template <class Figure>
  std::optional<Figure> agreed(Seat seat, const auto& figure_of) const {
    std::vector<Figure> figures;
    for (const auto& [observer, said] : observers_) {
      if (observer == seat) continue;
      if (const std::optional<Figure> figure = figure_of(observer, said)) figures.push_back(*figure);
    }
    if (figures.size() <= f_) return std::nullopt;
    return nth_highest(std::move(figures), f_ + 1);
  }

  std::optional<Duration> own_delay(Seat seat) const {
    const auto found = observers_.find(seat);
    return found != observers_.end() ? std::optional(bounded(found->second.own_delay)) : std::nullopt;
  }

  static std::optional<Duration> beyond_network(const Observations& said, std::size_t seat) {
    const std::optional<Duration> round_trip = said.peers[seat].round_trip;
    if (!round_trip) return std::nullopt;
    return bounded(bounded(*round_trip) - bounded(said.links[seat].round_trip));
  }

  // To a starved replica every peer seems slow. So one whose own timers are late is not heard, and what any
  // other sees in all of its peers is taken for its own delay. A wait for a lost packet is nobody's.
  static std::optional<Duration> delay_seen(Seat observer, const Observations& said, Seat seat) {
    const std::optional<Duration> seen = beyond_network(said, seat);
    if (!seen || said.own_delay >= slow_margin || shows_loss(said.links[seat])) return std::nullopt;
    Duration own = *seen;
    for (std::size_t peer = 0; peer < said.peers.size(); ++peer) {
      if (peer != observer) own = std::min(own, beyond_network(said, peer).value_or(own));
    }
    return *seen - own;
  }

  std::size_t f_;
  std::map<Seat, Observations> observers_;
};

// A starved replica is also late to notice its syncs, and only the time beyond that is its disk's.
void raise_for_times(SeatHealth& seat, std::optional<Duration> usual_sync,
                     std::optional<Duration> usual_delay) {
  const bool is_starved = stands_out(seat.delay, usual_delay);
  if (is_starved) {
    seat.alarms.push_back(
        {"replica_starved", fmt::format("its replica takes {} to get to a message, and others take {}",
                                        in_ms(seat.delay), in_ms(usual_delay))});
  }
  if (stands_out(seat.sync, usual_sync) && (!is_starved || stands_out(seat.sync, seat.delay))) {
    seat.alarms.push_back({"disk_slow", fmt::format("its syncs take {}, and other seats' take {}",
                                                    in_ms(seat.sync), in_ms(usual_sync))});
  }
  if (const u64 behind = seat.blocks_behind.value_or(0); behind > 0)
    seat.alarms.push_back(
        {"replica_lagging", fmt::format("its replica is at least {} blocks behind", behind)});
}

// By seat: the others that it does not hear, and that do not hear it, though most seats hear both.
using CutLinks = std::vector<std::set<Seat>>;

CutLinks cut_links(const std::vector<SeatSurvey>& seats, const Testimony& testimony, const Diagnosis& found) {
  const auto misses = [&](Seat seat, Seat other) {
    return found.seats[seat].is_reached && has_voted_for(seats[seat], unreached_after) &&
           testimony.observers().at(seat).peers[other].silent_for >= unreached_after;
  };
  CutLinks cuts(seats.size());
  for (const auto& [seat, said] : testimony.observers()) {
    for (const auto& [other, answered] : testimony.observers()) {
      if (seat != other && misses(seat, other) && misses(other, seat)) cuts[seat].insert(other);
    }
  }
  return cuts;
}

// A quorum's seats must all hear each other. Without these, they do.
std::set<Seat> one_end_of_each(CutLinks cuts) {
  std::set<Seat> ends;
  while (true) {
    const auto worst = std::ranges::max_element(cuts, {}, [](const auto& peers) { return peers.size(); });
    if (worst == cuts.end() || worst->empty()) return ends;
    const auto seat = static_cast<Seat>(worst - cuts.begin());
    ends.insert(seat);
    worst->clear();
    for (std::set<Seat>& peers : cuts) peers.erase(seat);
  }
}

std::vector<MemberId> flooders_of(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats) {
  std::map<MemberId, std::set<Seat>> accusers;
  for (const SeatSurvey& seat : seats) {
    for (const EntryPoint& door : entry_points_of(seat)) {
      if (door.report.flooders.size() > max_flooders) continue;
      for (const MemberId member : door.report.flooders) accusers[member].insert(seat.status.seat);
    }
  }
  std::vector<MemberId> flooders;
  for (const auto& [member, by] : accusers) {
    if (by.size() >= thresholds.weak_quorum()) flooders.push_back(member);
  }
  return flooders;
}

}  // namespace

Diagnosis diagnose(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats) {
  const Testimony testimony(thresholds, seats);
  const LossyLinks links(testimony.observers(), thresholds);
  const int quorum = static_cast<int>(thresholds.quorum());
  Diagnosis found{.spare_seats = -quorum, .spare_healthy_seats = -quorum};
  for (const SeatSurvey& seat : seats) found.seats.push_back(testimony.about(seat.status.seat));
  const std::optional<Duration> usual_sync = testimony.usual(found.seats, &SeatHealth::sync);
  const std::optional<Duration> usual_delay = testimony.usual(found.seats, &SeatHealth::delay);
  const CutLinks cuts = cut_links(seats, testimony, found);
  const std::set<Seat> cut_off = one_end_of_each(cuts);
  for (const SeatSurvey& seat : seats) {
    SeatHealth& health = found.seats[seat.status.seat];
    // A new replica's own figure is partly from its time as a successor, which is busy by design.
    if (!has_voted_for(seat, std::chrono::seconds(observed_seconds)))
      health.delay = testimony.delay_seen_in(seat.status.seat);
    health.loss = links.loss_of(seat.status.seat);
    if (health.is_reached) {
      raise_for_times(health, usual_sync, usual_delay);
      links.raise(seat.status.seat, health.alarms);
    } else if (has_voted_for(seat, unreached_after)) {
      // Otherwise the silence was its predecessor's, or the warden has an alarm of its own.
      health.alarms.push_back(
          {"replica_unreached", "its replica says that it votes, but other seats have not heard it for 5 s"});
    }
    if (health.is_reached && voter_of(seat) != nullptr && !cut_off.contains(seat.status.seat)) {
      ++found.spare_seats;
      if (health.alarms.empty()) ++found.spare_healthy_seats;
    } else {
      found.missing.insert(seat.status.seat);
    }
    if (const std::set<Seat>& peers = cuts[seat.status.seat]; !peers.empty()) {
      health.alarms.push_back(
          {"replica_unreached", fmt::format("its replica has had no link to seat{} {} for 5 s",
                                            peers.size() > 1 ? "s" : "", fmt::join(peers, ", "))});
    }
  }
  // While the cluster itself is slow, a member may be throttled for no fault of its own.
  if (found.spare_healthy_seats >= 0 && usual_sync < sync_that_throttles_all)
    found.flooders = flooders_of(thresholds, seats);
  return found;
}

void add_alarms(const Diagnosis& diagnosis, std::vector<SeatSurvey>& seats) {
  for (SeatSurvey& seat : seats)
    std::ranges::copy(diagnosis.seats[seat.status.seat].alarms, std::back_inserter(seat.status.alarms));
}

Alarm alarm_for_flooder(MemberId member) {
  return Alarm{"member_flooding",
               fmt::format("member {} keeps sending more than its quota, and is throttled", member)};
}

}  // namespace keelhold
