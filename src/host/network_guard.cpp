#include "host/network_guard.hpp"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "base/allowance.hpp"
#include "host/descriptor_message.hpp"
#include "net/socket_address.hpp"
#include "net/sockets.hpp"
#include "os/spawn.hpp"
#include "os/threads.hpp"
#include "os/usage.hpp"

namespace keelhold {
namespace {

constexpr Duration setup_limit = 10s;

// The sandbox's own filter refuses other architectures' calls, and every other way to name an address.
// Only the guard sets SO_REUSEADDR: the process's own call does nothing, and reports success.
constexpr sock_filter notify_of_addresses[] = {
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_connect, 9, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_bind, 8, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_listen, 7, 0),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_setsockopt, 0, 5),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SOL_SOCKET, 0, 3),
    BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SO_REUSEADDR, 0, 1),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | 0),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF)};

Descriptor copy_descriptor(const ProcessHandle& process, int number) {
  return Descriptor(static_cast<int>(::syscall(SYS_pidfd_getfd, process.descriptor(), number, 0)));
}

bool copy_address(pid_t process, u64 from, SocketAddress& to) {
  const iovec local{to.get(), to.size};
  const iovec remote{std::bit_cast<void*>(from), to.size};
  return ::process_vm_readv(process, &local, 1, &remote, 1, 0) == to.size;
}

// A stop signal restarts a call that has been carried out already, so a repeat gets the first answer again.
int connect_or_bind(bool connects, const Descriptor& socket, const Address& address) {
  SocketAddress native(address);
  if (!connects && local_address(socket) == address) return 0;
  if ((connects ? ::connect : ::bind)(socket.get(), native.get(), native.size) == 0 || errno == EISCONN)
    return 0;
  return errno == EALREADY ? EINPROGRESS : errno;
}

}  // namespace

struct NetworkGuard::Shared {
  void serve(const Descriptor& calls, const Descriptor& guard) {
    using Clock = std::chrono::steady_clock;
    std::optional<ProcessHandle> process;  // the sandbox has only one that makes such calls
    Clock::time_point turn;
    while (true) {
      pollfd ready[] = {{calls.get(), POLLIN, 0}, {guard.get(), POLLIN, 0}};
      if (::poll(ready, 2, -1) < 0) continue;
      if (ready[0].revents != POLLIN || ready[1].revents != 0) return;
      seccomp_notif call{};
      if (::ioctl(calls.get(), SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) continue;
      turn = std::max(turn, Clock::now() - 1s) + Duration(1s) / calls_per_second;
      std::this_thread::sleep_until(turn);
      if (!process) {
        auto caller = ProcessHandle::open(process_of_thread(static_cast<pid_t>(call.pid)));
        // While the call waits, its thread's number cannot have passed to another process.
        if (caller && ::ioctl(calls.get(), SECCOMP_IOCTL_NOTIF_ID_VALID, &call.id) == 0)
          process = std::move(*caller);
      }
      seccomp_notif_resp answer{.id = call.id, .error = -(process ? carry_out(*process, call.data) : ESRCH)};
      ::ioctl(calls.get(), SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
  }

  // Returns 0, or an errno. The call is made here, with a copy of the address. If the process were told to go
  // on with its own, another of its threads could change the address after the check.
  int carry_out(const ProcessHandle& process, const seccomp_data& call) {
    const Descriptor socket = copy_descriptor(process, static_cast<int>(call.args[0]));
    if (!socket) return errno;
    if (call.nr == SYS_listen) {
      // On a socket that is not bound, the kernel would choose a port.
      if (!permits(&Shared::listeners, local_address(socket))) return EACCES;
      return ::listen(socket.get(), static_cast<int>(call.args[1])) == 0 ? 0 : errno;
    }
    SocketAddress native;
    native.size = std::min(native.size, static_cast<socklen_t>(call.args[2]));
    if (!copy_address(process.pid(), call.args[1], native)) return errno;
    if (!native.address()) return EAFNOSUPPORT;
    const bool connects = call.nr == SYS_connect;
    const Address address = *native.address();
    if (!permits(connects ? &Shared::destinations : &Shared::listeners, address)) return EACCES;
    if (connects && !take_local_port(address)) return EADDRNOTAVAIL;
    // A connection stays in the kernel after its process has died, for as long as the other end likes.
    // Without this option, which accepted sockets inherit, it would keep every later process from its port.
    const int on = 1;
    if (::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0) return errno;
    // Closing resets, so nothing unsent stays in the kernel. The process may not set this itself: with a long
    // time it could hang whichever thread outside happens to let go of the socket last.
    const linger at_once{.l_onoff = 1, .l_linger = 0};
    if (::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once) != 0) return errno;
    return connect_or_bind(connects, socket, address);
  }

  bool permits(std::vector<PortRange> Shared::* allowed, const Address& address) {
    const std::lock_guard lock(mutex);
    if (std::ranges::any_of(this->*allowed, [&](const PortRange& range) { return range.contains(address); }))
      return true;
    refusal = address;
    return false;
  }

  bool take_local_port(const Address& destination) {
    constexpr Duration cost = Duration(1s) / connections_per_second;
    const Time now{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch()) +
                   cost * connections_at_once};  // so that the allowance is full even just after booting
    Allowance& allowance = local_ports.try_emplace(destination, cost * connections_at_once).first->second;
    if (!allowance.allows(now)) return false;
    allowance.spend(now, cost);
    return true;
  }

  std::map<Address, Allowance> local_ports;  // by destination; only for the guard's thread

  std::mutex mutex;  // never held across a system call
  std::vector<PortRange> destinations;
  std::vector<PortRange> listeners;
  std::optional<Address> refusal;
};

NetworkGuard::NetworkGuard(Descriptor ours, Descriptor theirs)
    : ours_(std::move(ours)), theirs_(std::move(theirs)), shared_(std::make_shared<Shared>()) {}

Expected<NetworkGuard> NetworkGuard::make() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends) != 0)
    return system_failure("cannot make a socket for the network guard");
  return NetworkGuard(Descriptor(ends[0]), Descriptor(ends[1]));
}

Expected<> NetworkGuard::try_out() {
  auto guard = make();
  KEELHOLD_TRY(guard);
  const auto child = spawn({.program = "/bin/sleep",
                            .arguments = {"sleep", "60"},
                            .descriptors = {-1},
                            .before_exec = guard->entrance()});
  KEELHOLD_TRY(child);
  Expected<> outcome = guard->start();
  SocketAddress nothing;
  if (outcome && !copy_descriptor(*child, 0)) outcome = system_failure("cannot use", "pidfd_getfd");
  if (outcome && !copy_address(child->pid(), 0, nothing) && errno != EFAULT)
    outcome = system_failure("cannot use", "process_vm_readv");
  child->signal(SIGKILL);
  child->wait(setup_limit);
  child->reap();
  return outcome;
}

std::function<bool()> NetworkGuard::entrance() const {
  return [socket = theirs_.get()] {
    const sock_fprog program{std::size(notify_of_addresses), const_cast<sock_filter*>(notify_of_addresses)};
    ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    const auto calls = static_cast<int>(
        ::syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program));
    const int error = errno;
    return DescriptorMessage<int>::send(socket, error, calls) && calls >= 0;
  };
}

Expected<> NetworkGuard::start() {
  pollfd sent{ours_.get(), POLLIN, 0};
  if (::poll(&sent, 1, setup_limit / 1ms) != 1) return failure("the process did not enter its network guard");
  int error = 0;
  const auto calls = std::make_shared<Descriptor>(DescriptorMessage<int>::receive(ours_.get(), error));
  if (!*calls) {
    errno = error;
    return system_failure("cannot use", "seccomp's user notification");
  }
  const auto guard = std::make_shared<Descriptor>(std::move(ours_));
  start_thread("network-guard", Priority::normal, [shared = shared_, calls, guard] {
    shared->serve(*calls, *guard);
  }).detach();
  return {};
}

void NetworkGuard::allow(std::vector<PortRange> destinations, std::vector<PortRange> listeners) {
  const std::lock_guard lock(shared_->mutex);
  shared_->destinations = std::move(destinations);
  shared_->listeners = std::move(listeners);
}

void NetworkGuard::set_destinations(std::vector<PortRange> destinations) {
  const std::lock_guard lock(shared_->mutex);
  shared_->destinations = std::move(destinations);
}

std::optional<Address> NetworkGuard::take_refusal() {
  const std::lock_guard lock(shared_->mutex);
  return std::exchange(shared_->refusal, std::nullopt);
}

}  // namespace keelhold
