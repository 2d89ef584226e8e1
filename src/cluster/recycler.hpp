#pragma once

#include "cluster/directory.hpp"

namespace keelhold {

struct RecyclerOptions {
  Seat seat = 0;
  std::string program;
  Duration timeout{};
  std::filesystem::path key;
  std::filesystem::path images;
};

// Asks the seat's warden which host may go, has the operators' program replace it, and tells the warden the
// new key. It decides nothing and remembers nothing, so it may be killed at any moment. Returns only if it
// cannot begin.
Expected<> run_recycler(const ClusterDirectory& directory, const RecyclerOptions& options);

}  // namespace keelhold
