#pragma once

#include <filesystem>

#include "base/files.hpp"
#include "protocol/genesis.hpp"
#include "protocol/witness_messages.hpp"

namespace keelhold {

struct WitnessConfig {
  std::string host;  // its name, for the log
  Seat seat = 0;
  Address listen;
  std::filesystem::path genesis;
  std::filesystem::path home;  // the host's, with its key
};

// To its agent, which is the same program.
struct FromWitnessProcess {
  WitnessReport report;
  std::optional<IpAddress> flooded_from;
};

// Where a host's witness keeps its copies.
inline std::filesystem::path witness_directory(const std::filesystem::path& home) {
  return home / "witness";
}

// Makes that directory, if it is missing.
Expected<std::unique_ptr<Files>> open_witness_files(const std::filesystem::path& home);

// Writes its reports to standard output, and serves until standard input closes.
Expected<> run_witness(const WitnessConfig& config);

}  // namespace keelhold
