#include "host/sandbox.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "host/linker.hpp"
#include "host/system_call_filter.hpp"
#include "os/cluster_files.hpp"
#include "os/random.hpp"
#include "vault/shell/channels.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr const char* bubblewrap = "/usr/bin/bwrap";
constexpr Duration setup_limit = 10s;
constexpr Duration trial_limit = 2min;

// The descriptors after the standard three, by number.
constexpr const char* program_descriptor = "3";
constexpr const char* lock_descriptor = "4";
constexpr const char* filter_descriptor = "5";
constexpr const char* info_descriptor = "6";
constexpr const char* genesis_descriptor = "7";

std::vector<std::string> bubblewrap_arguments(const Image& image, const Cell& cell) {
  std::vector<std::string> all{"bwrap"};
  const auto add = [&](std::initializer_list<std::string> more) { all.insert(all.end(), more); };
  add({"--unshare-user", "--unshare-pid", "--unshare-ipc", "--unshare-uts", "--unshare-cgroup-try"});
  // A process that forbids debugging has its /proc files owned by its namespace's root. A Meter reads them.
  add({"--uid", "0", "--gid", "0"});
  add({"--cap-drop", "ALL", "--die-with-parent", "--chdir", "/"});
  for (const char* path :
       {"/usr/lib", "/usr/lib64", "/lib", "/lib64", "/etc/ld.so.cache", "/sys/devices/system/cpu"}) {
    add({"--ro-bind-try", path, path});
  }
  for (const char* device : {"/dev/null", "/dev/urandom"}) add({"--dev-bind", device, device});
  // Under the same names as outside, so that logs, `ps` and profilers make sense.
  if (!cell.genesis.empty()) add({"--perms", "0444", "--ro-bind-data", genesis_descriptor, cell.genesis});
  if (!cell.disk.empty()) add({"--bind", cell.disk, cell.disk});
  if (!cell.store.empty()) add({"--ro-bind", cell.store, cell.store});
  add({"--perms", "0555", "--ro-bind-data", program_descriptor, image.path, "--remount-ro", "/"});
  add({"--sync-fd", lock_descriptor, "--seccomp", filter_descriptor, "--info-fd", info_descriptor,
       image.path});
  return all;
}

void add_lanes(const Cell& cell, Launch& launch) {
  if (cell.lanes.empty()) return;
  launch.descriptors.resize(first_lane_descriptor, -1);
  for (const Descriptor& lane : cell.lanes) launch.descriptors.push_back(lane.get());
}

// Bubblewrap writes {"child-pid": N, ...} as soon as it has made the namespaces, and closes the pipe.
Expected<ProcessHandle> find_init(const Descriptor& info) {
  std::string text;
  std::array<char, 512> buffer{};
  pollfd readable{info.get(), POLLIN, 0};
  while (text.find('}') == std::string::npos && ::poll(&readable, 1, setup_limit / 1ms) == 1) {
    const ssize_t count = ::read(info.get(), buffer.data(), buffer.size());
    if (count <= 0) break;
    text.append(buffer.data(), count);
  }
  constexpr std::string_view label = "\"child-pid\":";
  const std::size_t at = text.find(label);
  if (at == std::string::npos) return failure("{} is missing, or may not make namespaces", bubblewrap);
  return ProcessHandle::open(std::atoi(text.c_str() + at + label.size()));
}

Expected<Inmate> start_confined(const Image& image, const std::vector<std::string>& arguments,
                                const Cell& cell) {
  const auto program = private_file(image.program);
  KEELHOLD_TRY(program);
  const auto filter = private_file({});
  KEELHOLD_TRY(filter);
  KEELHOLD_TRY(write_system_call_filter(*filter, !cell.store.empty()));
  ::lseek(filter->get(), 0, SEEK_SET);
  auto info = Pipe::open();
  KEELHOLD_TRY(info);

  Launch launch{
      bubblewrap,
      bubblewrap_arguments(image, cell),
      {cell.input, cell.output, cell.errors, program->get(), cell.lock, filter->get(), info->write.get()}};
  // The process gets a copy. With a file lease on the file itself, it could keep all others from opening
  // that.
  Descriptor genesis;
  if (!cell.genesis.empty()) {
    genesis = Descriptor(::open(cell.genesis.c_str(), O_RDONLY | O_CLOEXEC));
    if (!genesis) return system_failure("cannot open", cell.genesis.string());
    launch.descriptors.push_back(genesis.get());
  }
  add_lanes(cell, launch);
  launch.arguments.insert(launch.arguments.end(), arguments.begin(), arguments.end());
  if (cell.network != nullptr) launch.before_exec = cell.network->entrance();
  auto child = spawn(launch);
  KEELHOLD_TRY(child);
  info->write = {};
  const Expected<> guarded = cell.network != nullptr ? cell.network->start() : Expected<>{};
  auto init = guarded ? find_init(info->read) : tl::unexpected(guarded.error());
  if (init) return Inmate{std::move(*child), std::move(*init)};
  child->signal(SIGKILL);
  child->wait(setup_limit);
  child->reap();
  return tl::unexpected(init.error());
}

Expected<Inmate> start_bare(const Image& image, const std::vector<std::string>& arguments, const Cell& cell) {
  const auto program = private_file(image.program);
  KEELHOLD_TRY(program);
  Launch launch{fmt::format("/proc/self/fd/{}", program_descriptor),
                {image.path},
                {cell.input, cell.output, cell.errors, program->get(), cell.lock}};
  add_lanes(cell, launch);
  launch.arguments.insert(launch.arguments.end(), arguments.begin(), arguments.end());
  auto child = spawn(launch);
  KEELHOLD_TRY(child);
  return Inmate{std::move(*child), {}};
}

Expected<> try_sandbox() {
  auto program = load_file("/bin/true", 16 * mib);
  KEELHOLD_TRY(program);
  const auto inmate = start_confined({"/true", {}, std::move(*program)}, {}, {});
  KEELHOLD_TRY(inmate);
  // Slowness says nothing about whether the sandbox works, and a verdict lasts as long as the agent.
  const bool has_ended = inmate->child.wait(trial_limit);
  if (!has_ended) inmate->kill();
  inmate->child.wait(setup_limit);
  const int status = inmate->child.reap();
  inmate->init->wait(setup_limit);
  inmate->init->reap();
  if (!has_ended) return failure("{} did not end in 2 minutes, so this host may only be overloaded", bubblewrap);
  if (status != 0) return failure("{} failed: {}", bubblewrap, describe_exit(status));
  return {};
}

u64 mapped_bytes(pid_t pid) {
  u64 pages = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> pages;
  return pages * ::sysconf(_SC_PAGESIZE);
}

// Keeps a limit that is lower already.
Expected<> lower_limit(pid_t pid, decltype(RLIMIT_AS) resource, rlim_t most) {
  rlimit limit{};
  if (::prlimit(pid, resource, nullptr, &limit) == 0) {
    limit = {std::min(limit.rlim_cur, most), std::min(limit.rlim_max, most)};
    if (::prlimit(pid, resource, &limit, nullptr) == 0) return {};
  }
  return system_failure("cannot limit process", std::to_string(pid));
}

// The process cannot undo this, and its later threads inherit it. The cell's init is left alone, so that it
// can run, and end the cell, however busy the process's own processors are.
Expected<> limit_processors(pid_t pid, u32 most) {
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return system_failure("cannot count processors");
  const auto count = static_cast<u32>(CPU_COUNT(&allowed));
  if (most == 0) most = count > 2 ? count - 1 : count;
  // At random, so that the processes of one machine spread over all of them.
  while (static_cast<u32>(CPU_COUNT(&allowed)) > most) CPU_CLR(random_u64() % CPU_SETSIZE, &allowed);
  std::error_code error;
  for (fs::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end; !error && thread != end;
       thread.increment(error)) {
    const pid_t id = std::atoi(thread->path().filename().c_str());
    if (::sched_setaffinity(id, sizeof allowed, &allowed) != 0 && errno != ESRCH)
      return system_failure("cannot limit the processors of process", std::to_string(pid));
  }
  if (error) return failure("cannot list the threads of process {}: {}", pid, error.message());
  return {};
}

}  // namespace

Expected<CellStream> CellStream::open() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    return system_failure("cannot make a pair of sockets");
  return CellStream{Descriptor(ends[0]), Descriptor(ends[1])};
}

Expected<> Inmate::limit(const ResourceLimits& limits) const {
  const pid_t process = pid();
  if (process == 0) return failure("the process has ended");
  // Counted from what is mapped, because the thread sanitizer reserves terabytes as it starts.
  KEELHOLD_TRY(lower_limit(process, RLIMIT_AS, mapped_bytes(process) + limits.memory));
  KEELHOLD_TRY(lower_limit(process, RLIMIT_FSIZE, limits.file_size));
  KEELHOLD_TRY(lower_limit(process, RLIMIT_NOFILE, limits.open_files));
  // Threads are counted for each user namespace. Without one, all of the user's would count.
  if (init) KEELHOLD_TRY(lower_limit(process, RLIMIT_NPROC, limits.threads));
  KEELHOLD_TRY(lower_limit(process, RLIMIT_RTPRIO, 0));
  KEELHOLD_TRY(limit_processors(process, limits.processors));
  return lower_limit(process, RLIMIT_CORE, 0);
}

void Inmate::kill() const {
  if (init) init->signal(SIGKILL);
  child.signal(SIGKILL);
}

pid_t Inmate::pid() const {
  if (!init) return child.pid();
  const std::vector<pid_t> children = children_of(init->pid());
  return children.empty() ? 0 : children.front();
}

Sandbox::Sandbox() {
  if (const Expected<> tried = try_sandbox(); !tried) missing_ = tried.error();
}

Expected<Inmate> Sandbox::start(const Image& image, const std::vector<std::string>& arguments,
                                const Cell& cell) const {
  return missing_ ? start_bare(image, arguments, cell) : start_confined(image, arguments, cell);
}

}  // namespace keelhold
