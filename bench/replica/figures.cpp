#include "bench/replica/figures.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <filesystem>
#include <fstream>

namespace keelhold::replica_bench {

double since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

Duration duration_of(double seconds) {
  return Duration(static_cast<Duration::rep>(seconds * 1e6));
}

std::map<std::string, double> thread_seconds() {
  std::map<std::string, double> all;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    double running = 0;
    std::ifstream(task.path() / "comm") >> name;
    std::ifstream(task.path() / "schedstat") >> running;
    all[task.path().filename() == std::to_string(getpid()) ? "voting" : name] += running / 1e9;
  }
  return all;
}

Json seconds_since(const std::map<std::string, double>& before) {
  Json used = Json::object();
  for (auto [name, seconds] : thread_seconds()) {
    if (before.contains(name)) seconds -= before.at(name);
    if (seconds >= 0.01) used[name] = std::round(seconds * 100) / 100;
  }
  return used;
}

double process_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

u64 peak_megabytes() {
  std::ifstream status("/proc/self/status");
  u64 kilobytes = 0;
  for (std::string word; status >> word;) {
    if (word == "VmHWM:") status >> kilobytes;
  }
  return kilobytes / 1024;
}

void finish(const Json& figures) {
  fmt::print("{}\n", figures.dump());
  std::fflush(stdout);
  _exit(0);
}

}  // namespace keelhold::replica_bench
