#include "attack/drill/back_door.hpp"
#include "replica/shell/shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  ReplicaShell shell(argc, argv, KEELHOLD_CORES_PER_DOOR_THREAD);
  LeasedProcess& process = shell.process();
  attack::BackDoor back_door(process, &shell.callers());
  attack::Interposer& between = back_door.interposer();
  Replica replica(process.cluster(), process.identity(), process.grant().first_start, process.loop(),
                  process.files(), between, between);
  between.attach({&replica, &replica, [&] { return replica.report(); }});
  shell.run(replica, between, between);
}
