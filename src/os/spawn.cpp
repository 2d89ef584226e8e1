#include "os/spawn.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <sstream>

namespace keelhold {
namespace {

constexpr int signal_base = 128;
constexpr int exit_cannot_run = 127;

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& one : strings) pointers.push_back(const_cast<char*>(one.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> passed_environment() {
  std::vector<std::string> passed;
  for (const char* name : {"PATH", "KEELHOLD_DEBUG"}) {
    if (const char* value = std::getenv(name)) passed.push_back(fmt::format("{}={}", name, value));
  }
  return passed;
}

// Runs between fork and exec, where another thread's locks may be held: system calls only.
void prepare_child(std::vector<int>& descriptors, bool outlives_parent, pid_t parent) {
  if (!outlives_parent && (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent)) {
    ::_exit(exit_cannot_run);
  }
  ::setsid();
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  const auto count = static_cast<int>(descriptors.size());
  for (int& source : descriptors) {
    source = ::fcntl(source >= 0 ? source : ::open("/dev/null", O_RDWR), F_DUPFD, count);
  }
  for (int target = 0; target < count; ++target) {
    if (::dup2(descriptors[target], target) < 0) ::_exit(exit_cannot_run);
  }
  ::closefrom(count);
}

pid_t parent_of(const std::filesystem::path& process) {
  std::string line;
  std::getline(std::ifstream(process / "stat"), line);
  // "pid (name) state parent ...", where the name may hold anything.
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  char state = 0;
  pid_t parent = 0;
  fields >> state >> parent;
  return parent;
}

}  // namespace

Expected<ProcessHandle> ProcessHandle::open(pid_t pid) {
  Descriptor descriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
  if (!descriptor) return system_failure("cannot watch process", std::to_string(pid));
  return ProcessHandle(pid, std::move(descriptor));
}

void ProcessHandle::signal(int number) const {
  ::syscall(SYS_pidfd_send_signal, descriptor(), number, nullptr, 0);
}

bool ProcessHandle::wait(Duration limit) const {
  pollfd ended{descriptor(), POLLIN, 0};
  return ::poll(&ended, 1, static_cast<int>(limit / 1ms)) == 1;
}

int ProcessHandle::reap() const {
  siginfo_t info{};
  ::waitid(P_PIDFD, descriptor(), &info, WEXITED | WNOHANG);
  return info.si_code == CLD_EXITED ? info.si_status : signal_base + info.si_status;
}

Expected<ProcessHandle> spawn(const Launch& launch) {
  const std::vector<std::string> environment = passed_environment();
  const std::vector<char*> argv = pointers_to(launch.arguments);
  const std::vector<char*> envp = pointers_to(environment);
  std::vector<int> descriptors = launch.descriptors;
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return system_failure("cannot start", launch.program);
  if (child == 0) {
    if (launch.before_exec && !launch.before_exec()) ::_exit(exit_cannot_run);
    prepare_child(descriptors, launch.outlives_parent, parent);
    ::execve(launch.program.c_str(), argv.data(), envp.data());
    ::_exit(exit_cannot_run);
  }
  auto handle = ProcessHandle::open(child);
  if (!handle) {
    ::kill(child, SIGKILL);
    ::waitpid(child, nullptr, 0);
  }
  return handle;
}

std::vector<pid_t> children_of(pid_t parent) {
  // Not every kernel is built with this list.
  if (std::ifstream list(fmt::format("/proc/{0}/task/{0}/children", parent)); list) {
    return {std::istream_iterator<pid_t>(list), {}};
  }
  std::vector<pid_t> children;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid > 0 && parent_of(entry.path()) == parent) children.push_back(pid);
  }
  return children;
}

std::string describe_exit(int status) {
  return status > signal_base ? fmt::format("killed by signal {}", status - signal_base)
                              : fmt::format("exit status {}", status);
}

Expected<Pipe> Pipe::open() {
  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return system_failure("cannot make a pipe");
  return Pipe{Descriptor(ends[0]), Descriptor(ends[1])};
}

std::filesystem::path own_program() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

std::filesystem::path program_beside(std::string_view name) {
  return own_program().replace_filename(name);
}

}  // namespace keelhold
