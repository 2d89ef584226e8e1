#pragma once

// What a cluster withstands if all that is in one place fails together.

#include <nlohmann/json.hpp>
#include <set>

#include "cluster/plan.hpp"

namespace keelhold {

struct SiteLoss {
  std::string site;
  std::vector<Seat> seats;
  // How many of the other seats may then be down as well. Negative if payments stop.
  int spare_seats = 0;
  int hostile_seats = 0;  // of those
  // Whether one of the seats that are left has each saved transfer.
  bool keeps_every_transfer = false;
};

// Every seat names its site, or none does.
Expected<> check_sites(const std::vector<SeatPlan>& seats);
// One for each site, the worst first, if it is lost beside the seats that are `missing` already.
std::vector<SiteLoss> site_losses(const Thresholds& thresholds, const std::vector<SeatPlan>& seats,
                                  const std::set<Seat>& missing = {});
std::string describe(const SiteLoss& loss);
nlohmann::ordered_json to_json(const std::vector<SiteLoss>& losses);
// With every seat up.
std::vector<std::string> describe_layout(const Thresholds& thresholds, const std::vector<SeatPlan>& seats);

}  // namespace keelhold
