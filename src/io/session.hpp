#pragma once

#include <functional>

#include "io/descriptor.hpp"
#include "protocol/genesis.hpp"

namespace keelhold {

class Tls;

// What one end of a connection shows the other.
struct Credentials {
  static constexpr std::size_t max_hello_bytes = 1 * kib;

  SigningKey key;
  Bytes hello;  // travels with the proof of the key
  // If given, only a peer that passes gets a session. Called on a handshake thread.
  std::function<bool(const PublicKey& peer_key, ByteView peer_hello)> accepts;
};

// A TLS 1.3 connection whose other end has proved a key. It may move between threads until it is made into
// a Connection. Destroying it hangs up.
struct Session {
  Session();
  Session(Session&& other) noexcept;
  Session& operator=(Session&& other) noexcept;
  ~Session();

  PublicKey peer_key{};
  Bytes peer_hello;
  Address peer_address;

  Descriptor socket;
  std::unique_ptr<Tls> tls;
  Bytes early_input;  // plaintext that arrived right behind the proof
};

}  // namespace keelhold
