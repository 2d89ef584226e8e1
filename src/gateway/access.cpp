#include "gateway/access.hpp"

#include <boost/algorithm/string/predicate.hpp>

#include "base/text.hpp"

namespace keelhold {

bool is_one_word(std::string_view text) {
  return std::ranges::all_of(text, [](char letter) { return letter > ' ' && letter <= '~'; });
}

Expected<Access> Access::by_token(std::string_view token) {
  token = trimmed(token);
  if (token.size() < least_token_bytes || !is_one_word(token)) {
    return failure(
        "a token is {} or more ASCII characters without spaces: make one with `openssl rand -hex 32`",
        least_token_bytes);
  }
  Access access;
  access.token_ = sha256({bytes_of(token)});
  return access;
}

OrProblem<> Access::check(const HttpRequest& request) const {
  if (!token_) {
    if (names_loopback(request.header("host"))) return {};
    return problem(problems::wrong_host, "Call it as 127.0.0.1 or localhost, or start it with --token-file.");
  }
  constexpr std::string_view scheme = "Bearer ";
  const std::string_view given = request.header("authorization");
  const std::size_t start = std::min(given.find_first_not_of(' ', scheme.size()), given.size());
  if (boost::istarts_with(given, scheme) && sha256({bytes_of(given.substr(start))}) == *token_) return {};
  return problem(problems::unauthorized,
                 "Send `Authorization: Bearer T`, where T is in the gateway's --token-file.");
}

}  // namespace keelhold
