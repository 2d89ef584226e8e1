#include "base/hash.hpp"

// The EVP interface costs more for each call than hashing a journal entry does.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

namespace keelhold {

Digest sha256(std::initializer_list<ByteView> parts) {
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteView part : parts) SHA256_Update(&context, part.data(), part.size());
  Digest digest;
  SHA256_Final(digest.data(), &context);
  return digest;
}

}  // namespace keelhold
