#include "net/leased_process.hpp"
#include "vault/vault.hpp"

int main(int argc, char** argv) {
  using namespace keelhold;
  const auto process = LeasedProcess::start(Role::vault, argc, argv);
  Vault vault(process->cluster(), process->grant(), process->loop(), process->files(), process->mesh());
  process->mesh().start(vault);
  process->run({.poll = [&] { return vault.poll(); }, .report = [&] { return FromProcess{vault.report()}; }});
}
