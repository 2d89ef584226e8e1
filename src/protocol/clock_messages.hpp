#pragma once

// Between wardens, which compare their clocks. The link proves each end's key, so nothing here is signed.

#include "protocol/genesis.hpp"

namespace keelhold {

struct ClockQuery {
  u64 nonce = 0;
  Since<5, u64> address_list;  // the number of the asker's
};

struct ClockReading {
  u64 nonce = 0;  // the query's
  Time time;
  // The list that the sender has saved, and so can never forget. It names the sender, in case the asker has
  // not heard of its appointment.
  SignedWardenList wardens;
  // The sender has just started, and its state may be an old copy. The reading brings news, but confirms
  // nothing.
  bool is_provisional = false;
  // The sender's replica hosts that the genesis file does not name. Nothing else could tell of them while no
  // two processes are linked.
  std::vector<HostAddresses> added_hosts;
  Since<5, SignedAddressList> addresses;  // if the sender has a newer list than the asker
};

using ClockMessage = std::variant<ClockQuery, ClockReading>;

}  // namespace keelhold
