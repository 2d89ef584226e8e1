#pragma once

#include <filesystem>

#include "protocol/genesis.hpp"

namespace keelhold {

// The one warden that an agent obeys. A later one proves itself with the operators' signed list, and the host
// never goes back to an earlier one.
class Master {
 public:
  // That list is kept in `home`.
  static Expected<Master> load(const Cluster& cluster, Seat seat, std::filesystem::path home);

  const Appointment& warden() const { return warden_; }

  // For a caller that has proved `key` and shown `hello`. True if it is the warden, from now on if not
  // before.
  Expected<bool> admits(const PublicKey& key, ByteView hello);

 private:
  Master(const Cluster& cluster, Appointment warden, std::filesystem::path home)
      : cluster_(cluster), warden_(warden), home_(std::move(home)) {}

  const Cluster& cluster_;
  Appointment warden_;
  std::filesystem::path home_;
};

}  // namespace keelhold
