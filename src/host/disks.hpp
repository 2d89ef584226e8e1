#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "protocol/agent_messages.hpp"
#include "protocol/disk_mark.hpp"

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
  // Nothing may run in the bay.
  Expected<std::optional<DiskMark>> journal_mark(Bay bay) const;
  // Moves the disk to `disks/set-aside`, or `set-aside-2` and so on, and leaves the bay empty. It keeps only
  // a replica's own kinds of files. All kept disks share half of the room that the host would have without
  // them, and each gets half of what the others have left of that. Returns how many files it dropped.
  Expected<std::size_t> set_aside(Bay bay) const;
  Expected<bool> has_set_aside() const;

 private:
  std::filesystem::path home_;
};

}  // namespace keelhold
