#pragma once

#include "base/files.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// The one warden that an agent obeys. A later one proves itself with the operators' signed list, and the host
// never goes back to an earlier one.
//
// A replica that was broken into can fill the host's disk. So the file that names the warden is made before
// anything runs, and is later only written over.
class Master {
 public:
  static Expected<Master> load(const Cluster& cluster, Seat seat, Files& home);

  const Appointment& warden() const { return warden_; }

  // For a caller that has proved `key` and shown `hello`. True if it is the warden, from now on if not
  // before. A failing disk never keeps the earlier one in office.
  bool admits(const PublicKey& key, ByteView hello);

  // Makes the present warden outlast a restart. Call it after admits(), and again until it succeeds.
  Expected<> save();

 private:
  Master(const Cluster& cluster, Appointment warden, Files& home)
      : cluster_(cluster), warden_(warden), home_(home) {}

  const Cluster& cluster_;
  Appointment warden_;
  Files& home_;
  // False at first, so that a damaged or older copy in the file is repaired.
  bool is_saved_ = false;
};

}  // namespace keelhold
