#include "replica/shell/shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  ReplicaShell shell(argc, argv, KEELHOLD_CORES_PER_DOOR_THREAD);
  LeasedProcess& process = shell.process();
  Replica replica(process.cluster(), process.identity(), process.grant(), process.loop(), process.files(),
                  process.mesh(), shell.callers(), shell.witnesses());
  shell.run(replica, replica, replica, [&] { return replica.report(); });
}
