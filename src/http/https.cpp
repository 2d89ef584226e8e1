#include "http/https.hpp"

#include <openssl/conf.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <ctime>

#include "base/calendar.hpp"
#include "os/descriptor.hpp"

namespace keelhold {
namespace {

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "it is malformed";
}

// The default library context must stay unconfigured: see TlsContext. This one lives as long as the process.
Expected<OSSL_LIB_CTX*> configured_library() {
  static const auto library = []() -> Expected<OSSL_LIB_CTX*> {
    OSSL_LIB_CTX* made = OSSL_LIB_CTX_new();
    constexpr unsigned long flags = CONF_MFLAGS_DEFAULT_SECTION | CONF_MFLAGS_IGNORE_MISSING_FILE;
    if (made == nullptr || CONF_modules_load_file_ex(made, nullptr, nullptr, flags) <= 0)
      return failure("cannot load this machine's OpenSSL configuration: {}", take_openssl_error());
    return made;
  }();
  return library;
}

Expected<> narrow_to_forward_secrecy(SSL_CTX* context) {
  const long configured = SSL_CTX_get_min_proto_version(context);
  SSL_CTX_set_min_proto_version(context, std::max<long>(configured, TLS1_2_VERSION));
  // The key of the tickets would last as long as the process, and open every session that it resumed.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  std::string kept;
  const STACK_OF(SSL_CIPHER)* allowed = SSL_CTX_get_ciphers(context);
  for (int index = 0; index < sk_SSL_CIPHER_num(allowed); ++index) {
    const SSL_CIPHER* cipher = sk_SSL_CIPHER_value(allowed, index);
    if (SSL_CIPHER_get_kx_nid(cipher) == NID_kx_ecdhe && SSL_CIPHER_is_aead(cipher) != 0)
      kept += fmt::format("{}:", SSL_CIPHER_get_name(cipher));
  }
  // The list is for TLS 1.2 alone. Every suite of TLS 1.3 is sound.
  const bool is_set = kept.empty() ? SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1
                                   : SSL_CTX_set_cipher_list(context, kept.c_str()) == 1;
  if (!is_set) return failure("cannot choose the ciphers: {}", take_openssl_error());
  return {};
}

}  // namespace

Expected<HttpsIdentity> load_https_identity(const HttpsFiles& files) {
  // OpenSSL would not say why it cannot read one.
  for (const auto& file : {files.certificate_chain, files.private_key}) {
    if (::access(file.c_str(), R_OK) != 0) return system_failure("cannot read", file.native());
  }
  const auto library = configured_library();
  KEELHOLD_TRY(library);
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new_ex(*library, nullptr, TLS_server_method()),
                                         SSL_CTX_free);
  if (!context) return failure("cannot set up TLS: {}", take_openssl_error());
  KEELHOLD_TRY(narrow_to_forward_secrecy(context.get()));
  // Or it would ask at the terminal, also when a running server loads a renewed key.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  if (SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_chain.c_str()) != 1) {
    return failure("{} must hold a certificate chain in PEM: {}", files.certificate_chain.string(),
                   take_openssl_error());
  }
  std::tm expires{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context.get())), &expires);
  if (SSL_CTX_use_PrivateKey_file(context.get(), files.private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return failure("{} must hold that certificate's private key in PEM, with no passphrase: {}",
                   files.private_key.string(), take_openssl_error());
  }
  return HttpsIdentity{context, Time(from_utc_parts(expires))};
}

}  // namespace keelhold
