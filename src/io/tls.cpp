#include "io/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace keelhold {
namespace {

// TLS 1.3 does without certificates only when the ends share a key. This one is public and protects nothing:
// secrecy comes from X25519, which OpenSSL adds to a shared key unless told not to.
constexpr std::string_view shared_key_name = "keelhold/1";
constexpr std::array<u8, 32> shared_key{};
constexpr std::array<u8, 2> aes_128_gcm_sha256{0x13, 0x01};

constexpr std::string_view binding_label = "EXPORTER-keelhold-binding";
constexpr std::size_t record_overhead = 32;

SSL_SESSION* shared_key_session(SSL* ssl) {
  SSL_SESSION* session = SSL_SESSION_new();
  KEELHOLD_ASSERT(session != nullptr &&
                  SSL_SESSION_set1_master_key(session, shared_key.data(), shared_key.size()) &&
                  SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256.data())) &&
                  SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
  return session;
}

int offer_shared_key(SSL* ssl, const EVP_MD* /*hash*/, const u8** name, std::size_t* size,
                     SSL_SESSION** session) {
  *name = bytes_of(shared_key_name).data();
  *size = shared_key_name.size();
  *session = shared_key_session(ssl);
  return 1;
}

int find_shared_key(SSL* ssl, const u8* name, std::size_t size, SSL_SESSION** session) {
  const bool known = std::ranges::equal(ByteView(name, size), bytes_of(shared_key_name));
  *session = known ? shared_key_session(ssl) : nullptr;
  return 1;
}

long control_memory_io(BIO* /*io*/, int command, long /*number*/, void* /*pointer*/) {
  return command == BIO_CTRL_FLUSH ? 1 : 0;
}

tl::unexpected<Error> tls_failure() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return failure("TLS failed: {}", reason != nullptr ? reason : "the other end closed it");
}

}  // namespace

TlsContext::TlsContext() {
  // The machine's configuration has no say, and nothing is torn down under threads that are still running.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr);
  context_ = SSL_CTX_new(TLS_method());
  memory_io_ = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "keelhold");
  KEELHOLD_ASSERT(context_ != nullptr && memory_io_ != nullptr);
  KEELHOLD_ASSERT(SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION) &&
                  SSL_CTX_set_ciphersuites(context_, "TLS_AES_128_GCM_SHA256") &&
                  SSL_CTX_set1_groups_list(context_, "X25519") &&
                  SSL_CTX_set1_sigalgs_list(context_, "ed25519"));
  SSL_CTX_set_psk_use_session_callback(context_, offer_shared_key);
  SSL_CTX_set_psk_find_session_callback(context_, find_shared_key);
  SSL_CTX_set_max_cert_list(context_, 0);  // so that no stranger's certificate is ever parsed
  SSL_CTX_set_num_tickets(context_, 0);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context_, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context_, SSL_MODE_RELEASE_BUFFERS);
  BIO_meth_set_read_ex(memory_io_, Tls::read_input);
  BIO_meth_set_write_ex(memory_io_, Tls::write_output);
  BIO_meth_set_ctrl(memory_io_, control_memory_io);
}

TlsContext::~TlsContext() {
  SSL_CTX_free(context_);
  BIO_meth_free(memory_io_);
}

Tls::Tls(std::shared_ptr<const TlsContext> context, Side side)
    : context_(std::move(context)), ssl_(SSL_new(context_->context_)) {
  BIO* io = BIO_new(context_->memory_io_);
  KEELHOLD_ASSERT(ssl_ != nullptr && io != nullptr);
  BIO_set_data(io, this);
  BIO_set_init(io, 1);
  SSL_set_bio(ssl_, io, io);
  side == Side::dialler ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

Tls::~Tls() {
  SSL_free(ssl_);
}

Expected<bool> Tls::handshake() {
  const int status = SSL_do_handshake(ssl_);
  if (status == 1) return true;
  KEELHOLD_TRY(check_wants_input(status));
  return false;
}

Expected<Digest> Tls::binding() {
  Digest binding{};
  if (SSL_export_keying_material(ssl_, binding.data(), binding.size(), binding_label.data(),
                                 binding_label.size(), nullptr, 0, 0) != 1) {
    return tls_failure();
  }
  return binding;
}

Expected<std::size_t> Tls::decrypt(std::span<u8> plaintext) {
  if (input_.empty() && SSL_pending(ssl_) == 0) return 0;
  std::size_t done = 0;
  const int status = SSL_read_ex(ssl_, plaintext.data(), plaintext.size(), &done);
  if (status != 1) KEELHOLD_TRY(check_wants_input(status));
  return done;
}

Expected<> Tls::encrypt(ByteView plaintext) {
  output_.reserve(output_.size() + plaintext.size() +
                  (plaintext.size() / record_bytes + 1) * record_overhead);
  std::size_t done = 0;
  if (SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &done) != 1) return tls_failure();
  return {};
}

Expected<> Tls::check_wants_input(int status) {
  if (SSL_get_error(ssl_, status) != SSL_ERROR_WANT_READ) return tls_failure();
  return {};
}

int Tls::read_input(BIO* io, char* buffer, std::size_t size, std::size_t* done) {
  ByteView& input = static_cast<Tls*>(BIO_get_data(io))->input_;
  BIO_clear_retry_flags(io);
  *done = std::min(size, input.size());
  if (*done == 0) {
    BIO_set_retry_read(io);
    return 0;
  }
  std::memcpy(buffer, input.data(), *done);
  input = input.subspan(*done);
  return 1;
}

int Tls::write_output(BIO* io, const char* bytes, std::size_t size, std::size_t* done) {
  Bytes& output = static_cast<Tls*>(BIO_get_data(io))->output_;
  const ByteView written = bytes_of({bytes, size});
  output.insert(output.end(), written.begin(), written.end());
  *done = size;
  return 1;
}

}  // namespace keelhold
