#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.hpp"

namespace keelhold {

// A directory that lasts for one test.
struct Scratch {
  Scratch() {
    std::string name = std::filesystem::temp_directory_path() / "keelhold-host-XXXXXX";
    KEELHOLD_ASSERT(::mkdtemp(name.data()) != nullptr);
    path = name;
  }
  Scratch(const Scratch&) = delete;
  ~Scratch() { std::filesystem::remove_all(path); }

  std::filesystem::path path;
};

}  // namespace keelhold
