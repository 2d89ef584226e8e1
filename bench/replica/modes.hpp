#pragma once

#include <filesystem>
#include <string>

#include "bench/replica/national.hpp"

namespace keelhold::replica_bench {

struct Options {
  std::string mode;
  std::filesystem::path folder;
  std::filesystem::path disk;
  u64 accounts = 100'000'000;
  LedgerVersion ledger_version = newest_ledger_version;
  double seconds = 125;
  double rate = national_rate;
  double answer_lag = 0.2;
  double age = 29;
  double offered_after = 14;
  double round_trip = 0.02;
  Seat silent = 2;
};

// main.cpp says what each does.
void prepare(const Options& options, const Cluster& cluster);
void voter(const Options& options, const Cluster& cluster);
void restart(const Options& options, const Cluster& cluster);
void sources(const Options& options, const Cluster& cluster);
void successor(const Options& options, const Cluster& cluster);

// The digest of each block's header, from the first block on, as prepare() has written them.
std::vector<Digest> read_headers(const Options& options);

}  // namespace keelhold::replica_bench
