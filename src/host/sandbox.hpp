#pragma once

#include <unistd.h>

#include "host/images.hpp"
#include "host/network_guard.hpp"
#include "os/spawn.hpp"

namespace keelhold {

// What one process may touch, besides the system's libraries.
struct Cell {
  std::filesystem::path genesis;  // to read
  std::filesystem::path disk;     // to read and write
  int input = -1;
  int output = -1;
  int lock = -1;  // stays open for as long as anything runs in the cell
  int errors = STDERR_FILENO;
  NetworkGuard* network = nullptr;  // without one, it reaches all that the host does
  std::filesystem::path store;      // to read
  // The process finds them from first_lane_descriptor on.
  std::span<const Descriptor> lanes;
};

// What one process may use. These need no cgroups.
struct ResourceLimits {
  u64 memory = 16'000'000'000;  // address space, beyond what it has mapped when the limits are set
  u64 file_size = 64'000'000'000;
  u32 open_files = 65'536;
  u32 threads = 1024;
  u32 processors = 0;  // 0 is all of the agent's but one, unless it has only two
  // A Meter enforces these.
  u64 disk = 0;  // 0 is nine tenths of the file system that holds the host's disks
  u32 files = 100'000;
};

// Two connected sockets, for a cell's input, output or errors. A pipe would not do: its two ends share a lock
// in the kernel, which the process in the cell could hold for ever, blocking even a non-blocking read.
struct CellStream {
  Descriptor inside;
  Descriptor outside;

  static Expected<CellStream> open();
};

// The processes of one cell. They die with the thread that started them.
struct Inmate {
  ProcessHandle child;  // the caller's to reap; it ends with the image's exit status
  // The first process of the cell's own pid namespace. Once that has ended, all in the cell have.
  std::optional<ProcessHandle> init;

  // Killing this one ends all in the cell.
  const ProcessHandle& root() const { return init ? *init : child; }
  void kill() const;
  // For the image's own process, once that runs. It can never raise them again.
  Expected<> limit(const ResourceLimits& limits) const;
  // Of the image's own process, as seen from outside. 0 if it does not run.
  pid_t pid() const;
};

// Starts images under bubblewrap and seccomp, or bare where the system does not allow that. An agent goes on
// without a sandbox only if its configuration says so.
class Sandbox {
 public:
  // Finds out by trying.
  Sandbox();

  // Why images run without a sandbox, if they do.
  const std::optional<Error>& missing() const { return missing_; }

  Expected<Inmate> start(const Image& image, const std::vector<std::string>& arguments,
                         const Cell& cell) const;

 private:
  std::optional<Error> missing_;
};

}  // namespace keelhold
