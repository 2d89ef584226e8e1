#include "protocol/key_digest.hpp"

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
  return halves_of(digest_of(BookKey{ledger, book, std::string(key)})).first;
}

}  // namespace keelhold
