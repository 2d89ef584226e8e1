#include "protocol/key_digest.hpp"

#include "protocol/key_forms.hpp"

namespace keelhold {
namespace {

struct BookKey {
  static constexpr std::string_view domain = "keelhold/idempotency-key";

  Digest ledger{};
  BookId book = 0;
  std::string key;
};

}  // namespace

KeyDigest key_digest(const Digest& ledger, BookId book, std::string_view key) {
  const BookKey bare{ledger, book, bare_key(key)};
  KeyDigest digest = halves_of(digest_of(bare)).first;
  if (bare.key == key) return digest;
  const KeyDigest of_form = halves_of(digest_of(BookKey{ledger, book, std::string(key)})).first;
  std::ranges::copy(std::span(of_form).last<key_form_bytes>(), digest.end() - key_form_bytes);
  return digest;
}

}  // namespace keelhold
