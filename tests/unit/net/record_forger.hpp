#pragma once

#include <openssl/ssl.h>

#include "net/handshake.hpp"
#include "os/random.hpp"

namespace keelhold {

// A stranger who has finished TLS with an honest Handshake. It seals its records by hand, so it can send what
// no library would, such as half a message.
class RecordForger {
 public:
  explicit RecordForger(Side side)
      : side_(side),
        honest_(honest_context(), side == Side::dialler ? Side::listener : Side::dialler,
                std::make_shared<const Credentials>(Credentials{.key = fresh_key(), .callee = Callee{}})) {
    const std::unique_ptr<SSL, decltype(&SSL_free)> ssl(SSL_new(own_context()), SSL_free);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_app_data(ssl.get(), this);
    side == Side::dialler ? SSL_set_connect_state(ssl.get()) : SSL_set_accept_state(ssl.get());
    for (int flight = 0; flight < 3; ++flight) {
      std::array<u8, 4 * kib> sent{};
      std::size_t size = 0;
      BIO_read_ex(SSL_get_wbio(ssl.get()), sent.data(), sent.size(), &size);
      KEELHOLD_ASSERT(honest_.advance({sent.data(), size}) == false);
      const Bytes heard = honest_.take_output();
      BIO_write_ex(SSL_get_rbio(ssl.get()), heard.data(), heard.size(), &size);
      SSL_do_handshake(ssl.get());
    }
    constexpr std::string_view label = "EXPORTER-keelhold-binding";
    KEELHOLD_ASSERT(SSL_export_keying_material(ssl.get(), binding_.data(), binding_.size(), label.data(),
                                               label.size(), nullptr, 0, 0) == 1);
  }

  // RFC 8446, 5.2.
  void add_record(Bytes& stream, u8 type, ByteView contents) {
    Bytes body(contents.begin(), contents.end());
    body.push_back(type);
    const int plain_size = static_cast<int>(body.size());
    body.resize(body.size() + EVP_GCM_TLS_TAG_LEN);
    const std::array<u8, 5> header{23, 3, 3, static_cast<u8>(body.size() >> 8U),
                                   static_cast<u8>(body.size())};
    Bytes nonce = expand("iv", 12);
    for (std::size_t index = 0; index < sizeof records_; ++index)
      nonce[11 - index] ^= static_cast<u8>(records_ >> (8 * index));
    ++records_;
    EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
    int size = 0;
    KEELHOLD_ASSERT(
        EVP_EncryptInit(cipher, EVP_aes_128_gcm(), expand("key", 16).data(), nonce.data()) &&
        EVP_EncryptUpdate(cipher, nullptr, &size, header.data(), header.size()) &&
        EVP_EncryptUpdate(cipher, body.data(), &size, body.data(), plain_size) &&
        EVP_EncryptFinal(cipher, body.data(), &size) &&
        EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, EVP_GCM_TLS_TAG_LEN, body.data() + plain_size));
    EVP_CIPHER_CTX_free(cipher);
    stream.insert(stream.end(), header.begin(), header.end());
    stream.insert(stream.end(), body.begin(), body.end());
  }

  void add_proof(Bytes& stream) {
    const SigningKey key = fresh_key();
    Bytes frame;
    append_frame(frame, encode(KeyProof{key.public_key(), key.sign(proof_subject(side_, binding_, {}))}));
    add_record(stream, SSL3_RT_APPLICATION_DATA, frame);
  }

  // The honest end reads the stream in pieces of that size, and once it has a session, answers each. True if
  // it still has one at the end.
  Expected<bool> play(ByteView stream, std::size_t piece_bytes) {
    std::optional<Session> session;
    while (!stream.empty()) {
      const ByteView piece = stream.first(std::min(piece_bytes, stream.size()));
      stream = stream.subspan(piece.size());
      if (session) {
        KEELHOLD_TRY(read_and_answer(*session->tls, piece));
        continue;
      }
      const auto proved = honest_.advance(piece);
      KEELHOLD_TRY(proved);
      if (*proved) session = honest_.take_session();
    }
    return session.has_value();
  }

 private:
  static Expected<> read_and_answer(Tls& tls, ByteView piece) {
    tls.feed(piece);
    for (Bytes scratch;;) {
      const auto record = tls.decrypt(scratch);
      KEELHOLD_TRY(record);
      if (record->empty()) return tls.encrypt(bytes_of("an answer"));
    }
  }

  static std::shared_ptr<const TlsContext> honest_context() {
    static const auto made = std::make_shared<const TlsContext>();
    return made;
  }

  static SSL_CTX* own_context() {
    static SSL_CTX* const made = [] {
      SSL_CTX* context = SSL_CTX_new(TLS_method());
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
      SSL_CTX_set_num_tickets(context, 0);
      SSL_CTX_set_psk_client_callback(context,
                                      [](SSL*, const char*, char* name, unsigned, u8* key, unsigned) {
                                        std::ranges::copy("keelhold/1", name);
                                        return shared_key(key);
                                      });
      SSL_CTX_set_psk_server_callback(context,
                                      [](SSL*, const char*, u8* key, unsigned) { return shared_key(key); });
      SSL_CTX_set_keylog_callback(context, [](const SSL* ssl, const char* line) {
        static_cast<RecordForger*>(SSL_get_app_data(ssl))->note_secret(line);
      });
      return context;
    }();
    return made;
  }

  static unsigned shared_key(u8* key) {
    std::fill_n(key, 32, 0);
    return 32;
  }

  void note_secret(std::string_view line) {
    if (!line.starts_with(side_ == Side::dialler ? "CLIENT_TRAFFIC_SECRET_0" : "SERVER_TRAFFIC_SECRET_0"))
      return;
    OPENSSL_hexstr2buf_ex(secret_.data(), secret_.size(), nullptr, line.substr(line.rfind(' ') + 1).data(),
                          0);
  }

  // RFC 8446, 7.1, for no more than one block.
  Bytes expand(std::string_view label, u8 size) const {
    const std::string name = "tls13 " + std::string(label);
    Bytes info{0, size, static_cast<u8>(name.size())};
    info.insert(info.end(), name.begin(), name.end());
    info.insert(info.end(), {0, 1});
    Bytes block(secret_.size());
    KEELHOLD_ASSERT(EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, secret_.data(), secret_.size(),
                              info.data(), info.size(), block.data(), block.size(), nullptr));
    block.resize(size);
    return block;
  }

  Side side_;
  Handshake honest_;
  Digest binding_{};
  Digest secret_{};
  u64 records_ = 0;
};

}  // namespace keelhold
