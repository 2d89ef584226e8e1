#pragma once

// Reads of several steps, which the HTTP gateway and the commands share. Each `done` runs as Gateway's do.

#include "client/core/gateway.hpp"

namespace keelhold {

// With the member's totals, also if the window is closed. It is `not_found` if the window has not begun, or
// ended before the member joined.
void read_window(Gateway& gateway, WindowNumber window, Time deadline, OnRead<WindowReading> done);

// Those of the gateway's key. Under version 2 it has them all.
void read_rights(Gateway& gateway, Time deadline, OnRead<RightsReading> done);

}  // namespace keelhold
