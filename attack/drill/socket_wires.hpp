#pragma once

#include <list>

#include "attack/wires.hpp"
#include "net/connection.hpp"
#include "net/handshaker.hpp"

namespace keelhold::attack {

class SocketWires final : public Wires {
 public:
  SocketWires(EventLoop& loop, Handshaker& handshaker, std::size_t most_calls)
      : loop_(loop), handshaker_(handshaker), most_calls_(most_calls) {}

  bool call_as_peer(const LeaseTerms& peer, const Identity& identity, std::vector<Bytes> frames,
                    Duration held) override;
  bool call_as_stranger(const Address& door, std::vector<Bytes> frames, Duration held) override;
  bool call_bare(const Address& address, Bytes bytes, Duration held) override;

 private:
  struct Call {
    std::optional<Timer> end;
    std::optional<Dial> dial;
    std::optional<Connection> connection;
    Descriptor bare_socket;
    std::optional<Watch> bare_watch;
  };

  Call* open(Duration held);
  bool call(const Address& address, const Credentials& credentials, std::vector<Bytes> frames, Duration held);

  EventLoop& loop_;
  Handshaker& handshaker_;
  std::size_t most_calls_;
  std::list<Call> calls_;
};

}  // namespace keelhold::attack
