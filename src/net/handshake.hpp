#pragma once

#include "net/frames.hpp"
#include "net/session.hpp"
#include "net/tls.hpp"

namespace keelhold {

// The first frame in each direction. It comes before a version is agreed, so its encoding never changes.
struct KeyProof {
  PublicKey key{};
  Signature signature{};  // of proof_subject()
  Bytes hello;
  // A dialler that names none speaks only the first, and is told none.
  Appended<VersionRange> versions;
};

// It names the side, so a proof cannot be sent back to its maker. It is never 64 bytes long, so it cannot be
// mistaken for what Cluster::sign() signs.
Bytes proof_subject(Side signer, const Digest& binding, const Callee& callee);

// The way from a bare connection to a session, without its socket: TLS, the dialler's proof of its key, then
// the listener's. The credentials must name the callee.
class Handshake {
 public:
  Handshake(std::shared_ptr<const TlsContext> context, Side side,
            std::shared_ptr<const Credentials> credentials);

  // Takes what has arrived, which is nothing at the start. True once the other end has proved its key.
  // Its output is worth sending after a failure too.
  Expected<bool> advance(ByteView input);
  Bytes take_output() { return std::exchange(session_.tls->output(), {}); }

  // Once advance() has returned true. The caller adds the socket.
  Session take_session() { return std::move(session_); }

 private:
  static constexpr std::size_t max_input_bytes = 32 * kib;

  Bytes subject_of(Side signer) const;
  Expected<> send_proof();
  Expected<bool> receive_proof();
  Expected<> check_proof(ByteView frame);

  Side side_;
  std::shared_ptr<const Credentials> credentials_;
  Session session_;
  std::optional<Digest> binding_;
  std::optional<VersionRange> peer_versions_;
  FrameReader reader_{sizeof(KeyProof) + Credentials::max_hello_bytes};
  std::size_t input_bytes_ = 0;
};

}  // namespace keelhold
