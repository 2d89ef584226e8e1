// keelhold-upgrade: the only program that reads formats 1 and 2. It is apart from `keelhold`, which is also
// the warden and the agent, so that no server holds that code.

#include "cli/program.hpp"

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  const Program program{"The command that `keelhold` hands to this program.",
                        {{"upgrade", upgrade_summary, upgrade_command}}};
  return run_program(program, argc, argv);
}
