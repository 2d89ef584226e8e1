#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "format1/ending.hpp"

namespace keelhold {

// One of tests/fixtures/format-1, unpacked into a directory of its own.
class Fixture {
 public:
  explicit Fixture(const std::string& name);
  Fixture(const Fixture&) = delete;
  ~Fixture() { std::filesystem::remove_all(home); }

  Files& open(const std::filesystem::path& folder);
  // Of replicas or of vaults, by the names of their hosts.
  std::vector<format1::ReplicaDisk> disks(std::string_view role = "replica");
  std::filesystem::path folder_of(const format1::ReplicaDisk& disk) const { return folders_.at(disk.files); }
  std::multimap<Seat, format1::BayMark> marks();
  Expected<format1::Ending> ending() { return format1::find_ending(cluster, disks(), marks()); }
  // Every entry, back to back.
  Bytes journal(const format1::Journal& live);
  // Every file's digest.
  std::map<std::filesystem::path, Digest> contents() const;

  const std::filesystem::path home;
  const Cluster cluster;
  const nlohmann::json answers;

 private:
  std::vector<std::unique_ptr<Files>> opened_;
  std::map<Files*, std::filesystem::path> folders_;
};

inline const auto every_fixture = testing::Values("stopped", "killed", "recovered", "recovered-never-started",
                                                  "never-started", "seven-seats", "many-machines");

}  // namespace keelhold
