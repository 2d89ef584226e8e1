#pragma once

#include <memory>

#include "host/sandbox.hpp"

namespace keelhold {

// `limits.disk`, or what its default comes to on that disk.
u64 disk_limit(const std::filesystem::path& disk, const ResourceLimits& limits);

// Enforces the limits that the kernel cannot enforce for an unprivileged agent: the bytes and the number of
// files on a process's disk, deleted ones that it holds open included. It counts threads too, since the
// kernel does not limit root's. About once a second, a thread of the meter's measures, and kills a process
// that is over a limit.
//
// That thread touches what the process controls, so nobody ever waits for it.
class Meter {
 public:
  // The process must still be running the approved image. It is measured until it ends.
  static Expected<Meter> start(const Inmate& inmate, const std::filesystem::path& disk,
                               ResourceLimits limits);

  // Why it killed the process, if it did.
  std::optional<std::string> verdict() const;

 private:
  struct Shared;

  explicit Meter(std::shared_ptr<Shared> shared) : shared_(std::move(shared)) {}

  std::shared_ptr<Shared> shared_;
};

}  // namespace keelhold
