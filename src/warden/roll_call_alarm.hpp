#pragma once

#include "warden/status.hpp"

namespace keelhold {

// A seat that is merely slow raises it too. So it names `recover` only once the cluster has stood still for
// longer than slowness can explain.
void add_roll_call_alarm(std::vector<Alarm>& alarms, Seat own, const RollCallReport& call,
                         bool is_more_than_slow);

}  // namespace keelhold
