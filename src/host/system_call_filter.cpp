#include "host/system_call_filter.hpp"

#include <sched.h>
#include <seccomp.h>
#include <sys/socket.h>

#include <cerrno>
#include <memory>

namespace keelhold {
namespace {

constexpr const char* forbidden[] = {
    // Other processes.
    "fork", "vfork", "ptrace", "process_vm_readv", "process_vm_writev", "pidfd_getfd", "kcmp",
    // Ways out of the namespaces.
    "unshare", "setns", "mount", "umount2", "pivot_root", "chroot", "fsopen", "fsconfig", "fsmount", "fspick",
    "move_mount", "open_tree", "mount_setattr", "name_to_handle_at", "open_by_handle_at",
    // Traps for whoever reads or wipes the disk.
    "symlink", "symlinkat", "mkdir", "mkdirat", "mknod", "mknodat", "chmod", "fchmodat",
    // What outlasts a process, or has often had flaws.
    "add_key", "request_key", "keyctl", "bpf", "perf_event_open", "userfaultfd", "io_uring_setup", "syslog"};

}  // namespace

Expected<> write_system_call_filter(const Descriptor& out) {
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ALLOW),
                                                                 seccomp_release);
  bool good = filter != nullptr;
  const auto refuse = [&](const char* name, int error, std::initializer_list<scmp_arg_cmp> when = {}) {
    good = good && seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(error),
                                          seccomp_syscall_resolve_name(name), when.size(), when.begin()) == 0;
  };
  for (const char* name : forbidden) refuse(name, EPERM);
  refuse("clone", EPERM, {{0, SCMP_CMP_MASKED_EQ, CLONE_THREAD, 0}});
  // Its flags are out of a filter's sight. The C library then falls back on clone.
  refuse("clone3", ENOSYS);
  // The host's network is shared, and with it the abstract Unix sockets of its services.
  refuse("socket", EAFNOSUPPORT, {{0, SCMP_CMP_NE, AF_INET, 0}});
  if (!good || seccomp_export_bpf(filter.get(), out.get()) != 0)
    return failure("cannot build the seccomp filter");
  return {};
}

}  // namespace keelhold
