#include "attack/drill/back_door.hpp"
#include "door/shell/shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  DoorShell shell(argc, argv);
  LeasedProcess& process = shell.process();
  attack::BackDoor back_door(process, &shell.callers());
  attack::Interposer& attacker = back_door.attacker();
  Door door(process.cluster(), process.identity(), process.loop(), attacker, attacker);
  attacker.attach({.peer_logic = &door, .caller_logic = &door, .door_report = [&] { return door.report(); }});
  shell.run(door, attacker, attacker, [&] { return attacker.door_report(); });
}
