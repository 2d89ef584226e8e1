#pragma once

#include <map>

#include "base/hash.hpp"
#include "client/text_forms.hpp"
#include "gateway/problems.hpp"
#include "http/loopback.hpp"

namespace keelhold {

// What a caller may ask of this gateway. The ledger holds it to its key's rights as well.
struct CallerRights {
  std::string name;  // of its token, if that has one
  NamedRights rights;

  // Refuses the caller unless it has one of these, or there are none.
  OrProblem<> check(std::span<const std::string_view> any_of) const;
};

// Who may spend the institution's money: whoever has a token, or without any, programs on this machine.
class Access {
 public:
  static constexpr std::size_t least_token_bytes = 32;

  Access() = default;
  // The file has one token with all rights, or a name, rights and a token on each line. Fails if a token could
  // be guessed or would not fit in a header. No error quotes the file.
  static Expected<Access> by_token(std::string_view file);

  // It lasts as long as this does.
  OrProblem<const CallerRights*> check(const HttpRequest& request) const;

 private:
  Expected<> add_line(std::string_view line);
  Expected<> add(std::string_view token, CallerRights grant);

  CallerRights local_;
  // Comparing digests takes no time that tells anything about a token.
  std::map<Digest, CallerRights> grants_;
};

// Printable ASCII without spaces.
bool is_one_word(std::string_view text);

}  // namespace keelhold
