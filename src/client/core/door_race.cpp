#include "client/core/door_race.hpp"

namespace keelhold {
namespace {

constexpr u64 requests_per_race = 40;
// Enough for the first door's usual wait to be mostly news.
constexpr u64 requests_after_dawdle = 6;
constexpr Duration least_race_gap = 1s;
// A gateway that hardly sends, or makes one payment and ends, is not worth a trial of each new door.
constexpr u64 least_requests_per_trial = 10;
constexpr Duration least_margin = 4ms;
constexpr Duration least_sample_timeout = 1s;
// A lost race adds two and any other takes one away, so a door cannot hide by being slow only half the time.
constexpr u32 suspicion_per_loss = 2;
constexpr u32 suspicion_to_shun = 6;
constexpr u32 dawdles_to_shun = 3;
constexpr u32 races_per_second_door = 12;
constexpr int slowdown_per_second_door = 4;

bool is_clearly_slower(Duration took, Duration other_took) {
  return took > other_took + std::max(least_margin, other_took / 2);
}

}  // namespace

DoorRace::DoorRace(Runtime& runtime, Doors& doors, Patience& patience)
    : runtime_(runtime),
      doors_(doors),
      patience_(patience),
      requests_until_next_(runtime.random() % requests_per_race) {}

bool DoorRace::wants_sample(Duration patience) {
  if (requests_until_next_ > 0) --requests_until_next_;
  const bool wants_trial = ++requests_since_last_ >= least_requests_per_trial && doors_.unproven();
  if (race_) return false;
  // A door that creeps up on the bound stretches it, so each stretch must be borne out by the other door.
  const bool stretched = patience_at_last_ && patience > *patience_at_last_ * 3 / 2;
  const bool is_due = (requests_until_next_ == 0 || wants_trial) && runtime_.now() >= earliest_next_;
  const bool wanted = suspicion_ > 0 || stretched || is_due;
  patience_at_last_ = wanted ? patience : std::min(patience, patience_at_last_.value_or(patience));
  return wanted;
}

std::optional<DoorId> DoorRace::rival_of(DoorId first) const {
  if (const auto unproven = doors_.unproven()) return unproven;
  const std::vector<DoorId> warm = doors_.warm_beside(first);
  return warm.empty() ? std::nullopt : std::optional(warm[races_ % warm.size()]);
}

void DoorRace::start(DoorId first, const Digest& request, std::size_t operations, DoorId second,
                     const Digest& sample) {
  const Time now = runtime_.now();
  race_ = Race{now, Patience::allowance(operations), patience_.usual(), {first, request}, {second, sample}};
  requests_until_next_ = requests_per_race / 2 + runtime_.random() % requests_per_race;
  requests_since_last_ = 0;
  earliest_next_ = now + least_race_gap;
}

bool DoorRace::is_sample(DoorId door, const Digest& digest) const {
  return race_ && !race_->second.took && race_->second.door == door && race_->second.request == digest;
}

void DoorRace::on_sample_answered() {
  race_->second.took = runtime_.now() - race_->started;
  if (race_->first.took) judge();
}

void DoorRace::on_answered(const Digest& request) {
  if (!race_ || race_->first.request != request) return;
  const Time now = runtime_.now();
  race_->first.took = now - race_->started;
  race_->sample_due = now + std::max(least_sample_timeout, 2 * *race_->first.took);
  if (race_->second.took) judge();
}

void DoorRace::judge() {
  const Race race = *std::exchange(race_, std::nullopt);
  if (!is_clearly_slower(*race.second.took, *race.first.took)) doors_.on_passed_trial(race.second.door);
  // Races under suspicion follow each other at once, and would all count the same past.
  if (suspicion_ == 0) {
    const bool dawdled = is_clearly_slower(race.usual - race.allowance, *race.second.took);
    dawdles_ = dawdled ? dawdles_ + 1 : 0;
    if (dawdled) {
      requests_until_next_ = requests_after_dawdle;
      earliest_next_ = {};
    }
  }
  patience_.check_against(*race.second.took + race.allowance);
  if (is_clearly_slower(*race.first.took - race.allowance, *race.second.took)) {
    suspicion_ += suspicion_per_loss;
  } else if (suspicion_ > 0) {
    --suspicion_;
  }
  if (suspicion_ >= suspicion_to_shun || dawdles_ >= dawdles_to_shun) {
    suspicion_ = dawdles_ = 0;
    doors_.shun(race.first.door);
    patience_.restart(*race.second.took);
  } else if (suspicion_ == 0 && dawdles_ == 0) {
    ++races_;
    if (doors_.may_all_be_in_faulty_seats() && wants_third_opinion(*race.second.took))
      doors_.rotate(race.second.door);
  }
}

// Two doors that creep together bear each other out. So another seat is asked now and then, and whenever
// samples have become several times slower, which in an overload happens only a few times.
bool DoorRace::wants_third_opinion(Duration sample_took) {
  quickest_sample_ = std::min(quickest_sample_.value_or(sample_took), sample_took);
  const bool has_slowed = sample_took > slowdown_per_second_door * std::max(*quickest_sample_, least_margin);
  if (has_slowed) quickest_sample_ = sample_took;
  return races_ % races_per_second_door == 0 || has_slowed;
}

void DoorRace::poll(WakeTime& wake) {
  if (!race_) return;
  wake.offer(race_->sample_due);
  if (runtime_.now() >= race_->sample_due) doors_.dismiss(std::exchange(race_, std::nullopt)->second.door);
}

}  // namespace keelhold
