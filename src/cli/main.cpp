#include "cli/program.hpp"

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  Program program{"A payment ledger that outlasts the loss of any replica to an attacker."};
#define KEELHOLD_COMMAND(name, summary) program.commands.push_back({#name, summary, name##_command});
#define KEELHOLD_COMMAND_IN(other, name, summary) \
  program.commands.push_back({#name, summary, OtherProgram{"keelhold-" #other}});
#include "cli/commands.inc"
  return run_program(program, argc, argv);
}
