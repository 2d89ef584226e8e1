#include "host/watchdog.hpp"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <optional>

#include "host/descriptor_message.hpp"

namespace keelhold {
namespace {

// A timeout notices neither a step of the wall clock nor the time for which the machine was suspended.
constexpr Duration check_period = 250ms;

// The system's own clocks. Clock would hide a step back by running slow for a while.
Duration read_clock(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::duration_cast<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

struct Deadline {
  pid_t pid;  // only to find the one that this replaces
  Duration wall;
  Duration since_boot;

  bool has_passed() const {
    return read_clock(CLOCK_REALTIME) >= wall || read_clock(CLOCK_BOOTTIME) >= since_boot;
  }
};

struct Watched {
  Descriptor process;
  Deadline deadline;

  // False if it has already been reaped.
  bool signal(int number) const {
    return ::syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0) == 0;
  }
};

std::optional<Watched> receive(int socket) {
  Watched watched{};
  watched.process = DescriptorMessage<Deadline>::receive(socket, watched.deadline);
  if (!watched.process) return {};
  return watched;
}

[[noreturn]] void keep_watch(int socket) {
  std::vector<Watched> all;
  while (true) {
    pollfd news{socket, POLLIN, 0};
    if (::poll(&news, 1, all.empty() ? -1 : static_cast<int>(check_period / 1ms)) == 1) {
      std::optional<Watched> watched = receive(socket);
      if (!watched) break;
      std::erase_if(all, [&](const Watched& old) { return old.deadline.pid == watched->deadline.pid; });
      all.push_back(std::move(*watched));
    }
    std::erase_if(all, [](const Watched& watched) {
      return !watched.signal(watched.deadline.has_passed() ? SIGKILL : 0);
    });
  }
  for (const Watched& watched : all) watched.signal(SIGKILL);
  ::_exit(0);
}

}  // namespace

Expected<Watchdog> Watchdog::start() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0)
    return system_failure("cannot make a socket for the watchdog");
  Descriptor ours(ends[0]);
  const Descriptor theirs(ends[1]);
  const pid_t child = ::fork();
  if (child < 0) return system_failure("cannot start the watchdog");
  if (child == 0) {
    ::prctl(PR_SET_NAME, "keelhold-watch");
    ::setsid();  // or a terminal's Ctrl-Z would stop it together with the agent
    ::dup2(theirs.get(), STDIN_FILENO);
    ::closefrom(STDIN_FILENO + 1);
    keep_watch(STDIN_FILENO);
  }
  auto process = ProcessHandle::open(child);
  KEELHOLD_TRY(process);
  return Watchdog(std::move(*process), std::move(ours));
}

Expected<> Watchdog::watch(const ProcessHandle& process, Time deadline, Duration left) const {
  const Deadline both{process.pid(), deadline.time_since_epoch(), read_clock(CLOCK_BOOTTIME) + left};
  // With the descriptor, since the pid could be another's by the time it is read.
  if (!DescriptorMessage<Deadline>::send(socket_.get(), both, process.descriptor()))
    return system_failure("cannot reach the watchdog");
  return {};
}

}  // namespace keelhold
