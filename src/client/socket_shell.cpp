#include "client/socket_shell.hpp"

#include "client/client_loop.hpp"

namespace keelhold {
namespace {

class SocketLinks final : public ToolShell::Links {
 public:
  SocketLinks(EventLoop& loop, Handshaker& handshaker, const SigningKey& key)
      : sockets_(loop, handshaker, key) {}

  void attach(DoorLogic& logic) override { sockets_.attach(logic); }
  DoorId dial(const Address& address) override { return sockets_.dial(address); }
  void send(DoorId door, const ToDoor& message) override { sockets_.send(door, message); }
  void close(DoorId door) override { sockets_.close(door); }
  Duration distance(DoorId door) const override { return sockets_.distance(door); }

 private:
  DoorSockets sockets_;
};

}  // namespace

std::unique_ptr<ToolShell::Links> SocketShell::links_for(const SigningKey& key) {
  return std::make_unique<SocketLinks>(loop_, handshaker_, key);
}

bool SocketShell::run_until(const std::function<Time()>& poll, const std::function<bool()>& is_done,
                            Duration patience) {
  return poll_until(loop_, poll, is_done, loop_.now() + patience);
}

}  // namespace keelhold
