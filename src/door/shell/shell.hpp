#pragma once

#include "door/door.hpp"
#include "net/door_server.hpp"
#include "net/leased_process.hpp"

namespace keelhold {

// All the I/O around a Door. The program makes the door itself, out of the parts that this offers.
class DoorShell {
 public:
  // Returns once the process has its lease and its ports. If it cannot get them, it says why and exits.
  DoorShell(int argc, char** argv);

  LeasedProcess& process() { return *process_; }
  CallerLinks& callers() { return *server_; }

  // Events go to `peer_logic` and `caller_logic`, and drains to `door`. The warden is told what `report`
  // returns.
  [[noreturn]] void run(Door& door, PeerLogic& peer_logic, CallerLogic& caller_logic,
                        const std::function<DoorReport()>& report);

 private:
  std::unique_ptr<LeasedProcess> process_;
  std::unique_ptr<DoorServer> server_;
};

}  // namespace keelhold
