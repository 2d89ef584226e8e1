#include "os/seal.hpp"

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstddef>
#include <vector>

namespace keelhold {
namespace {

#if defined(__x86_64__)
constexpr __u32 own_architecture = AUDIT_ARCH_X86_64;
#elif defined(__aarch64__)
constexpr __u32 own_architecture = AUDIT_ARCH_AARCH64;
#endif
// From here on, x86-64 numbers the same calls again for its x32 interface.
constexpr __u32 first_x32_call = 0x40000000;

constexpr sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
constexpr sock_filter refuse = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM);

std::array<int, spare_epoll_instances> spare_epolls;
std::atomic<int> spare_epolls_left = 0;

sock_filter load(__u32 offset) {
  return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offset);
}

// Skips the next `count` instructions unless the loaded word passes the test.
sock_filter only_if(__u16 test, __u32 value, __u8 count) {
  return BPF_JUMP(static_cast<__u16>(BPF_JMP | test | BPF_K), value, 0, count);
}

}  // namespace

// Written without libseccomp, which everybody who links the client library would otherwise need.
bool seal_code() {
  for (int& spare : spare_epolls) {
    spare = ::epoll_create1(EPOLL_CLOEXEC);
    if (spare < 0) return false;
  }
  spare_epolls_left = spare_epoll_instances;

  std::vector<sock_filter> filter{load(offsetof(seccomp_data, arch)),
                                  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, own_architecture, 1, 0),
                                  refuse,
                                  load(offsetof(seccomp_data, nr)),
                                  only_if(BPF_JGE, first_x32_call, 1),
                                  refuse};
  // A personality can make all readable memory executable, and the kernel compiles a filter to machine code.
  for (const __u32 call :
       {SYS_execve, SYS_execveat, SYS_personality, SYS_shmat, SYS_seccomp, SYS_epoll_create1}) {
    filter.insert(filter.end(), {only_if(BPF_JEQ, call, 1), refuse});
  }
  // A mapping would keep a deleted file on the disk, where the agent cannot count it.
  filter.insert(filter.end(), {only_if(BPF_JEQ, SYS_mmap, 4), load(offsetof(seccomp_data, args[3])),
                               BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, MAP_ANONYMOUS, 1, 0), refuse,
                               load(offsetof(seccomp_data, nr))});
  for (const __u32 call : {SYS_mmap, SYS_mprotect, SYS_pkey_mprotect}) {
    filter.insert(filter.end(), {only_if(BPF_JEQ, call, 4), load(offsetof(seccomp_data, args[2])),
                                 only_if(BPF_JSET, PROT_EXEC, 1), refuse, allow});
  }
  filter.push_back(allow);
  const sock_fprog program{static_cast<unsigned short>(filter.size()), filter.data()};
  return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &program) == 0;
}

int open_epoll() {
  const int made = ::epoll_create1(EPOLL_CLOEXEC);
  if (made >= 0 || errno != EPERM) return made;
  const int spare = --spare_epolls_left;
  return spare >= 0 ? spare_epolls[static_cast<std::size_t>(spare)] : -1;
}

}  // namespace keelhold
