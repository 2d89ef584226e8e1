#include "console/overview.hpp"

#include "base/rank.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

constexpr std::size_t most_text_bytes = 200;
constexpr std::size_t most_alarms = 64;
constexpr std::size_t most_disks = 256;

template <class Sequence>
void cut(Sequence& sequence, std::size_t most) {
  if (sequence.size() > most) sequence.resize(most);
}

void tame(DiskStatus& disk, std::vector<PoolHost>& hosts) {
  cut(disk.variant, most_text_bytes);
  if (disk.vault) cut_lists(*disk.vault);
  if (disk.place.host < hosts.size()) return;
  // The warden's own configuration may name hosts that this copy of it does not.
  if (hosts.empty() || hosts.back().name != "unknown") hosts.push_back({.name = "unknown"});
  disk.place.host = static_cast<HostId>(hosts.size() - 1);
}

void tame(SeatSurvey& seat) {
  WardenStatus& status = seat.status;
  std::vector<PoolHost>& hosts = seat.config.settings.hosts;
  status.seat = seat.config.settings.seat;
  cut(status.hosts, hosts.size());
  cut(status.evidence, limits::seats);
  cut(status.alarms, most_alarms);
  for (Alarm& alarm : status.alarms) {
    cut(alarm.name, most_text_bytes);
    cut(alarm.detail, most_text_bytes);
  }
  cut(status.rebuild_reason, most_text_bytes);
  cut(status.rebuild_step, most_text_bytes);
  tame(status.incumbent, hosts);
  if (status.successor) tame(*status.successor, hosts);
  cut(status.doors, limits::lanes_per_seat);
  for (DoorStatus& door : status.doors) tame(door.process, hosts);
  for (std::vector<DiskStatus>* disks : {&status.kept, &status.vaults}) {
    cut(*disks, most_disks);
    for (DiskStatus& disk : *disks) tame(disk, hosts);
  }
}

}  // namespace

Overview::Overview(const Cluster& cluster)
    : cluster_(cluster), verifier_(cluster), heard_(cluster.seats()), stages_(cluster.seats()) {}

void Overview::add(Survey survey, Time asked) {
  const Duration elapsed = asked - std::exchange(time_, asked);
  seats_ = std::move(survey.seats);
  for (SeatSurvey& seat : seats_) tame(seat);
  diagnosis_ = diagnose(cluster_, seats_);
  add_alarms(diagnosis_, seats_);
  entry_rates_.add(cluster_, seats_, elapsed);
  points_.push_back({asked, follow_progress(elapsed), ranked_p99()});
  for (const SeatSurvey& seat : seats_) follow_stages(seat);
  for (const SeatSurvey& seat : seats_) follow_evidence(seat);
  for (const SeatSurvey& seat : seats_) follow_seat(seat);
  follow_leader();

  while (points_.front().time < asked - memory) points_.pop_front();
  while (!events_.empty() && events_.front().time < asked - memory) events_.pop_front();
}

// Returns the rate since the last survey.
std::optional<double> Overview::follow_progress(Duration elapsed) {
  std::vector<Epoch> epochs;
  std::vector<u64> sizes;
  std::vector<Time> times;
  for (const SeatSurvey& seat : seats_) {
    // A warden that has just started has seen no header.
    if (!seat.answered || seat.status.block_time == Time{}) continue;
    epochs.push_back(seat.status.epoch);
    sizes.push_back(seat.status.journal_size);
    times.push_back(seat.status.block_time);
  }
  const std::optional<Progress> before = std::exchange(progress_, std::nullopt);
  // With fewer than 2f + 1, the f lowest could be lies, and one of them would have rank f + 1.
  if (sizes.size() < cluster_.honest_majority()) return {};
  const std::size_t rank = cluster_.weak_quorum();
  progress_ = {nth_highest(epochs, rank), nth_highest(sizes, rank), nth_highest(times, rank)};
  if (!before || elapsed <= 0s) return {};
  progress_->journal_size = std::max(progress_->journal_size, before->journal_size);
  // Wardens look a few times a second, so the blocks' own times give the steadier rate, except after a lull.
  const double seconds = std::clamp(seconds_between(before->block_time, progress_->block_time),
                                    in_seconds(elapsed) / 2, in_seconds(elapsed) * 2);
  return static_cast<double>(progress_->journal_size - before->journal_size) / seconds;
}

void Overview::follow_leader() {
  std::map<Leadership, std::size_t> claims;
  for (const SeatSurvey& seat : seats_) {
    if (const ReplicaReport* voter = voter_of(seat)) ++claims[{voter->epoch, voter->view, voter->leader}];
  }
  leadership_.reset();
  for (const auto& [claim, seats] : claims) {
    if (seats >= cluster_.weak_quorum() && claim.leader < cluster_.seats()) leadership_ = claim;
  }
  if (!leadership_) return;
  // Liars and one honest laggard can agree on the past.
  if (last_leadership_) leadership_ = std::max(*leadership_, *last_leadership_);
  const std::optional<Leadership> before = std::exchange(last_leadership_, leadership_);
  if (!before || before == leadership_) return;
  const Seat leader = leadership_->leader;
  if (leadership_->view != View{}) {
    ++view_changes_;
    note("leader", leader, fmt::format("takes the lead from seat {} in a view change", before->leader));
  } else if (leader != before->leader) {
    note("leader", leader, fmt::format("takes the lead from seat {} at a handover", before->leader));
  }
}

// Null if this process was not in the last survey that its warden answered.
const DoorReport* Overview::earlier_report(const SeatSurvey& seat, const DiskStatus& door) const {
  const std::optional<Heard>& heard = heard_[seat.status.seat];
  if (!heard) return nullptr;
  const auto found = heard->doors.find(door.place);
  return found != heard->doors.end() && found->second.first == door.incarnation ? &found->second.second
                                                                                : nullptr;
}

void Overview::follow_stages(const SeatSurvey& seat) {
  RecentStages& stages = stages_[seat.status.seat];
  stages.begin_survey();
  for (const auto& [process, report] : entry_points_of(seat)) {
    if (const DoorReport* before = earlier_report(seat, process)) stages.add(*before, report);
  }
}

// Each door times its own requests, and a seat counts once, with its slowest door. Leaving out the f slowest
// of at least 2f + 1 seats, the next is neither above nor below every honest one.
std::optional<Duration> Overview::ranked_p99() const {
  std::vector<Duration> doors;
  for (const SeatSurvey& seat : seats_) {
    if (!heard_[seat.status.seat]) continue;
    std::optional<Duration> slowest;
    for (const auto& [process, report] : entry_points_of(seat)) {
      const DoorReport* before = earlier_report(seat, process);
      slowest = std::max(
          slowest, (before != nullptr ? report.waits.since(before->waits) : report.waits).percentile(0.99));
    }
    if (slowest) doors.push_back(*slowest);
  }
  if (doors.size() < cluster_.honest_majority()) return {};
  return nth_highest(doors, cluster_.weak_quorum());
}

Duration Overview::stalled_for() const {
  std::vector<Duration> doors;
  for (const SeatSurvey& seat : seats_) {
    const ReplicaReport* voter = voter_of(seat);
    Duration& longest = doors.emplace_back(voter != nullptr ? voter->door.waiting : 0s);
    for (const DoorStatus& door : seat.status.doors) {
      if (door.process.door) longest = std::max(longest, door.process.door->waiting);
    }
  }
  return nth_highest(doors, cluster_.weak_quorum());
}

void Overview::follow_evidence(const SeatSurvey& seat) {
  for (const Equivocation& proof : seat.status.evidence) {
    if (!evidence_.add(verifier_, proof, time_)) continue;
    const LeaseTerms& accused = proof.first.endorsement.lease.terms;
    note("evidence", accused.seat,
         fmt::format("incarnation {} is proved to have voted twice", accused.incarnation));
  }
}

void Overview::follow_seat(const SeatSurvey& seat) {
  const WardenStatus& status = seat.status;
  const DiskStatus& disk = status.incumbent;
  std::optional<Heard>& heard = heard_[status.seat];
  if (!heard) heard = Heard{disk.incarnation};
  for (const Alarm& alarm : status.alarms) {
    if (std::ranges::count(heard->alarms, alarm.name, &Alarm::name) > 0) continue;
    note("alarm", status.seat, fmt::format("raises {}: {}", alarm.name, alarm.detail));
  }
  heard->alarms = status.alarms;
  if (!seat.answered) return;
  if (heard->incarnation != disk.incarnation && heard->incarnation != Incarnation{}) {
    note("rebuild", status.seat,
         fmt::format("is rebuilt as incarnation {}: {} on {}", disk.incarnation, disk.variant,
                     seat.config.settings.hosts[disk.place.host].name));
  }
  heard->incarnation = disk.incarnation;
  heard->doors.clear();
  for (const auto& [process, report] : entry_points_of(seat))
    heard->doors[process.place] = {process.incarnation, report};
}

void Overview::note(std::string_view kind, Seat seat, std::string text) {
  const auto is_alike = [&](const Event& event) { return event.kind == kind && event.seat == seat; };
  if (std::ranges::count_if(events_, is_alike) >= most_events_alike) {
    events_.erase(std::ranges::find_if(events_, is_alike));
  }
  events_.push_back({time_, kind, seat, std::move(text)});
}

}  // namespace keelhold
