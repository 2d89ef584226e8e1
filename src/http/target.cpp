#include "http/target.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "base/bytes.hpp"

// Not Boost.URL: in 1.81 a caller can trip assertions in it that end the process. See
// journal/bugs/g130-ordinary-http-is-refused.md.

namespace keelhold {
namespace {

// Removes the text up to the first of `ends` from `text`, and returns it.
std::string_view take_until(std::string_view& text, std::string_view ends) {
  const std::string_view taken = text.substr(0, text.find_first_of(ends));
  text.remove_prefix(taken.size());
  return taken;
}

std::optional<std::string> percent_decoded(std::string_view text) {
  std::string decoded(take_until(text, "%"));
  while (!text.empty()) {
    std::array<u8, 1> byte{};
    if (!from_hex(text.substr(1, 2), byte)) return std::nullopt;
    text.remove_prefix(3);
    decoded += static_cast<char>(byte[0]);
    decoded += take_until(text, "%");
  }
  return decoded;
}

}  // namespace

std::optional<HttpTarget> parse_target(std::string_view text) {
  HttpTarget target;
  if (boost::istarts_with(text, "http://") || boost::istarts_with(text, "https://")) {
    text.remove_prefix(text.find('/') + 2);
    target.host = take_until(text, "/?");
    if (target.host.empty() || target.host.find('@') != std::string::npos) return std::nullopt;
  } else if (!text.starts_with('/')) {
    return std::nullopt;
  }
  std::string_view path = take_until(text, "?");
  if (!text.empty()) target.query = text.substr(1);
  while (path.starts_with('/')) path.remove_prefix(1);
  if (path.ends_with('/')) path.remove_suffix(1);
  const auto decoded = percent_decoded(path);
  if (!decoded) return std::nullopt;
  // An encoded slash divides nothing, so such a path stays as it is, and matches no route.
  const bool hides_slash = std::ranges::count(*decoded, '/') != std::ranges::count(path, '/');
  target.path = "/";
  target.path += hides_slash ? path : *decoded;
  return target;
}

std::optional<QueryParameters> parse_query(std::string_view query) {
  QueryParameters parameters;
  while (!query.empty()) {
    std::string_view pair = take_until(query, "&");
    if (!query.empty()) query.remove_prefix(1);
    if (pair.empty()) continue;
    const auto name = percent_decoded(take_until(pair, "="));
    const auto value = percent_decoded(pair.substr(pair.empty() ? 0 : 1));
    if (!name || !value) return std::nullopt;
    parameters.emplace_back(*name, *value);
  }
  return parameters;
}

}  // namespace keelhold
