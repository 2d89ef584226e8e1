// Preloaded into a warden or an agent, this makes it dial from $OWN_ADDRESS, as on a machine of its own. An
// agent makes the calls of its sandboxed processes, so that covers those too.

#include <arpa/inet.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

extern "C" int connect(int socket, const sockaddr* to, socklen_t size) {
  sockaddr_in from{.sin_family = AF_INET};
  const char* own = std::getenv("OWN_ADDRESS");
  if (to->sa_family == AF_INET && own != nullptr && inet_aton(own, &from.sin_addr) != 0) {
    const int on = 1;
    setsockopt(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
    syscall(SYS_bind, socket, &from, sizeof from);  // fails, and no matter, if the socket is bound already
  }
  return static_cast<int>(syscall(SYS_connect, socket, to, size));
}
