#include "io/tls_records.hpp"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

namespace keelhold {
namespace {

constexpr u8 application_data = 23;
constexpr std::array<u8, 3> header_start{application_data, 3, 3};
constexpr std::size_t tag_bytes = 16;
// The content's true type follows it, inside the encryption.
constexpr std::size_t trailer_bytes = 1 + tag_bytes;

// RFC 8446, 7.3.
void expand_label(Digest secret, std::string label, std::span<u8> out) {
  const std::unique_ptr<EVP_KDF, decltype(&EVP_KDF_free)> kdf(EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr),
                                                              EVP_KDF_free);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(kdf.get()),
                                                                          EVP_KDF_CTX_free);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string hash = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, hash.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  KEELHOLD_ASSERT(context && EVP_KDF_derive(context.get(), out.data(), out.size(), parameters.data()) == 1);
}

// One for each thread, given a key for each record.
class Cipher {
 public:
  enum class Direction : u8 { open = 0, seal = 1 };

  static Cipher& start(Direction direction, ByteView key, ByteView nonce, ByteView header) {
    thread_local Cipher cipher;
    KEELHOLD_ASSERT(EVP_CipherInit_ex(cipher.context_.get(), nullptr, nullptr, key.data(), nonce.data(),
                                      static_cast<int>(direction)) == 1);
    cipher.update(header, nullptr);
    return cipher;
  }

  void update(ByteView input, u8* out) {
    int done = 0;
    KEELHOLD_ASSERT(
        EVP_CipherUpdate(context_.get(), out, &done, input.data(), static_cast<int>(input.size())));
  }

  void make_tag(u8* tag) {
    KEELHOLD_ASSERT(finish() &&
                    EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag) == 1);
  }

  bool check_tag(const u8* tag) {
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, const_cast<u8*>(tag)) == 1 &&
           finish();
  }

 private:
  Cipher() {
    KEELHOLD_ASSERT(context_ &&
                    EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, nullptr, nullptr, 1));
  }

  bool finish() {
    u8 nothing = 0;
    int done = 0;
    return EVP_CipherFinal_ex(context_.get(), &nothing, &done) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

TlsRecords::TlsRecords(const Digest& traffic_secret, u64 most_bytes) : bytes_left_(most_bytes) {
  expand_label(traffic_secret, "key", key_);
  expand_label(traffic_secret, "iv", first_nonce_);
}

TlsRecords::~TlsRecords() {
  OPENSSL_cleanse(key_.data(), key_.size());
}

Expected<std::size_t> TlsRecords::size_of(ByteView header) {
  const std::size_t body = std::size_t{header[3]} << 8U | header[4];
  if (!std::ranges::equal(header.first(header_start.size()), header_start) || body < trailer_bytes ||
      body > plaintext_bytes + trailer_bytes) {
    return failure("TLS failed: a malformed record");
  }
  return header_bytes + body;
}

Expected<> TlsRecords::seal(ByteView plaintext, Bytes& out) {
  const std::size_t records = plaintext.size() / plaintext_bytes + 1;
  const std::size_t sealed_bytes = plaintext.size() + records * (header_bytes + trailer_bytes);
  if (sealed_bytes > bytes_left_) return failure("the connection has carried all that its key may");
  bytes_left_ -= sealed_bytes;
  out.reserve(out.size() + sealed_bytes);
  while (!plaintext.empty()) {
    const std::size_t size = std::min(plaintext.size(), plaintext_bytes);
    seal_one(plaintext.first(size), out);
    plaintext = plaintext.subspan(size);
  }
  return {};
}

void TlsRecords::seal_one(ByteView plaintext, Bytes& out) {
  const std::size_t start = out.size();
  const std::size_t body = plaintext.size() + trailer_bytes;
  out.insert(out.end(), header_start.begin(), header_start.end());
  out.insert(out.end(), {static_cast<u8>(body >> 8U), static_cast<u8>(body)});
  out.insert(out.end(), plaintext.begin(), plaintext.end());
  out.push_back(application_data);
  out.resize(out.size() + tag_bytes);

  const std::span record = std::span(out).subspan(start);
  const std::span content = record.subspan(header_bytes, body - tag_bytes);
  Cipher& cipher = Cipher::start(Cipher::Direction::seal, key_, next_nonce(), record.first(header_bytes));
  cipher.update(content, content.data());
  cipher.make_tag(record.last(tag_bytes).data());
}

Expected<ByteView> TlsRecords::open(ByteView record, Bytes& scratch) {
  std::size_t size = record.size() - header_bytes - tag_bytes;
  if (scratch.size() < size) scratch.resize(size);
  Cipher& cipher = Cipher::start(Cipher::Direction::open, key_, next_nonce(), record.first(header_bytes));
  cipher.update(record.subspan(header_bytes, size), scratch.data());
  if (!cipher.check_tag(record.last(tag_bytes).data())) return failure("TLS failed: a record was altered");
  while (size > 1 && scratch[size - 1] == 0) --size;  // padding
  if (scratch[size - 1] != application_data) return failure("TLS failed: the other end closed it");
  return ByteView(scratch).first(size - 1);
}

TlsRecords::Nonce TlsRecords::next_nonce() {
  Nonce nonce = first_nonce_;
  const u64 number = records_++;
  for (std::size_t byte = 0; byte < sizeof number; ++byte) {
    nonce[nonce.size() - 1 - byte] ^= static_cast<u8>(number >> (8 * byte));
  }
  return nonce;
}

}  // namespace keelhold
