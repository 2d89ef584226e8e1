#include "net/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace keelhold {
namespace {

// TLS 1.3 does without certificates only when the ends share a key. This one is public and protects nothing:
// secrecy comes from X25519, which OpenSSL adds to a shared key unless told not to.
constexpr std::string_view shared_key_name = "keelhold/1";
constexpr std::array<u8, 32> shared_key{};
constexpr std::array<u8, 2> aes_128_gcm_sha256{0x13, 0x01};

constexpr std::size_t record_bytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Its content's type, and the cipher's tag.
constexpr std::size_t record_overhead = 1 + EVP_GCM_TLS_TAG_LEN;

constexpr std::string_view binding_label = "EXPORTER-keelhold-binding";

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

Tls::Tls(std::shared_ptr<const TlsContext> context, Side side, u64 key_lifetime)
    : key_lifetime_(key_lifetime), context_(std::move(context)), ssl_(SSL_new(context_->context_)) {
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
  if (status != 1 && SSL_get_error(ssl_, status) == SSL_ERROR_WANT_READ) return false;
  if (status != 1 || SSL_export_keying_material(ssl_, binding_.data(), binding_.size(), binding_label.data(),
                                                binding_label.size(), nullptr, 0, 0) != 1) {
    return tls_failure();
  }
  SSL_set_msg_callback(ssl_, observe);
  SSL_set_msg_callback_arg(ssl_, this);
  return true;
}

// OpenSSL reads no further than the record that it returns, so there is nothing more once the input is used
// up.
Expected<ByteView> Tls::decrypt(Bytes& scratch) {
  if (input_.empty()) return ByteView();
  scratch.resize(record_bytes);
  std::size_t size = 0;
  const int status = SSL_read_ex(ssl_, scratch.data(), scratch.size(), &size);
  if (status != 1 && SSL_get_error(ssl_, status) != SSL_ERROR_WANT_READ) return tls_failure();
  if (has_seen_abuse_) return failure("TLS failed: a needless handshake message");
  holds_part_of_record_ = status != 1;
  return ByteView(scratch).first(size);
}

Expected<> Tls::encrypt(ByteView plaintext) {
  if (plaintext.empty()) return {};
  if (records_sent_ >= key_lifetime_) {
    records_sent_ = 0;
    if (SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return tls_failure();
  }
  const std::size_t records = (plaintext.size() + record_bytes - 1) / record_bytes;
  records_sent_ += records;
  output_.reserve(output_.size() + plaintext.size() + records * (SSL3_RT_HEADER_LENGTH + record_overhead));
  std::size_t written = 0;
  if (SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &written) != 1) return tls_failure();
  return {};
}

std::size_t Tls::buffered_bytes() const {
  return output_.capacity() + (holds_part_of_record_ ? record_bytes : 0);
}

void Tls::observe(int is_sent, int /*version*/, int type, const void* bytes, std::size_t size, SSL* /*ssl*/,
                  void* tls) {
  if (is_sent == 0) static_cast<Tls*>(tls)->observe_received(type, {static_cast<const u8*>(bytes), size});
}

// A handshake message costs the receiver far more than its few bytes cost the sender. The only one that an
// honest peer sends from now on is a key update, and only once it has made real use of the last key.
void Tls::observe_received(int type, ByteView bytes) {
  if (type == SSL3_RT_HEADER && bytes.size() == SSL3_RT_HEADER_LENGTH) {
    ++records_received_;
    ++records_;
    const std::size_t length = std::size_t{bytes[3]} << 8U | bytes[4];
    if (length < record_bytes + record_overhead) ++short_records_;
  } else if (type == SSL3_RT_HANDSHAKE) {
    const bool is_key_update = !bytes.empty() && bytes[0] == SSL3_MT_KEY_UPDATE;
    if (is_key_update && std::exchange(records_received_, 0) >= key_lifetime_ / 2) return;
    has_seen_abuse_ = true;
    input_ = {};
  }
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
