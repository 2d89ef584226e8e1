#pragma once

// Measuring this process, and printing the result.

#include <chrono>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold::replica_bench {

using Json = nlohmann::ordered_json;
using Clock = std::chrono::steady_clock;

double since(Clock::time_point start);
Duration duration_of(double seconds);

// Seconds on a core, by the threads' names.
std::map<std::string, double> thread_seconds();
Json seconds_since(const std::map<std::string, double>& before);
double process_seconds();
u64 peak_megabytes();

// Prints them, and ends the process without freeing gigabytes.
[[noreturn]] void finish(const Json& figures);

}  // namespace keelhold::replica_bench
