#pragma once

#include <deque>
#include <map>

#include "cluster/diagnosis.hpp"
#include "console/entry_rates.hpp"
#include "console/recent_stages.hpp"
#include "protocol/evidence.hpp"

namespace keelhold {

// What can be believed of a cluster, from one survey a second, without any I/O. Up to f seats may lie, their
// wardens too. So a seat is heard alone only about itself, and whatever is said of the whole takes f + 1.
class Overview {
 public:
  static constexpr Duration memory = 20min;  // every seat's rebuild shows at least once
  // Of one kind about one seat, so that a faulty warden pushes out only its own.
  static constexpr std::ptrdiff_t most_events_alike = 8;

  // As f + 1 wardens have seen it attested.
  struct Progress {
    Epoch epoch;
    u64 journal_size = 0;
    Time block_time;
  };

  struct Leadership {
    Epoch epoch;
    View view;
    Seat leader = 0;

    auto operator<=>(const Leadership&) const = default;
  };

  struct Point {
    Time time;
    std::optional<double> transfers_per_second;
    std::optional<Duration> p99;
  };

  struct Event {
    Time time;
    std::string_view kind;  // "rebuild", "leader", "alarm" or "evidence"
    Seat seat = 0;
    std::string text;
  };

  explicit Overview(const Cluster& cluster);

  void add(Survey survey, Time asked);

  const Cluster& cluster() const { return cluster_; }
  Time time() const { return time_; }
  // Cut down to a size that a page can bear, and naming only hosts that the configuration has.
  const std::vector<SeatSurvey>& seats() const { return seats_; }

  // Nothing while too few seats answer, or agree.
  const std::optional<Progress>& progress() const { return progress_; }
  const std::optional<Leadership>& leadership() const { return leadership_; }
  u64 view_changes() const { return view_changes_; }
  // For how long f + 1 seats' doors have each left some request unanswered. Replicas vote on through a stall.
  Duration stalled_for() const;

  // Its alarms are among those of seats() too.
  const Diagnosis& diagnosis() const { return diagnosis_; }
  const EntryRates& entry_rates() const { return entry_rates_; }

  // That seat's doors' own word.
  const RecentStages& stages(Seat seat) const { return stages_[seat]; }

  // Checked here, whoever brought it.
  const Evidence& evidence() const { return evidence_; }
  // Oldest first.
  const std::deque<Point>& points() const { return points_; }
  const std::deque<Event>& events() const { return events_; }

 private:
  // The last that a seat's warden answered.
  struct Heard {
    Incarnation incarnation;
    std::vector<Alarm> alarms;
    std::map<Place, std::pair<Incarnation, DoorReport>> doors;  // of each of entry_points_of()
  };

  std::optional<double> follow_progress(Duration elapsed);
  void follow_leader();
  std::optional<Duration> ranked_p99() const;
  const DoorReport* earlier_report(const SeatSurvey& seat, const DiskStatus& door) const;
  void follow_stages(const SeatSurvey& seat);
  void follow_evidence(const SeatSurvey& seat);
  void follow_seat(const SeatSurvey& seat);
  void note(std::string_view kind, Seat seat, std::string text);

  const Cluster& cluster_;
  Verifier verifier_;
  Time time_;
  std::vector<SeatSurvey> seats_;
  std::vector<std::optional<Heard>> heard_;
  std::vector<RecentStages> stages_;  // by seat
  Diagnosis diagnosis_;
  EntryRates entry_rates_;
  std::optional<Progress> progress_;
  std::optional<Leadership> leadership_;
  std::optional<Leadership> last_leadership_;
  u64 view_changes_ = 0;
  Evidence evidence_;
  std::deque<Point> points_;
  std::deque<Event> events_;
};

}  // namespace keelhold
