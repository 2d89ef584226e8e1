#include "vault/shell/checker_main.hpp"
#include "vault/shell/vault_shell.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  run_checker_if_asked(argc, argv);
  const auto process = LeasedProcess::start(Role::vault, argc, argv);
  VaultShell shell(*process, process->mesh());
  Vault& vault = shell.vault();
  process->mesh().start(vault);
  // Damage is reported before its repair begins, since the vault may be ended before its next beat.
  bool had_damage = false;
  const auto poll = [&] {
    const VaultReport report = vault.report();
    if (!std::exchange(had_damage, !report.damaged.empty()) && had_damage) process->report(report);
    return vault.poll();
  };
  process->run({.poll = poll, .report = [&] { return FromProcess{vault.report()}; }});
}
