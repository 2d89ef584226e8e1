#pragma once

#include <mutex>

#include "net/door_server.hpp"
#include "net/leased_process.hpp"
#include "replica/replica.hpp"
#include "replica/shell/witness_dialler.hpp"

namespace keelhold {

// All the I/O around a Replica. The program makes the replica itself, out of the parts that this offers.
class ReplicaShell {
 public:
  // Returns once the process has its lease and its ports. If it cannot get them, it says why and exits.
  ReplicaShell(int argc, char** argv, std::size_t cores_per_door_thread);

  LeasedProcess& process() { return *process_; }
  CallerLinks& callers() { return *door_; }
  WitnessLinks& witnesses() { return witnesses_; }

  // Events go to `peer_logic` and `caller_logic`. Drains are the business of `replica`. The warden is told
  // what `report` returns.
  [[noreturn]] void run(Replica& replica, PeerLogic& peer_logic, CallerLogic& caller_logic,
                        const std::function<ReplicaReport()>& report);

 private:
  std::unique_ptr<LeasedProcess> process_;
  WitnessDialler witnesses_{process_->loop(), process_->identity().key};
  // For the threads that make handshakes. Only the logic's thread changes it.
  Delegation delegation_;
  std::mutex delegation_mutex_;
  std::unique_ptr<DoorServer> door_;
};

}  // namespace keelhold
