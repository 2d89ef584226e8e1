#include "attack/drill/back_door.hpp"
#include "vault/vault.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  const auto process = LeasedProcess::start(Role::vault, argc, argv);
  attack::BackDoor back_door(*process, nullptr);
  attack::Interposer& between = back_door.attacker();
  Vault vault(process->cluster(), process->grant(), process->loop(), process->files(), between);
  between.attach({&vault});
  process->mesh().start(between);
  process->run(
      {.poll = [&] { return between.poll(); }, .report = [&] { return FromProcess{vault.report()}; }});
}
