#pragma once

#include "base/error.hpp"
#include "base/hash.hpp"

namespace keelhold {

// One direction of a TLS 1.3 connection after its handshake: records of application data under AES-128-GCM
// (RFC 8446, 5.2), and no others. OpenSSL does the key derivation and the cipher. This keeps only the key and
// the count, as a kernel that takes over from OpenSSL does. OpenSSL's own state for a connection is 15 KB,
// and among thousands of connections it is never in the cache.
class TlsRecords {
 public:
  static constexpr std::size_t header_bytes = 5;
  static constexpr std::size_t plaintext_bytes = 16 * kib;

  // RFC 8446, 5.5, allows one key 2^24.5 full records. Keys are never updated: the connection ends instead.
  static constexpr u64 bytes_per_key = (u64{1} << 24) * plaintext_bytes;

  explicit TlsRecords(const Digest& traffic_secret, u64 most_bytes = bytes_per_key);
  TlsRecords(const TlsRecords&) = delete;  // a copy would use the same nonces
  ~TlsRecords();

  // The size of the whole record that begins with this header.
  static Expected<std::size_t> size_of(ByteView header);

  // Appends as many records as it takes, or none if that would be too much for one key.
  Expected<> seal(ByteView plaintext, Bytes& out);
  // Takes the next record, whole. What it returns lies in `scratch`.
  Expected<ByteView> open(ByteView record, Bytes& scratch);

 private:
  using Nonce = std::array<u8, 12>;

  void seal_one(ByteView plaintext, Bytes& out);
  Nonce next_nonce();

  std::array<u8, 16> key_{};
  Nonce first_nonce_{};
  u64 records_ = 0;
  u64 bytes_left_;
};

}  // namespace keelhold
