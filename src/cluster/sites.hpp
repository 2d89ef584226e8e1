#pragma once

// What a cluster withstands if all that is in one place fails together.

#include "cluster/plan.hpp"

namespace keelhold {

struct SiteLoss {
  std::string site;
  std::vector<Seat> seats;
  // How many of the other seats may then be down or hostile as well. Negative if payments stop.
  int spare_seats = 0;
  // Whether one of the seats that are left has each saved transfer.
  bool keeps_every_transfer = false;
};

// Every seat names its site, or none does.
Expected<> check_sites(const std::vector<SeatPlan>& seats);
// One for each site, the worst first.
std::vector<SiteLoss> site_losses(const Thresholds& thresholds, const std::vector<SeatPlan>& seats);
std::vector<std::string> describe_sites(const Thresholds& thresholds, const std::vector<SeatPlan>& seats);

}  // namespace keelhold
