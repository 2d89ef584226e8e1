#pragma once

// The TLS that callers of an HTTP server get. The links between Keelhold's own processes are in net/tls.hpp.

#include <filesystem>
#include <memory>

#include "base/error.hpp"
#include "base/time.hpp"

struct ssl_ctx_st;

namespace keelhold {

// In PEM.
struct HttpsFiles {
  std::filesystem::path certificate_chain;
  std::filesystem::path private_key;
};

struct HttpsIdentity {
  std::shared_ptr<ssl_ctx_st> context;
  Time expires;  // the server's own certificate
};

// Allows TLS 1.2 and later, with forward secrecy and authenticated encryption. The machine's OpenSSL
// configuration can narrow that, and cannot widen it.
Expected<HttpsIdentity> load_https_identity(const HttpsFiles& files);

}  // namespace keelhold
