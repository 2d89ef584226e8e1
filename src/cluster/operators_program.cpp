#include "cluster/operators_program.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "cluster/signals.hpp"
#include "host/linker.hpp"
#include "os/clock.hpp"
#include "os/spawn.hpp"
#include "os/units.hpp"

namespace keelhold {
namespace {

constexpr off_t max_output_bytes = 16 * mib;
constexpr Duration look_beat = 50ms;
constexpr int exit_cannot_run = 127;

Expected<std::string> path_of(const std::string& program) {
  const auto can_run = [](const std::string& path) {
    std::error_code none;
    return ::access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path, none);
  };
  const char* search = std::getenv("PATH");
  std::istringstream folders(search != nullptr && program.find('/') == std::string::npos ? search : "");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (std::string path = std::filesystem::path(folder) / program; can_run(path)) return path;
  }
  if (program.find('/') != std::string::npos && can_run(program)) return program;
  return failure("{:?} is no program that may be run. Name one by its path, with no arguments", program);
}

// Not a pipe, which a machine that the program leaves running might keep open. It may grow while the program
// runs, since one that opens /dev/stdout truncates it.
Expected<Descriptor> output_file() {
  Descriptor file(::memfd_create("output", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file || ::fcntl(file.get(), F_SETFL, O_APPEND) != 0)
    return system_failure("cannot make a file in memory");
  return file;
}

off_t size_of(int file) {
  struct stat about{};
  return ::fstat(file, &about) == 0 ? about.st_size : 0;
}

void stop_growth(int file) {
  ::fcntl(file, F_ADD_SEALS, F_SEAL_GROW);
}

Expected<ProcessHandle> start(const std::string& path, const ProgramCall& call, int input, int output) {
  std::vector<char*> argv(call.arguments.size() + 1);
  std::ranges::transform(call.arguments, argv.begin(),
                         [](const std::string& one) { return const_cast<char*>(one.c_str()); });
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return system_failure("cannot start", path);
  if (child > 0) return ProcessHandle::open(child);
  if (call.timeout) ::setsid();
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  ::signal(SIGPIPE, SIG_DFL);
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent && ::dup2(input, STDIN_FILENO) >= 0 &&
      ::dup2(output, STDOUT_FILENO) >= 0)
    ::execvp(path.c_str(), argv.data());
  ::_exit(exit_cannot_run);
}

// The caller's death kills only the program. This process then kills the rest of the program's group.
Expected<ProcessHandle> start_guard(pid_t group) {
  const pid_t parent = ::getpid();
  const pid_t guard = ::fork();
  if (guard < 0) return system_failure("cannot guard the program");
  if (guard > 0) return ProcessHandle::open(guard);
  ::setsid();
  sigset_t death;
  sigemptyset(&death);
  sigaddset(&death, SIGTERM);
  ::sigprocmask(SIG_BLOCK, &death, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  for (int signal = 0; ::getppid() == parent;) ::sigwait(&death, &signal);
  ::kill(-group, SIGKILL);
  ::_exit(0);
}

void end(const ProcessHandle& process) {
  process.signal(SIGKILL);
  while (!process.wait(look_beat)) {
  }
  process.reap();
}

// A signal that would end the caller does so once the program's group is gone.
Expected<> await_end(const ProcessHandle& child, const ProgramCall& call, int output) {
  std::optional<int> interruption;
  {
    HeldSignals interruptions{SIGINT, SIGTERM, SIGHUP};
    Clock clock;
    const Time deadline = call.timeout ? clock.now() + *call.timeout : never;
    while (!interruption && clock.now() < deadline) {
      if (child.wait(look_beat)) return {};
      if (size_of(output) > max_output_bytes) stop_growth(output);
      interruption = interruptions.take();
    }
    if (call.timeout) ::kill(-child.pid(), SIGKILL);
    end(child);
  }
  if (!interruption)
    return failure("{} did not end within {}", call.arguments.front(), format_duration(*call.timeout));
  ::raise(*interruption);
  return failure("interrupted");
}

}  // namespace

Expected<> check_can_run(const std::string& program) {
  KEELHOLD_TRY(path_of(program));
  return {};
}

Expected<Bytes> run_operators_program(const ProgramCall& call) {
  const auto path = path_of(call.arguments.front());
  KEELHOLD_TRY(path);
  const auto input = private_file(call.input);
  KEELHOLD_TRY(input);
  const auto output = output_file();
  KEELHOLD_TRY(output);
  const auto child = start(*path, call, input->get(), output->get());
  KEELHOLD_TRY(child);
  // Only a program with a timeout has a group of its own.
  const auto guard = call.timeout ? start_guard(child->pid()) : failure("it needs none");
  const auto ended = await_end(*child, call, output->get());
  stop_growth(output->get());
  if (guard) end(*guard);
  KEELHOLD_TRY(ended);
  if (const int status = child->reap(); status != 0)
    return failure("{} failed: {}", call.arguments.front(), describe_exit(status));
  Bytes said(std::min(size_of(output->get()), max_output_bytes));
  if (::pread(output->get(), said.data(), said.size(), 0) != std::ssize(said))
    return system_failure("cannot read the output of", call.arguments.front());
  return said;
}

}  // namespace keelhold
