#pragma once

#include <memory>

#include "os/descriptor.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

// Consecutive ports of one address.
struct PortRange {
  Address first;
  u32 count = 1;

  bool operator==(const PortRange&) const = default;
  bool contains(const Address& address) const {
    return address.ip == first.ip && address.port >= first.port && u32{address.port} < first.port + count;
  }
};

// Decides where one sandboxed process may connect and listen. The kernel suspends each connect, bind and
// listen of the process (seccomp user notification), and a thread of the guard's checks the address and makes
// the call on the process's socket. Data never passes through it, and it needs no privileges.
//
// The process can hold up that thread, so nobody ever waits for it.
class NetworkGuard {
 public:
  // Beyond this many calls a second, and as many at once, the process has to wait.
  static constexpr int calls_per_second = 1000;
  // Beyond these, connecting to one address fails. Each connection takes one of the 28,000 local ports that
  // the whole host has for that address, and may keep it. In a lease of 20 minutes these allow 12,000.
  // Each also costs its listener a handshake. An honest process dials a peer that is down ten times in the
  // first second, and then four times a second.
  static constexpr int connections_per_second = 10;
  static constexpr int connections_at_once = 32;

  // Fails, and says why, if this host does not allow it. Finds out by trying.
  static Expected<> try_out();

  // At first, everything is refused.
  static Expected<NetworkGuard> make();

  // For Launch::before_exec. It puts that child, and all that it starts, under the guard.
  std::function<bool()> entrance() const;
  // Once that child has been started. Its calls fail from when the guard is destroyed.
  Expected<> start();

  void allow(std::vector<PortRange> destinations, std::vector<PortRange> listeners);
  void set_destinations(std::vector<PortRange> destinations);
  // The last address that was refused since the previous call.
  std::optional<Address> take_refusal();

 private:
  struct Shared;

  NetworkGuard(Descriptor ours, Descriptor theirs);

  // Connected. The child sends its filter's descriptor over them; afterwards `theirs_` closes with the guard,
  // which tells the thread to end.
  Descriptor ours_;
  Descriptor theirs_;
  std::shared_ptr<Shared> shared_;
};

}  // namespace keelhold
