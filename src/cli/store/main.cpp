// keelhold-store: the only program that talks to an S3 service. It is apart from `keelhold`, which needs no
// shared library but the C and C++ runtimes.

#include "cli/program.hpp"

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  const Program program{"The command that `keelhold` hands to this program.",
                        {{"store", store_summary, store_command}}};
  return run_program(program, argc, argv);
}
