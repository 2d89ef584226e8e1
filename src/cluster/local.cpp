#include "cluster/local.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <thread>

#include "cluster/containers.hpp"
#include "cluster/deploy.hpp"
#include "cluster/provision.hpp"
#include "net/sockets.hpp"
#include "os/clock.hpp"
#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"
#include "os/process_lock.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr Duration start_limit = 120s;
constexpr Duration survey_limit = 500ms;
constexpr Duration survey_beat = 50ms;
// A quorum serves. The other seats get this long to join it before the caller is told.
constexpr Duration straggler_limit = 3s;
constexpr Duration history_limit = 30s;
constexpr Duration stop_limit = 20s;
constexpr Duration dying_limit = 300ms;
constexpr Duration address_limit = 2s;

std::optional<ProcessHandle> holder_of(const fs::path& lock) {
  const std::optional<pid_t> pid = process_lock_holder(lock);
  if (!pid) return {};
  auto handle = ProcessHandle::open(*pid);
  // Asked again, in case the pid went to another process in between.
  if (!handle || process_lock_holder(lock) != pid) return {};
  return std::move(*handle);
}

// Nothing only if it is certain that nobody holds the lock.
Expected<std::optional<ProcessHandle>> holder_to_stop(const fs::path& lock) {
  if (auto holder = holder_of(lock)) return holder;
  const auto is_held = is_process_lock_held(lock);
  KEELHOLD_TRY(is_held);
  if (!*is_held) return std::nullopt;
  if (auto holder = holder_of(lock)) return holder;
  return failure("a process that cannot be reached from here holds {}", lock.string());
}

// A copy of a directory has the same keys and addresses as the original, so nothing that a warden says tells
// whose it is. But if the addresses are free now, and no other `up` of this cluster goes on until the claim
// is closed, then whoever comes to answer there was started from this directory.
Expected<Descriptor> claim_addresses(const ClusterDirectory& directory) {
  const auto configs = directory.load_warden_configs();
  KEELHOLD_TRY(configs);
  // A name in the abstract namespace reaches exactly as far as loopback addresses do.
  const std::string name = "keelhold-up-" + to_string(configs->front().listen);
  sockaddr_un native{.sun_family = AF_UNIX};
  name.copy(&native.sun_path[1], sizeof native.sun_path - 1);
  Descriptor claim(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!claim || ::bind(claim.get(), reinterpret_cast<const sockaddr*>(&native), sizeof native) != 0)
    return system_failure("another `up` is starting this cluster, or a copy of it: cannot claim", name);
  // A process that was killed gives up its lock a moment before its sockets.
  Clock clock;
  const Time deadline = clock.now() + address_limit;
  for (const WardenConfig& config : *configs) {
    std::vector<Address> addresses{config.listen};
    for (const AgentContact& agent : config.agents) addresses.push_back(agent.address);
    for (const Address& address : addresses) {
      while (!listen_on(address) && clock.now() < deadline) std::this_thread::sleep_for(survey_beat);
      if (const auto free = listen_on(address); !free) {
        return failure("{}. If this cluster already runs from another directory, never start a copy of it",
                       free.error().message);
      }
    }
  }
  return claim;
}

std::string first_trouble(const Survey& survey) {
  for (const SeatSurvey& seat : survey.seats) {
    if (seat.is_voting() || seat.status.alarms.empty()) continue;
    return fmt::format(" (seat {}: {})", seat.status.seat, seat.status.alarms.front().detail);
  }
  return "";
}

Expected<> await_service(const ClusterDirectory& directory, const ProcessHandle& supervisor,
                         bool await_history, HeldSignals& interruptions) {
  const auto surveyor = Surveyor::open(directory);
  KEELHOLD_TRY(surveyor);
  const std::string logs = directory.logs();
  Clock clock;
  const Time deadline = clock.now() + start_limit;
  Time enough = never;
  while (!interruptions.take(survey_beat)) {
    if (supervisor.wait(0s)) return failure("the supervisor ended at once: see {}", logs);
    const Survey survey = surveyor->survey(survey_limit);
    const std::size_t seats = survey.seats.size();
    const auto has_its_doors = [](const SeatSurvey& seat) {
      return seat.serving_doors() == seat.config.settings.doors;
    };
    const auto open = static_cast<std::size_t>(std::ranges::count_if(survey.seats, has_its_doors));
    const bool serves = std::min(survey.voting(), open) >= survey.thresholds.quorum();
    if (serves) enough = std::min(enough, clock.now() + (await_history ? history_limit : straggler_limit));
    const auto is_whole = [&](const SeatSurvey& seat) {
      return seat.is_voting() && has_its_doors(seat) && (!await_history || seat.status.history_complete);
    };
    if (std::ranges::all_of(survey.seats, is_whole) || (serves && clock.now() >= enough)) return {};
    if (serves || clock.now() < deadline) continue;
    if (survey.voting() > open)
      return failure("only {} of {} seats opened their doors: see {}", open, seats, logs);
    return failure("only {} of {} replicas came to vote{}: see {}", survey.voting(), seats,
                   first_trouble(survey), logs);
  }
  return failure("interrupted");
}

Expected<> stop_supervisor(const ProcessHandle& supervisor) {
  supervisor.signal(SIGTERM);
  supervisor.signal(SIGCONT);
  if (supervisor.wait(stop_limit)) return {};
  supervisor.signal(SIGKILL);
  return failure("some of the cluster's processes are still dying after {:g} s", in_seconds(stop_limit));
}

// A sandbox keeps its disk's lock as descriptor 4. The kernel lists there the locks that it holds by that.
bool is_sandbox_on(const fs::path& process, const fs::path& hosts) {
  std::error_code error;
  const fs::path lock = fs::read_symlink(process / "fd/4", error);
  if (error || lock.extension() != ".lock" || lock.parent_path().filename() != "disks") return false;
  const fs::path own = hosts / lock.parent_path().parent_path().filename() / "disks" / lock.filename();
  if (!fs::equivalent(process / "fd/4", own, error)) return false;
  std::ifstream details(process / "fdinfo/4");
  for (std::string word; details >> word;) {
    if (word == "FLOCK") return true;
  }
  return false;
}

// Bubblewrap ties its child's life to its own only once that has started. If it is killed before, the child
// waits for ever, and nobody could use or wipe its disk. Returns whether there was any.
Expected<bool> kill_orphaned_sandboxes(const ClusterDirectory& directory) {
  bool found = false;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error), end; !error && entry != end; entry.increment(error)) {
    const pid_t pid = std::atoi(entry->path().filename().c_str());
    if (pid <= 0 || !is_sandbox_on(entry->path(), directory.hosts())) continue;
    const auto process = ProcessHandle::open(pid);
    // Asked again, in case the pid went to another process in between.
    if (!process || !is_sandbox_on(entry->path(), directory.hosts())) continue;
    found = true;
    process->signal(SIGKILL);
    if (!process->wait(stop_limit)) return failure("process {} is still dying", pid);
  }
  return found;
}

}  // namespace

Expected<Descriptor> reserve_local(const ClusterDirectory& directory) {
  const std::string root = directory.root();
  KEELHOLD_TRY(open_disk_files(root));  // makes it, and syncs its name
  // A supervisor that has just been killed may hold its lock for a moment.
  if (const auto supervisor = holder_of(directory.supervisor_lock());
      supervisor && !supervisor->wait(dying_limit)) {
    return failure("the cluster in {} is already running: stop it with `keelhold down --dir {}`", root, root);
  }
  if (process_lock_holder(directory.up_lock())) return failure("another `up` is at work in {}", root);
  return take_process_lock(directory.up_lock());
}

bool holds_cluster(const ClusterDirectory& directory) {
  return fs::exists(directory.genesis()) && !fs::exists(directory.unfinished_mark()) &&
         !fs::exists(directory.recovery_mark());
}

Expected<> create_local(const ClusterPlan& plan, const fs::path& images, const ClusterDirectory& directory) {
  if (fs::exists(directory.unfinished_mark())) {
    // The mark goes before anything runs, so beside a log it is not the one that this function wrote.
    if (fs::exists(directory.logs() / "supervisor.log")) {
      return failure("a cluster has run in {}: remove {} to start it again, or use another --dir",
                     directory.root().string(), directory.unfinished_mark().string());
    }
    directory.remove_parts();
  }
  KEELHOLD_TRY(directory.check_vacant());
  KEELHOLD_TRY(store_file(directory.unfinished_mark(), {}, Readers::everyone));
  Expected<> made = deploy(plan, images, directory)
                        .and_then([&](const Motion& founding) { return approve_alone(founding, directory); })
                        .and_then([&] { return provision(directory, {}).map([](std::size_t /*disks*/) {}); });
  if (!made) directory.remove_parts();
  // start_local() syncs this directory before anything runs, so the mark cannot come back over real data.
  fs::remove(directory.unfinished_mark());
  return made;
}

Expected<ProcessHandle> start_local(const ClusterPlan& plan, const ClusterDirectory& directory,
                                    StartOptions options, HeldSignals& interruptions) {
  const auto claim = claim_addresses(directory);
  KEELHOLD_TRY(claim);
  KEELHOLD_TRY(reschedule(plan, directory));
  KEELHOLD_TRY(configure_recycling(plan, directory, options.fresh_hosts));
  fs::create_directories(directory.logs());
  const fs::path log_path = directory.logs() / "supervisor.log";
  const Descriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  const std::string program = own_program();
  auto supervisor = spawn(
      {program, {program, "supervise", "--dir", directory.root()}, {-1, -1, log.get()}, options.detach});
  KEELHOLD_TRY(supervisor);
  const Expected<> serving = await_service(directory, *supervisor, options.await_history, interruptions);
  if (serving) return supervisor;
  KEELHOLD_TRY(stop_supervisor(*supervisor));
  return tl::unexpected(serving.error());
}

Expected<bool> stop_local(const ClusterDirectory& directory) {
  const auto supervisor = holder_to_stop(directory.supervisor_lock());
  KEELHOLD_TRY(supervisor);
  if (*supervisor) KEELHOLD_TRY(stop_supervisor(**supervisor));
  // Those of a supervisor that was killed are dying already; any others were started by hand. They are found
  // by their locks alone, since a cluster whose other files are damaged or withdrawn must stop too.
  bool ran = supervisor->has_value();
  for (const fs::path& homes : {directory.wardens(), directory.hosts()}) {
    std::error_code error;
    for (const fs::path& home : std::vector<fs::path>(fs::directory_iterator(homes, error), {})) {
      const auto process = holder_to_stop(home / "lock");
      KEELHOLD_TRY(process);
      if (!*process) continue;
      ran = true;
      (*process)->signal(SIGKILL);
      if (!(*process)->wait(stop_limit)) return failure("process {} is still dying", (*process)->pid());
    }
    if (error && error != std::errc::no_such_file_or_directory)
      return failure("cannot list {}: {}", homes.string(), error.message());
  }
  const auto had_orphans = kill_orphaned_sandboxes(directory);
  KEELHOLD_TRY(had_orphans);
  ran = ran || *had_orphans;
  if (!ran && !fs::exists(directory.genesis()))
    return failure("there is no cluster in {}", directory.root().string());
  return ran;
}

}  // namespace keelhold
