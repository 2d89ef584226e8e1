#pragma once

#include <unistd.h>

#include "host/images.hpp"
#include "io/spawn.hpp"

namespace keelhold {

// What one process may touch, besides the system's libraries and the network.
struct Cell {
  std::filesystem::path genesis;  // to read
  std::filesystem::path disk;     // to read and write
  int input = -1;
  int output = -1;
  int lock = -1;  // stays open for as long as anything runs in the cell
  int errors = STDERR_FILENO;
};

// The processes of one cell. They die with the thread that started them.
struct Inmate {
  ProcessHandle child;  // the caller's to reap; it ends with the image's exit status
  // The first process of the cell's own pid namespace. Once that has ended, all in the cell have.
  std::optional<ProcessHandle> init;

  void kill() const;
  // Of the image's own process, as seen from outside. 0 if it does not run.
  pid_t pid() const;
};

// Starts images under bubblewrap and seccomp, or bare where the system does not allow that.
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
