#pragma once

#include <map>
#include <string>

#include "base/bytes.hpp"

namespace keelhold::attack {

// What an attacker can try with system calls of its own. Each ends by itself.
enum class Deed : u8 {
  outlive_lease,
  load_code,
  exhaust_memory,
  exhaust_processors,
  exhaust_threads,
  exhaust_files,
  fill_disk,
  flood_log,
  scan_network,
  flood_silently,
  spoil_store,  // only in a vault, whose directory is its store
  crash,
};

// Runs an attacker's code inside the process, and so inside its sandbox.
class NativeCode {
 public:
  virtual ~NativeCode() = default;

  // On a thread of its own.
  virtual void start(Deed deed) = 0;
  // What it has done since the last call, and how often.
  virtual std::map<std::string, u64> take_acts() = 0;
};

}  // namespace keelhold::attack
