#include "host/system_call_filter.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <cerrno>
#include <memory>

#include "base/bytes.hpp"

namespace keelhold {
namespace {

// With any arguments. Never add sendmsg: with it a process can hand its agent a descriptor that takes for
// ever to close. Nor mkdir, symlink, chmod or setxattr, which leave traps for whoever wipes the disk. Nor
// dup, with which one file could be watched under ever more numbers, or a call that makes pipes or POSIX
// timers, which the kernel counts by user.
constexpr const char* allowed[] = {
    // Loading the image, and bubblewrap's init waiting for it.
    "execve", "arch_prctl", "set_tid_address", "seccomp", "wait4",
    // Memory.
    "brk", "munmap", "mremap", "mprotect", "madvise", "mlock", "munlock",
    // Threads and signals. No process outside the sandbox has a number inside it.
    "futex", "set_robust_list", "rseq", "sched_yield", "sched_getaffinity", "getcpu", "getpid", "gettid",
    "rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack", "restart_syscall", "exit", "exit_group",
    // Time, randomness and facts about the system.
    "clock_gettime", "clock_getres", "gettimeofday", "time", "nanosleep", "clock_nanosleep", "getrandom",
    "uname", "sysinfo", "getrlimit", "getuid", "geteuid", "getgid", "getegid",
    // Files. The sanitizers and allocators use the older calls.
    "close", "read", "write", "writev", "pread64", "pwrite64", "lseek", "stat", "fstat",
    "newfstatat", "access", "faccessat", "faccessat2", "readlink", "readlinkat", "getdents64",
    "fsync", "fdatasync", "sync_file_range",
    // Waiting for events.
    "epoll_create1", "epoll_ctl", "epoll_wait", "epoll_pwait", "eventfd2", "timerfd_create",
    "timerfd_settime",
    // Connections. A NetworkGuard checks their addresses.
    "bind", "listen", "accept4", "connect", "shutdown", "getsockname", "recvfrom"};

// Compares the bits of `mask`. The kernel ignores the upper half of an int, so the filter must too.
scmp_arg_cmp is(unsigned argument, u32 value, u32 mask = ~0U) {
  return {argument, SCMP_CMP_MASKED_EQ, mask, value};
}

scmp_arg_cmp is_below(unsigned argument, u32 power_of_two) {
  return is(argument, 0, ~(power_of_two - 1));
}

}  // namespace

Expected<> write_system_call_filter(const Descriptor& out, bool reads_store) {
  // An error, and the one that makes the C library fall back on an older call: clone3 on clone, for example.
  // Killing would turn one rare call that is missing here into the death of every seat at once.
  const std::unique_ptr<void, decltype(&seccomp_release)> filter(seccomp_init(SCMP_ACT_ERRNO(ENOSYS)),
                                                                 seccomp_release);
  bool good = filter != nullptr;
  const auto allow = [&](const char* name, std::initializer_list<scmp_arg_cmp> when = {}) {
    good = good && seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, seccomp_syscall_resolve_name(name),
                                          when.size(), when.begin()) == 0;
  };
  for (const char* name : allowed) allow(name);
  if (reads_store) {
    // A read-only bind is not enough: a volume that is mounted there later arrives with the host's flags.
    constexpr u32 changing = O_ACCMODE | O_CREAT | O_TRUNC;
    allow("open", {is(1, O_RDONLY, changing)});
    allow("openat", {is(2, O_RDONLY, changing)});
  } else {
    for (const char* name : {"open", "openat", "ftruncate", "renameat", "unlinkat"}) allow(name);
  }

  // A thread with descriptors of its own could hold deleted files that a Meter does not see.
  allow("clone", {is(0, CLONE_THREAD | CLONE_FILES, CLONE_THREAD | CLONE_FILES)});
  // Shared memory can stay in use after it is unmapped, which would defeat the limit on address space.
  // MAP_HUGETLB takes from a pool that the whole host shares.
  allow("mmap", {is(3, MAP_PRIVATE, MAP_TYPE | MAP_HUGETLB)});
  // Real-time signals, from 32 on, queue up against a limit of the user's. The others merge.
  allow("tgkill", {is_below(2, 32)});
  // A thread that waits in these keeps its files alive after they are closed, beyond the limit on open files.
  for (const char* name : {"poll", "ppoll"}) allow(name, {is_below(1, 8)});
  // The host's network is shared, and with it the abstract Unix sockets of its services. So only TCP.
  for (const u32 family : {AF_INET, AF_INET6})
    allow("socket", {is(0, family), is(1, SOCK_STREAM, ~u32{SOCK_NONBLOCK | SOCK_CLOEXEC}), is(2, 0)});
  for (const u32 option : {SO_REUSEADDR, SO_KEEPALIVE, SO_RCVBUF, SO_SNDBUF})
    allow("setsockopt", {is(1, SOL_SOCKET), is(2, option)});
  for (const u32 option : {TCP_NODELAY, TCP_KEEPIDLE, TCP_KEEPINTVL, TCP_USER_TIMEOUT, TCP_CONGESTION})
    allow("setsockopt", {is(1, IPPROTO_TCP), is(2, option)});
  // Urgent data on the agent's sockets would take the agent through kernel code that has had flaws.
  allow("sendto", {is(3, 0, ~u32{MSG_NOSIGNAL | MSG_DONTWAIT | MSG_MORE})});
  for (const u32 option : {SO_ERROR, SO_MEMINFO}) allow("getsockopt", {is(1, SOL_SOCKET), is(2, option)});
  allow("getsockopt", {is(1, IPPROTO_TCP), is(2, TCP_INFO)});
  for (const u32 command : {F_GETFD, F_SETFD, F_GETFL, F_SETFL}) allow("fcntl", {is(1, command)});
  // A lease works through a read-only bind too. It would make an object look damaged to the checker.
  if (!reads_store) allow("fcntl", {is(1, F_SETLEASE)});
  for (const u32 option : {PR_SET_NAME, PR_GET_NAME, PR_SET_NO_NEW_PRIVS}) allow("prctl", {is(0, option)});
  allow("prctl", {is(0, PR_SET_DUMPABLE), is(1, 0)});
  // On itself only, and not on the init that has to run for the sandbox to end.
  allow("prlimit64", {is(0, 0)});
  for (const char* name : {"getpriority", "setpriority"}) allow(name, {is(0, PRIO_PROCESS), is(1, 0)});
  // For short turns. Its limits deny it any real-time priority.
  allow("sched_setattr", {is(0, 0)});
  // The thread sanitizer may start itself again without address randomisation. All ones only asks.
  for (const u32 persona : {~0U, u32{ADDR_NO_RANDOMIZE}}) allow("personality", {is(0, persona)});

  if (!good || seccomp_export_bpf(filter.get(), out.get()) != 0)
    return failure("cannot build the seccomp filter");
  return {};
}

}  // namespace keelhold
