#pragma once

// TLS 1.3 as a transformation of bytes, with no socket and no certificates. By itself it gives a fresh X25519
// secret shared with nobody in particular. Handshake then has each end sign binding(), which only the two
// ends of this very session have in common. journal/handshakes.md says why.

#include <memory>
#include <utility>

#include "base/error.hpp"
#include "base/hash.hpp"

struct ssl_st;
struct ssl_ctx_st;
struct bio_st;
struct bio_method_st;

namespace keelhold {

enum class Side : u8 { dialler, listener };

// Settings that any number of sessions, on any threads, share.
class TlsContext {
 public:
  TlsContext();
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

 private:
  friend class Tls;
  ssl_ctx_st* context_ = nullptr;
  bio_method_st* memory_io_ = nullptr;
};

class Tls {
 public:
  // RFC 8446, 5.5, allows one key 2^24.5 records. OpenSSL 3.0 leaves it to its caller to ask for a new one.
  static constexpr u64 records_per_key = u64{1} << 24;

  Tls(std::shared_ptr<const TlsContext> context, Side side, u64 key_lifetime = records_per_key);
  Tls(const Tls&) = delete;
  ~Tls();

  // `ciphertext` must stay valid until handshake() or decrypt() has asked for more.
  void feed(ByteView ciphertext) { input_ = ciphertext; }

  // True once it is complete, false if it needs more input.
  Expected<bool> handshake();

  // The next five are for a complete handshake.
  const Digest& binding() const { return binding_; }
  // The next record's contents, which lie in `scratch`. Empty if it needs more input.
  Expected<ByteView> decrypt(Bytes& scratch);
  // How many records that were not full, empty ones too, it has opened since the last call.
  std::size_t take_short_records() { return std::exchange(short_records_, 0); }
  // The same of all records. Padding can make one look full.
  std::size_t take_records() { return std::exchange(records_, 0); }
  Expected<> encrypt(ByteView plaintext);

  // Ciphertext for the other end, which the caller takes from here.
  Bytes& output() { return output_; }
  std::size_t buffered_bytes() const;

 private:
  friend class TlsContext;
  static int read_input(bio_st* io, char* buffer, std::size_t size, std::size_t* done);
  static int write_output(bio_st* io, const char* bytes, std::size_t size, std::size_t* done);

  static void observe(int is_sent, int version, int type, const void* bytes, std::size_t size, ssl_st* ssl,
                      void* tls);
  void observe_received(int type, ByteView bytes);

  ByteView input_;
  Bytes output_;
  bool holds_part_of_record_ = false;
  std::size_t short_records_ = 0;
  std::size_t records_ = 0;
  u64 key_lifetime_;      // in records
  u64 records_sent_ = 0;  // under the present key, as is the next
  u64 records_received_ = 0;
  bool has_seen_abuse_ = false;
  Digest binding_{};
  std::shared_ptr<const TlsContext> context_;
  ssl_st* ssl_;
};

}  // namespace keelhold
