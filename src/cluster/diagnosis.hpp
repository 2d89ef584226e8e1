#pragma once

// Says what slows a cluster, and where, from one survey.
//
// Up to f seats may lie, their wardens too. So a seat is named only on its own word or on that of f + 1
// others, a link only on the word of both its ends, and a member only on that of f + 1 seats' doors.
//
// A time counts as slow only against the other seats'. What all seats share, such as a busy machine, is no
// fault of any one. journal/naming-the-culprit.md has the other options.

#include <set>

#include "cluster/survey.hpp"

namespace keelhold {

struct SeatHealth {
  // Each is missing while too few seats have a figure.
  std::optional<Duration> sync;
  std::optional<Duration> delay;  // until its replica gets to a message, without the network's
  std::optional<u64> blocks_behind;
  std::optional<double> loss;  // the share of the packets between it and other seats

  bool is_reached = true;
  std::vector<Alarm> alarms;
};

struct Diagnosis {
  std::vector<SeatHealth> seats;
  std::vector<MemberId> flooders;
  std::set<Seat> missing;  // not known to vote and be heard
  // How many more seats can be lost before payments stop. Below 0, too few are known to vote.
  int spare_seats = 0;
  // The same before payments wait for a seat that is named here. Below 0, they do.
  int spare_healthy_seats = 0;
};

// `seats` has every seat, in order.
Diagnosis diagnose(const Thresholds& thresholds, const std::vector<SeatSurvey>& seats);

// Puts each seat's alarms after those of its warden.
void add_alarms(const Diagnosis& diagnosis, std::vector<SeatSurvey>& seats);

Alarm alarm_for_flooder(MemberId member);

}  // namespace keelhold
