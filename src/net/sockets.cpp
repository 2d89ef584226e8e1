#include "net/sockets.hpp"

#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include "net/socket_address.hpp"

namespace keelhold {
namespace {

constexpr int listen_backlog = 8192;
// The kernel may go on sending this much of a closed socket, which is about what the socket itself takes.
constexpr std::size_t last_words_bytes = 4 * kib;

// The kernel ends a connection whose other machine has vanished, after about half a minute.
constexpr int idle_seconds_before_probes = 20;
constexpr int seconds_between_probes = 5;
constexpr int unacknowledged_limit_ms = 30'000;

// An option works in the sandbox only if host/system_call_filter.cpp lists it.
void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// Accepted sockets inherit these options from their listener.
Expected<Descriptor> make_socket(int family) {
  Descriptor made(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!made) return system_failure("cannot make a socket");
  // On a dialler too, or the port that it happens to get would be closed to listeners.
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(made, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(made, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(made, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds_before_probes);
  set_option(made, IPPROTO_TCP, TCP_KEEPINTVL, seconds_between_probes);
  set_option(made, IPPROTO_TCP, TCP_USER_TIMEOUT, unacknowledged_limit_ms);
  return made;
}

std::array<u32, SK_MEMINFO_VARS> memory_of(const Descriptor& socket) {
  std::array<u32, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory;
}

bool should_wait() {
  return errno == EAGAIN || errno == EINTR;
}

}  // namespace

Expected<Descriptor> listen_on(const Address& address) {
  const std::string name = to_string(address);
  SocketAddress native(address);
  auto socket = make_socket(native.family());
  KEELHOLD_TRY(socket);
  if (bind(socket->get(), native.get(), native.size) != 0 || listen(socket->get(), listen_backlog) != 0) {
    return system_failure("cannot listen on", name);
  }
  return socket;
}

Address local_address(const Descriptor& socket) {
  SocketAddress native;
  getsockname(socket.get(), native.get(), &native.size);
  return native.address().value_or(Address());
}

// No bind() first: connect() may then use one local port towards many destinations, so ports don't run out.
Expected<Descriptor> start_connecting(const Address& address) {
  SocketAddress native(address);
  auto socket = make_socket(native.family());
  KEELHOLD_TRY(socket);
  if (connect(socket->get(), native.get(), native.size) != 0 && errno != EINPROGRESS) {
    return system_failure("cannot connect");
  }
  return socket;
}

Expected<> connect_result(const Descriptor& socket) {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error == 0) return {};
  errno = error;
  return system_failure("cannot connect");
}

Expected<std::optional<Descriptor>> accept_from(const Descriptor& listener, Address& peer) {
  SocketAddress native;
  Descriptor socket(accept4(listener.get(), native.get(), &native.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && (should_wait() || errno == ECONNABORTED)) return std::nullopt;
  if (!socket) return system_failure("cannot accept a connection");
  peer = native.address().value_or(Address());
  return std::optional(std::move(socket));
}

void limit_kernel_buffers(const Descriptor& socket, std::size_t bytes) {
  set_option(socket, SOL_SOCKET, SO_RCVBUF, static_cast<int>(bytes));
  set_option(socket, SOL_SOCKET, SO_SNDBUF, static_cast<int>(bytes));
}

void discard_unsent_on_close(const Descriptor& socket) {
  if (memory_of(socket)[SK_MEMINFO_WMEM_QUEUED] <= last_words_bytes) return;
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

std::size_t bytes_in_kernel(const Descriptor& socket) {
  const auto memory = memory_of(socket);
  return std::size_t{memory[SK_MEMINFO_RMEM_ALLOC]} + memory[SK_MEMINFO_WMEM_QUEUED];
}

bool has_hung_up(const Descriptor& socket) {
  pollfd asked{.fd = socket.get(), .events = POLLRDHUP};
  return poll(&asked, 1, 0) > 0;
}

Expected<std::size_t> receive_some(const Descriptor& socket, std::span<u8> buffer) {
  const ssize_t got = recv(socket.get(), buffer.data(), buffer.size(), 0);
  if (got > 0) return static_cast<std::size_t>(got);
  if (got == 0) return failure("the other end hung up");
  if (should_wait()) return 0;
  return system_failure("cannot receive");
}

Expected<std::size_t> send_some(const Descriptor& socket, ByteView bytes) {
  const ssize_t put = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (put >= 0) return static_cast<std::size_t>(put);
  if (should_wait()) return 0;
  return system_failure("cannot send");
}

}  // namespace keelhold
