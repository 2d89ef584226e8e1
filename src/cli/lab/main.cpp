// keelhold-lab: the attacker, the load generator and the demo. They are apart from `keelhold`, which is also
// the warden and the agent, so that the processes which everything trusts hold none of their code.

#include "cli/program.hpp"

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  const Program program{"The commands for trials, which `keelhold` hands to this program.",
                        {{"bench", bench_summary, bench_command},
                         {"demo", demo_summary, demo_command},
                         {"attack", attack_summary, attack_command},
                         // The demo's cluster is started as `up` starts one, by running this program again.
                         {"supervise", supervise_summary, OtherProgram{"keelhold"}}}};
  return run_program(program, argc, argv);
}
