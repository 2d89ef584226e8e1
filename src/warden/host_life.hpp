#pragma once

#include "protocol/witness_messages.hpp"

namespace keelhold {

// The course of one machine: see Recycling.
enum class HostStage : u8 {
  fresh,     // no process has run there
  used,      // so an intruder may have stayed
  cleared,   // it holds nothing, gets nothing, and may be destroyed at any moment
  arriving,  // a new machine with a new key, which has yet to show that it works
};
constexpr HostStage highest(HostStage /*stage*/) {
  return HostStage::arriving;
}

struct HostLife {
  PublicKey configured_key{};  // the one that `key` stands in for. An operator's later choice outranks it
  PublicKey key{};
  HostStage stage = HostStage::fresh;
  std::optional<Time> made;   // if the recycler made it
  std::optional<Time> spent;  // when the first of its processes was done with

  bool is_away() const { return stage == HostStage::cleared || stage == HostStage::arriving; }
};

struct NewHost {
  HostId host = 0;
  PublicKey key{};
};

// What `keelhold recycle` tells its warden each time that it asks for work.
struct RecyclerReport {
  static constexpr codec::Version since_version = 5;
  static constexpr std::size_t max_trouble_bytes = 500;

  std::optional<NewHost> made;
  std::string trouble;  // why the last attempt failed
};

struct RecyclingStatus {
  bool is_on = false;
  std::vector<HostLife> lives;  // by HostId
  std::optional<HostId> to_replace;
};

}  // namespace keelhold
