#include "attack/drill/back_door.hpp"
#include "vault/shell/checker_main.hpp"
#include "vault/shell/vault_shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  run_checker_if_asked(argc, argv);
  const auto process = LeasedProcess::start(Role::vault, argc, argv);
  attack::BackDoor back_door(*process, nullptr);
  attack::Interposer& between = back_door.attacker();
  VaultShell shell(*process, between);
  back_door.system_calls().read_through(shell.store());
  Vault& vault = shell.vault();
  between.attach({&vault});
  process->mesh().start(between);
  process->run(
      {.poll = [&] { return between.poll(); }, .report = [&] { return FromProcess{vault.report()}; }});
}
