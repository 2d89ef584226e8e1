#pragma once

#include <functional>
#include <variant>

#include "os/descriptor.hpp"
#include "protocol/genesis.hpp"
#include "protocol/release.hpp"

namespace keelhold {

class Tls;

// Whom a call is for. Both ends sign it, and a listener answers to one name only. So whoever is dialled
// cannot pass the handshake on to another process, where it would displace the dialler's real connection.
//
// A door, of which a caller may know no more than its address.
struct ListenerAt {
  Address address;
};
// A process's end of the mesh. The address alone would not do: a faulty warden can lease any.
struct PeerAt {
  Seat seat = 0;
  Address address;
};
// A warden or an agent, whose callers know its key, and which may listen on another address than they dial.
struct HolderOf {
  PublicKey key{};
};
// The witness of the host that has this key.
struct WitnessWith {
  PublicKey key{};
};
using Callee = std::variant<ListenerAt, PeerAt, HolderOf, WitnessWith>;

// What one end of a connection shows the other.
struct Credentials {
  static constexpr std::size_t max_hello_bytes = 1 * kib;

  SigningKey key;
  Bytes hello;  // travels with the proof of the key
  // If given, only a peer that passes gets a session. Called on a handshake thread.
  std::function<bool(const PublicKey& peer_key, ByteView peer_hello)> accepts;
  // Unless given, the ListenerAt the address that is dialled, or listened on. It is no check on who answers,
  // since a hostile listener can answer to any name.
  std::optional<Callee> callee;
  VersionRange versions = this_release().versions;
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
  codec::Version version = codec::first_version;  // the newest that both ends speak

  Descriptor socket;
  std::unique_ptr<Tls> tls;
  Bytes early_input;  // plaintext that arrived right behind the proof
};

}  // namespace keelhold
