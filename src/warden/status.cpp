#include "warden/status.hpp"

#include "protocol/flood_source.hpp"

namespace keelhold {

void add_flood_alarm(std::vector<Alarm>& alarms, IpAddress source, std::string_view victim) {
  alarms.push_back({"connection_flood",
                    fmt::format("{} floods {} with connections", describe_flood_source(source), victim)});
}

}  // namespace keelhold
