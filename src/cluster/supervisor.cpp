#include "cluster/supervisor.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <deque>

#include "cluster/bounded_log.hpp"
#include "cluster/containers.hpp"
#include "cluster/signals.hpp"
#include "os/private_files.hpp"
#include "os/process_lock.hpp"

namespace keelhold {
namespace {

constexpr Duration restart_delay = 100ms;  // systemd's
constexpr Duration shortest_restart_gap = 500ms;

struct Service {
  std::string name;
  std::vector<std::string> arguments;  // from the program's path on
  BoundedLog& log;
  pid_t pid = 0;
  Time next_start;
};

class Supervisor {
 public:
  Expected<> add_seat(const ClusterDirectory& directory, const WardenSettings& settings) {
    auto pipe = Pipe::open();
    KEELHOLD_TRY(pipe);
    BoundedLog& log = logs_.emplace_back(loop_, directory.logs() / fmt::format("seat{}.log", settings.seat),
                                         std::move(*pipe));
    const std::string container = program_beside(container_program);
    for (const PoolHost& host : settings.hosts) {
      services_.push_back(
          {"agent of " + host.name,
           is_container(settings, host)
               ? std::vector<std::string>{container, "--run", directory.host_home(host.name)}
               : std::vector<std::string>{program_, "agent", "--config", directory.agent_config(host.name)},
           log});
    }
    const std::string seat = std::to_string(settings.seat);
    services_.push_back({"warden of seat" + seat,
                         {program_, "warden", "--config", directory.warden_config(settings.seat)},
                         log});
    if (!settings.fresh_hosts) return {};
    services_.push_back(
        {"recycler of seat" + seat,
         {"/usr/bin/env", "KEELHOLD_CONTAINERS=" + directory.root().string(), program_, "recycle", "--dir",
          directory.root(), "--seat", seat, "--exec", container, "--timeout", "1m"},
         log});
    return {};
  }

  void run() {
    // What an agent leaves behind when it dies becomes this process's to kill and to wait for.
    ::prctl(PR_SET_CHILD_SUBREAPER, 1);
    const Watch signalled(loop_, signals_.descriptor(), [this] { on_signal(); });
    loop_.run([this] { return start_services(); });
  }

 private:
  Time start_services() {
    Time wake = never;
    for (Service& service : services_) {
      if (service.pid == 0 && !stopping_ && loop_.now() >= service.next_start) start(service);
      if (service.pid == 0 && !stopping_) wake = std::min(wake, service.next_start);
    }
    return wake;
  }

  void start(Service& service) {
    service.next_start = loop_.now() + shortest_restart_gap;
    const auto started = spawn({service.arguments.front(), service.arguments, {-1, -1, service.log.input()}});
    if (!started) return service.log.append(started.error().message + '\n');
    service.pid = started->pid();
  }

  void on_signal() {
    while (const auto number = signals_.take()) stopping_ = stopping_ || *number != SIGCHLD;
    int status = 0;
    for (pid_t ended = 0; (ended = ::waitpid(-1, &status, WNOHANG)) > 0;) on_exit(ended, status);
    // Killing is the only way that anything here stops, so it is also the best tested.
    const std::vector<pid_t> children = children_of(::getpid());
    for (const pid_t child : children) {
      if (stopping_ || std::ranges::count(services_, child, &Service::pid) == 0) ::kill(child, SIGKILL);
    }
    if (stopping_ && children.empty()) loop_.stop();
  }

  void on_exit(pid_t pid, int status) {
    const auto service = std::ranges::find(services_, pid, &Service::pid);
    if (service == services_.end()) return;
    service->pid = 0;
    service->next_start = std::max(service->next_start, loop_.now() + restart_delay);
    if (stopping_) return;
    service->log.append(fmt::format("supervisor: the {} ended ({} {}), and will be started again\n",
                                    service->name, WIFEXITED(status) ? "exit status" : "signal",
                                    WIFEXITED(status) ? WEXITSTATUS(status) : WTERMSIG(status)));
  }

  const std::string program_ = own_program();
  HeldSignals signals_{SIGCHLD, SIGTERM, SIGINT};
  EventLoop loop_;
  std::deque<BoundedLog> logs_;
  std::vector<Service> services_;
  bool stopping_ = false;
};

}  // namespace

Expected<> supervise(const ClusterDirectory& directory) {
  const auto configs = directory.load_warden_configs();
  KEELHOLD_TRY(configs);
  const auto lock = take_process_lock(directory.supervisor_lock());
  KEELHOLD_TRY(lock);
  // For was_supervised(). A full disk must not keep the cluster from starting.
  const std::string root = directory.root();
  if (::ftruncate(lock->get(), 0) != 0 || ::write(lock->get(), root.data(), root.size()) < 0)
    fmt::print(stderr, "cannot write {}\n", directory.supervisor_lock().string());
  // The logs name each process's layout, which an intruder would have to guess.
  KEELHOLD_TRY(make_private_directory(directory.logs()));
  Supervisor supervisor;
  for (const WardenConfig& config : *configs) KEELHOLD_TRY(supervisor.add_seat(directory, config.settings));
  supervisor.run();
  return {};
}

bool was_supervised(const ClusterDirectory& directory) {
  const auto root = load_file(directory.supervisor_lock(), 4 * kib);
  return root && std::ranges::equal(*root, bytes_of(directory.root().native()));
}

}  // namespace keelhold
