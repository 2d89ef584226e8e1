#include "attack/drill/back_door.hpp"
#include "replica/shell/shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  ReplicaShell shell(argc, argv, KEELHOLD_CORES_PER_DOOR_THREAD);
  LeasedProcess& process = shell.process();
  attack::BackDoor back_door(process, &shell.callers());
  attack::Interposer& attacker = back_door.attacker();
  attack::Interposer& textbook = back_door.textbook();
  Replica replica(process.cluster(), process.identity(), process.grant(), process.loop(), process.files(),
                  textbook, textbook, shell.witnesses());
  textbook.attach({&replica, &replica, [&] { return replica.report(); }});
  attacker.attach({&textbook, &textbook, [&] { return textbook.report(); }});
  shell.run(replica, attacker, attacker, [&] { return attacker.report(); });
}
