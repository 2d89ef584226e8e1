#include "warden/status.hpp"

namespace keelhold {

void add_flood_alarm(std::vector<Alarm>& alarms, IpAddress source, std::string_view victim) {
  alarms.push_back(
      {"connection_flood", fmt::format("{} floods {} with connections", ip_to_string(source), victim)});
}

}  // namespace keelhold
