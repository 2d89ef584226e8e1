#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <vector>

#include "base/time.hpp"
#include "os/descriptor.hpp"

namespace keelhold {

// Names one process for good, unlike its pid, which is reused. The descriptor is readable once it has ended.
class ProcessHandle {
 public:
  static Expected<ProcessHandle> open(pid_t pid);

  pid_t pid() const { return pid_; }
  int descriptor() const { return descriptor_.get(); }

  void signal(int number) const;
  // False if it still runs after `limit`.
  bool wait(Duration limit) const;
  // For a child that has ended. Returns its exit status, or 128 and its signal as a shell does.
  int reap() const;

 private:
  ProcessHandle(pid_t pid, Descriptor descriptor) : pid_(pid), descriptor_(std::move(descriptor)) {}

  pid_t pid_;
  Descriptor descriptor_;
};

struct Launch {
  std::string program;                 // its path
  std::vector<std::string> arguments;  // from the program's own name on
  // These become its descriptors 0, 1, 2, ..., and it gets no other. -1 is /dev/null.
  std::vector<int> descriptors;
  // Otherwise it is killed when the calling thread ends.
  bool outlives_parent = false;
  // Runs in the child, where it may make only system calls. If it returns false, the program is not run.
  std::function<bool()> before_exec;
};

// The child leads a session of its own. Of the environment it gets only PATH and KEELHOLD_DEBUG.
Expected<ProcessHandle> spawn(const Launch& launch);

// Of a process that has one thread.
std::vector<pid_t> children_of(pid_t parent);

// "exit status 1", "killed by signal 9"
std::string describe_exit(int status);

struct Pipe {
  Descriptor read;
  Descriptor write;

  static Expected<Pipe> open();
};

std::filesystem::path own_program();
// Another of Keelhold's programs, which are installed in one folder.
std::filesystem::path program_beside(std::string_view name);

}  // namespace keelhold
