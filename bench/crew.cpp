#include "bench/crew.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <map>

namespace keelhold::bench {
namespace {

// Rows are dealt this long before they are due, whether or not the drivers keep up.
constexpr u64 read_ahead_us = 2'000'000;
// Only beyond this many unsent rows, which take 1.3 GB, does a driver that has fallen behind hold up others.
constexpr u64 unsent_rows_max = 32'000'000;

// In each process, for members that flood.
constexpr std::size_t spare_threads = 3;

[[noreturn]] void run_process(const Setting& setting, std::map<std::size_t, RowReader> queues) {
  const Assignment& assignment = setting.assignment;
  Handshaker handshaker(std::max<std::size_t>(assignment.busy_threads / assignment.processes / 2, 1),
                        Priority::normal);
  const auto headers = std::make_shared<HeaderCache>();
  std::deque<Driver> drivers;
  for (auto& [driver, rows] : queues) {
    auto sent_log = SentLog::create(setting.local.state_directory(), assignment.gateways[driver].size());
    if (!sent_log) {
      setting.board.fail(sent_log.error());
      ::_exit(EXIT_FAILURE);
    }
    drivers.emplace_back(setting, driver, std::move(rows), std::move(*sent_log), handshaker, headers);
  }
  std::vector<DriverPool::Job> jobs;
  std::ranges::transform(drivers, std::back_inserter(jobs), &Driver::job);
  DriverPool::run(std::move(jobs), assignment.busy_threads / assignment.processes + spare_threads);
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

Crew::Crew(const Setting& setting)
    : board_(setting.board), assignment_(setting.assignment), queues_(assignment_.drivers()) {
  for (std::size_t process = 0; process < assignment_.processes && !board_.has_failed(); ++process) {
    const auto forked = fork_process(setting, process);
    if (!forked) board_.fail(forked.error());
  }
}

Expected<> Crew::fork_process(const Setting& setting, std::size_t process) {
  std::map<std::size_t, RowReader> readers;
  for (std::size_t driver = 0; driver < assignment_.drivers(); ++driver) {
    if (assignment_.process_of(driver) != process) continue;
    auto queue = make_row_queue();
    KEELHOLD_TRY(queue);
    queues_[driver] = std::move(queue->first);
    readers.emplace(driver, std::move(queue->second));
  }
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return system_failure("cannot start a process");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent) ::_exit(EXIT_FAILURE);
    ::setsid();
    queues_.clear();
    run_process(setting, std::move(readers));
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
  std::vector<std::vector<Row>> hands(queues_.size());
  for (const Row& row : rows) {
    if (const auto& place = assignment_.places[row.gateway]) hands[place->driver].push_back(row);
  }
  raise_to(board_.last_due_us, rows.back().at_us);
  for (std::size_t driver = 0; driver < hands.size() && !board_.has_failed(); ++driver) {
    dealt_ += hands[driver].size();
    if (const auto written = queues_[driver]->write(hands[driver]); !written) board_.fail(written.error());
  }
  const auto is_far_enough_ahead = [&] {
    return rows.back().at_us > board_.now_us() + read_ahead_us ||
           dealt_ - board_.sum(&Tally::offered) > unsent_rows_max;
  };
  while (!board_.has_failed() && is_far_enough_ahead()) {
    std::this_thread::sleep_for(10ms);
    reap(false);
  }
}

void Crew::join() {
  queues_.clear();
  reap(true);
}

}  // namespace keelhold::bench
