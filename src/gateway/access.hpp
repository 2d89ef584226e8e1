#pragma once

#include "base/hash.hpp"
#include "gateway/problems.hpp"
#include "http/loopback.hpp"

namespace keelhold {

// Who may spend the institution's money: whoever has the token, or without one, programs on this machine.
class Access {
 public:
  static constexpr std::size_t least_token_bytes = 32;

  Access() = default;
  // Fails if the token could be guessed or would not fit in a header. A line's end is no part of it.
  static Expected<Access> by_token(std::string_view token);

  OrProblem<> check(const HttpRequest& request) const;

 private:
  // Comparing digests takes no time that tells anything about the token.
  std::optional<Digest> token_;
};

// Printable ASCII without spaces.
bool is_one_word(std::string_view text);

}  // namespace keelhold
