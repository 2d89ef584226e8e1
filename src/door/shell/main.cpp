#include "door/shell/shell.hpp"
#include "os/threads.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  DoorShell shell(argc, argv);
  LeasedProcess& process = shell.process();
  Door door(process.cluster(), process.identity(), process.loop(), process.mesh(), shell.callers());
  take_short_turns();
  shell.run(door, door, door, [&] { return door.report(); });
}
