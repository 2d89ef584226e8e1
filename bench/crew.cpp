#include "bench/crew.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "bench/write_all.hpp"

namespace keelhold::bench {
namespace {

constexpr std::size_t files_besides_doors = 500;
// Linux shares the processors among sessions, and each replica has one. In a single session, these threads
// would wait for a processor many times as long as a replica's do, and that would count as the cluster's
// wait.
constexpr std::size_t threads_per_process = 4;
constexpr int pipe_bytes = 1 * mib;

std::size_t divided_up(std::size_t total, std::size_t parts) {
  return (total + parts - 1) / parts;
}

[[noreturn]] void run_process(const Setting& setting, std::size_t first_driver,
                              std::vector<Descriptor> pipes) {
  Handshaker handshaker(divided_up(pipes.size(), 2), Priority::normal);
  const auto headers = std::make_shared<HeaderCache>();
  const std::size_t gateways_each = divided_up(setting.gateways, setting.board.tallies().size());
  std::deque<Driver> drivers;
  for (Descriptor& pipe : pipes) {
    auto sent_log = SentLog::create(setting.local.state_directory(), gateways_each);
    if (!sent_log) {
      setting.board.fail(sent_log.error());
      ::_exit(EXIT_FAILURE);
    }
    drivers.emplace_back(setting, first_driver + drivers.size(), std::move(pipe), std::move(*sent_log),
                         handshaker, headers);
  }
  std::vector<std::thread> threads;
  threads.reserve(drivers.size());
  for (Driver& driver : drivers)
    threads.push_back(start_thread("driver", Priority::normal, [&] { driver.run(); }));
  for (std::thread& thread : threads) thread.join();
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

Crew::Shape Crew::Shape::for_run(std::size_t gateways, std::size_t connections_each, std::size_t threads) {
  const std::size_t files = raise_open_file_limit();
  const std::size_t for_doors = files - std::min(files / 2, files_besides_doors);
  const std::size_t drivers = std::min(threads, gateways);
  const std::size_t processes =
      std::max(divided_up(gateways * connections_each, for_doors), divided_up(drivers, threads_per_process));
  return {processes, divided_up(drivers, processes)};
}

Crew::Crew(const Setting& setting, Shape shape) : board_(setting.board), part_(setting.part) {
  for (std::size_t process = 0; process < shape.processes && !board_.has_failed(); ++process) {
    const auto forked = fork_process(setting, process * shape.threads_each, shape.threads_each);
    if (!forked) board_.fail(forked.error());
  }
}

Expected<> Crew::fork_process(const Setting& setting, std::size_t first_driver, std::size_t drivers) {
  std::vector<Descriptor> reading_ends;
  while (reading_ends.size() < drivers) {
    std::array<int, 2> ends{};
    if (::pipe(ends.data()) != 0) return system_failure("cannot make a pipe");
    reading_ends.emplace_back(ends[0]);
    pipes_.emplace_back(ends[1]);
    ::fcntl(ends[1], F_SETPIPE_SZ, pipe_bytes);  // only saves wake-ups, so it may fail
  }
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return system_failure("cannot start a process");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent) ::_exit(EXIT_FAILURE);
    ::setsid();
    pipes_.clear();
    run_process(setting, first_driver, std::move(reading_ends));
  }
  processes_.push_back(child);
  return {};
}

void Crew::reap(bool waits) {
  std::erase_if(processes_, [&](pid_t process) {
    int status = 0;
    if (::waitpid(process, &status, waits ? 0 : WNOHANG) == 0) return false;
    if (status != 0) board_.fail({fmt::format("a load process ended early (wait status {})", status)});
    return true;
  });
}

void Crew::await_connections() {
  const auto is_connected = [](const Tally& tally) { return tally.is_connected.load(); };
  while (!board_.has_failed() && !std::ranges::all_of(board_.tallies(), is_connected)) {
    std::this_thread::sleep_for(10ms);
    reap(false);
  }
}

void Crew::deal(std::span<const Row> rows) {
  std::vector<std::vector<Row>> hands(pipes_.size());
  for (const Row& row : rows) {
    if (part_.has(row.gateway)) hands[row.gateway / part_.count % hands.size()].push_back(row);
  }
  raise_to(board_.last_due_us, rows.back().at_us);
  for (std::size_t driver = 0; driver < hands.size() && !board_.has_failed(); ++driver) {
    const ByteView bytes(reinterpret_cast<const u8*>(hands[driver].data()),
                         hands[driver].size() * sizeof(Row));
    if (const auto written = write_all(pipes_[driver], bytes, "to a load process"); !written) {
      board_.fail(written.error());
    }
  }
}

void Crew::join() {
  pipes_.clear();
  reap(true);
}

}  // namespace keelhold::bench
