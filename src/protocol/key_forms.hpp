#pragma once

// A library or a proxy may rewrite an idempotency key between two attempts: the IETF's draft puts it in
// quotation marks, and a UUID may come in either case. So all forms of a key count as one, which pays once.
// The caller may as well have meant two payments, so only the form that came first is told the verdict.

#include <algorithm>
#include <span>
#include <string>

#include "protocol/key_digest.hpp"

namespace keelhold {

// Without quotation marks and their escapes, and in lower case if it is a UUID.
std::string bare_key(std::string_view key);

// At a digest's end. They tell the forms apart.
inline constexpr std::size_t key_form_bytes = 4;

// What the digests of all forms of a key share.
inline KeyDigest stem_of(KeyDigest digest) {
  std::ranges::fill(std::span(digest).last<key_form_bytes>(), 0);
  return digest;
}

}  // namespace keelhold
