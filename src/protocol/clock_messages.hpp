#pragma once

// Between wardens, which compare their clocks. The link proves each end's key, so nothing here is signed.

#include "protocol/genesis.hpp"

namespace keelhold {

struct ClockQuery {
  u64 nonce = 0;
};

struct ClockReading {
  u64 nonce = 0;  // the query's
  Time time;
  SignedWardenList wardens;      // names the sender, in case the asker has not heard of its appointment
  bool has_saved_asker = false;  // the list on the sender's disk, which goes into its leases, names the asker
};

using ClockMessage = std::variant<ClockQuery, ClockReading>;

}  // namespace keelhold
