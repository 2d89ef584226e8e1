#include "attack/drill/socket_wires.hpp"

#include "net/sockets.hpp"
#include "os/random.hpp"

namespace keelhold::attack {
namespace {

constexpr FrameLimits frame_limits{.frame_bytes = 16 * mib, .send_queue_bytes = 16 * mib};

}  // namespace

SocketWires::Call* SocketWires::open(Duration held) {
  if (calls_.size() >= most_calls_) return nullptr;
  const auto call = calls_.emplace(calls_.end());
  call->end.emplace(loop_, [this, call] { calls_.erase(call); });
  call->end->set(loop_.now() + held);
  return &*call;
}

bool SocketWires::call(const Address& address, const Credentials& credentials, std::vector<Bytes> frames,
                       Duration held) {
  Call* call = open(held);
  if (call == nullptr) return false;
  const auto hang_up = [this, call](const Error& /*reason*/) { call->end->set(loop_.now()); };
  call->dial.emplace(loop_, handshaker_, address, credentials,
                     [this, call, hang_up, frames = std::move(frames)](Expected<Session> session) {
                       if (!session) return hang_up(session.error());
                       call->connection.emplace(loop_, std::move(*session), frame_limits,
                                                FrameHandlers{[](ByteView /*frame*/) {}, hang_up});
                       for (const Bytes& frame : frames) call->connection->send(frame);
                     });
  return true;
}

bool SocketWires::call_as_peer(const LeaseTerms& peer, const Identity& identity, std::vector<Bytes> frames,
                               Duration held) {
  const Address& mesh = peer.addresses.peers;
  return call(mesh, {.key = identity.key, .hello = encode(identity.lease), .callee = PeerAt{peer.seat, mesh}},
              std::move(frames), held);
}

bool SocketWires::call_as_stranger(const Address& door, std::vector<Bytes> frames, Duration held) {
  return call(door, {fresh_key()}, std::move(frames), held);
}

bool SocketWires::call_bare(const Address& address, Bytes bytes, Duration held) {
  Call* call = open(held);
  if (call == nullptr) return false;
  auto socket = start_connecting(address);
  if (!socket) return false;
  call->bare_socket = std::move(*socket);
  call->bare_watch.emplace(loop_, call->bare_socket.get(), nullptr, [call, bytes = std::move(bytes)] {
    if (!bytes.empty()) std::ignore = send_some(call->bare_socket, bytes);
  });
  call->bare_watch->await_writable();
  return true;
}

}  // namespace keelhold::attack
