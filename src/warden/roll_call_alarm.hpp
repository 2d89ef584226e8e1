#pragma once

#include "warden/status.hpp"

namespace keelhold {

// Null unless a roll call has kept the replica from voting for some seconds.
const RollCallReport* overdue_roll_call(const ReplicaReport* report);

void add_roll_call_alarm(std::vector<Alarm>& alarms, Seat own, const RollCallReport& call);

}  // namespace keelhold
