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
  SSL_CTX_set_keylog_callback(context_, Tls::on_secret);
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
  if (ssl_ == nullptr) return true;
  const int status = SSL_do_handshake(ssl_);
  if (status == 1) return take_over().map([] { return true; });
  if (SSL_get_error(ssl_, status) != SSL_ERROR_WANT_READ) return tls_failure();
  return false;
}

// OpenSSL has read no further than the handshake, and has sent nothing under the traffic keys.
Expected<> Tls::take_over() {
  if (!sending_ || !receiving_ || SSL_has_pending(ssl_) != 0 ||
      SSL_export_keying_material(ssl_, binding_.data(), binding_.size(), binding_label.data(),
                                 binding_label.size(), nullptr, 0, 0) != 1) {
    return tls_failure();
  }
  SSL_free(std::exchange(ssl_, nullptr));
  return {};
}

// OpenSSL 3.0 tells its secrets in no other way. A line is a label, the client's random, and the secret.
void Tls::on_secret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool is_clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_clients && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  Digest secret{};
  if (!from_hex(text.substr(text.rfind(' ') + 1), secret)) return;
  Tls& tls = *static_cast<Tls*>(BIO_get_data(SSL_get_rbio(ssl)));
  (is_clients == (SSL_is_server(ssl) == 0) ? tls.sending_ : tls.receiving_).emplace(secret);
}

Expected<ByteView> Tls::decrypt(Bytes& scratch) {
  while (true) {
    auto record = next_record();
    if (!record || record->empty()) return record;
    auto plaintext = receiving_->open(*record, scratch);
    partial_ = Bytes();
    if (plaintext && plaintext->size() < TlsRecords::plaintext_bytes) ++short_records_;
    if (!plaintext || !plaintext->empty()) return plaintext;
  }
}

// Empty if it has not all arrived. Only then is it copied.
Expected<ByteView> Tls::next_record() {
  const bool in_place = partial_.empty() && input_.size() >= TlsRecords::header_bytes;
  if (!in_place && !gather(TlsRecords::header_bytes)) return ByteView();
  const auto size = TlsRecords::size_of(in_place ? input_ : ByteView(partial_));
  KEELHOLD_TRY(size);
  if (in_place && input_.size() >= *size) return std::exchange(input_, input_.subspan(*size)).first(*size);
  return gather(*size) ? ByteView(partial_) : ByteView();
}

bool Tls::gather(std::size_t size) {
  const ByteView taken = input_.first(std::min(input_.size(), size - std::min(size, partial_.size())));
  partial_.insert(partial_.end(), taken.begin(), taken.end());
  input_ = input_.subspan(taken.size());
  return partial_.size() >= size;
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
