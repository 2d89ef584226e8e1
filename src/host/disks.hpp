#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "protocol/agent_messages.hpp"

namespace keelhold {

// The disks of one host: a directory for each bay. Any thread may use it.
class HostDisks {
 public:
  explicit HostDisks(std::filesystem::path home) : home_(std::move(home)) {}

  std::filesystem::path path(Bay bay) const { return home_ / "disks" / std::to_string(bay); }
  bool is_empty(Bay bay) const;

  // Makes the disk if need be, and keeps it for whoever holds the descriptor or a copy of it. It waits a
  // little for the process of an agent that has just died.
  Expected<Descriptor> claim(Bay bay) const;

  // Takes its time, so as not to hold up other syncs on the same device. What the disk holds is hostile.
  Expected<> wipe(Bay bay) const;

  Expected<bool> has_fork_notice(Bay bay) const;
  // Moves the disk to `disks/set-aside`, and leaves the bay empty. It keeps only a replica's own kinds of
  // files, in at most a quarter of the room that the host would have without them. Returns how many it
  // dropped.
  Expected<std::size_t> set_aside(Bay bay) const;
  bool has_set_aside() const;

 private:
  std::filesystem::path aside_path() const { return home_ / "disks" / "set-aside"; }

  std::filesystem::path home_;
};

}  // namespace keelhold
