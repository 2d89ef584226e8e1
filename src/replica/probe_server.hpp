#pragma once

#include <map>

#include "base/allowance.hpp"
#include "door/ingress.hpp"
#include "execution/attestations.hpp"
#include "protocol/evidence.hpp"
#include "storage/log.hpp"
#include "sync/replica_peers.hpp"

namespace keelhold {

// Answers callers' probes with what this replica knows of the cluster. For a warden it also signs which block
// is on its disk.
class ProbeServer {
 public:
  // All of these outlive it.
  struct Parts {
    const Process& process;
    const ReplicaPeers& peers;
    const Log& log;
    Attestations& attestations;
    const Evidence& evidence;
    Ingress& ingress;
    CallerLinks& callers;
  };

  explicit ProbeServer(const Parts& parts);

  // A replica that no longer follows blocks shows no header, since that would be ever older.
  void on_probe(CallerId caller, const Probe& probe, bool follows_blocks);

 private:
  bool may_sign_for(CallerId caller);

  const Process& process_;
  const ReplicaPeers& peers_;
  const Log& log_;
  Attestations& attestations_;
  const Evidence& evidence_;
  Ingress& ingress_;
  CallerLinks& callers_;

  std::map<Seat, Allowance> probe_signatures_;                  // for wardens
  std::optional<std::pair<Time, DoorStanding>> door_standing_;  // shared by probes that come together
};

}  // namespace keelhold
