#pragma once

// TLS 1.3 as a transformation of bytes, with no socket and no certificates. By itself it gives a fresh X25519
// secret shared with nobody in particular. Handshake then has each end sign binding(), which only the two
// ends of this very session have in common. journal/handshakes.md says why.

#include <memory>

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
  static constexpr std::size_t record_bytes = 16 * kib;

  Tls(std::shared_ptr<const TlsContext> context, Side side);
  Tls(const Tls&) = delete;
  ~Tls();

  // `ciphertext` must stay valid until handshake() or decrypt() has asked for more.
  void feed(ByteView ciphertext) { input_ = ciphertext; }

  // True once it is complete, false if it needs more input.
  Expected<bool> handshake();
  Expected<Digest> binding();

  // Zero if it needs more input.
  Expected<std::size_t> decrypt(std::span<u8> plaintext);
  Expected<> encrypt(ByteView plaintext);

  // Ciphertext for the other end, which the caller takes from here.
  Bytes& output() { return output_; }

 private:
  friend class TlsContext;
  static int read_input(bio_st* io, char* buffer, std::size_t size, std::size_t* done);
  static int write_output(bio_st* io, const char* bytes, std::size_t size, std::size_t* done);

  Expected<> check_wants_input(int status);

  std::shared_ptr<const TlsContext> context_;
  ssl_st* ssl_;
  ByteView input_;
  Bytes output_;
};

}  // namespace keelhold
