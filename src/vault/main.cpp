#include "vault/shell/checker_main.hpp"
#include "vault/shell/vault_shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  run_checker_if_asked(argc, argv);
  const auto process = LeasedProcess::start(Role::vault, argc, argv);
  VaultShell shell(*process, process->mesh());
  Vault& vault = shell.vault();
  process->mesh().start(vault);
  process->run({.poll = [&] { return vault.poll(); }, .report = [&] { return FromProcess{vault.report()}; }});
}
