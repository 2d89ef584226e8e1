#pragma once

#include <filesystem>

#include "warden/warden.hpp"

namespace keelhold {

// A warden takes up the list of addresses that is put beside its genesis file. It keeps the newest that it
// has heard of in its home, since after a power cut it may need that to find any other warden.
class AddressFiles {
 public:
  AddressFiles(Warden& warden, Runtime& runtime, std::filesystem::path beside_genesis,
               std::filesystem::path home);

  void poll();

 private:
  void take_up(const std::filesystem::path& directory);

  Warden& warden_;
  Runtime& runtime_;
  std::filesystem::path beside_genesis_;
  std::filesystem::path home_;
  // Numbers of lists.
  u64 announced_ = 0;
  u64 saved_ = 0;
  bool is_saving_ = false;
  std::string trouble_;  // as last logged
};

}  // namespace keelhold
