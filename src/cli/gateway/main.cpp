// keelhold-gateway: the HTTP gateway, and `pay-file`. It is apart from `keelhold`, which is also the warden
// and the agent, so that it can have an allocator of its own.

#include "cli/program.hpp"

int main(int argc, char** argv) {
  using namespace keelhold::cli;
  const Program program{"The HTTP gateway's commands, which `keelhold` hands to this program.",
                        {{"gateway", gateway_summary, gateway_command},
                         {"export", export_summary, export_command},
                         {"outbox", outbox_summary, outbox_command},
                         {"pay-file", pay_file_summary, pay_file_command}}};
  return run_program(program, argc, argv);
}
