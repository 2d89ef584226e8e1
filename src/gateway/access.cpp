#include "gateway/access.hpp"

#include <fmt/ranges.h>

#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

#include "base/text.hpp"

namespace keelhold {
namespace {

constexpr std::string_view blanks = " \t";

// A column may end in a comma.
std::string_view column(std::string_view text) {
  text = trimmed(text);
  return text.ends_with(',') ? trimmed(text.substr(0, text.size() - 1)) : text;
}

// Neither a comment, nor a line of `name,rights,token` without blanks: either would get all rights.
bool is_lone_token(std::string_view text) {
  if (text.starts_with('#') || text.find_first_of(" \t\n") != std::string_view::npos) return false;
  const std::size_t first = text.find_first_of(",;");
  const std::size_t last = text.find_last_of(",;");
  return first == last || !parse_rights(text.substr(first + 1, last - first - 1));
}

}  // namespace

bool is_one_word(std::string_view text) {
  return std::ranges::all_of(text, [](char letter) { return letter > ' ' && letter <= '~'; });
}

OrProblem<> CallerRights::check(std::span<const std::string_view> any_of) const {
  if (any_of.empty() || (rights.read && rights.writes == Rights{})) return {};
  const std::vector<std::string_view> held = names_of(rights);
  if (std::ranges::find_first_of(held, any_of) != held.end()) return {};
  return problem(problems::no_right,
                 fmt::format("The token `{}` lacks the right `{}`.", name, fmt::join(any_of, "` or `")));
}

Expected<Access> Access::by_token(std::string_view file) {
  Access access;
  if (is_lone_token(trimmed(file))) {
    KEELHOLD_TRY(access.add(trimmed(file), {}));
    return access;
  }
  for (std::size_t number = 0; const auto part : std::views::split(file, '\n')) {
    ++number;
    const std::string_view line = trimmed({part.begin(), part.end()});
    if (line.empty() || line.starts_with('#')) continue;
    if (const auto added = access.add_line(line); !added)
      return failure("line {} of --token-file: {}", number, added.error().message);
  }
  if (access.grants_.empty()) return failure("--token-file has no token");
  return access;
}

Expected<> Access::add_line(std::string_view line) {
  const std::size_t first = line.find_first_of(blanks);
  const std::size_t last = line.find_last_of(blanks);
  const std::string_view name = column(line.substr(0, first));
  const auto rights = first != last ? parse_rights(column(line.substr(first, last - first))) : std::nullopt;
  if (!rights || name.empty() || !is_one_word(name)) {
    return failure(
        "write a name, rights and a token, as in `payroll read,pay TOKEN`. The rights are read, pay, answer and "
        "accounts. A token is {} or more ASCII characters without spaces", least_token_bytes);
  }
  return add(line.substr(last + 1), {std::string(name), *rights});
}

Expected<> Access::add(std::string_view token, CallerRights grant) {
  if (token.size() < least_token_bytes || !is_one_word(token)) {
    return failure(
        "a token is {} or more ASCII characters without spaces: make one with `openssl rand -hex 32`",
        least_token_bytes);
  }
  if (!grants_.emplace(sha256({bytes_of(token)}), std::move(grant)).second)
    return failure("an earlier line has the same token");
  return {};
}

OrProblem<const CallerRights*> Access::check(const HttpRequest& request) const {
  if (grants_.empty()) {
    if (names_loopback(request.header("host"))) return &local_;
    return problem(problems::wrong_host, "Call it as 127.0.0.1 or localhost, or start it with --token-file.");
  }
  constexpr std::string_view scheme = "Bearer ";
  const std::string_view given = request.header("authorization");
  const std::size_t start = std::min(given.find_first_not_of(' ', scheme.size()), given.size());
  const auto found = grants_.find(sha256({bytes_of(given.substr(start))}));
  if (boost::istarts_with(given, scheme) && found != grants_.end()) return &found->second;
  return problem(problems::unauthorized,
                 "Send `Authorization: Bearer T`, where T is in the gateway's --token-file.");
}

}  // namespace keelhold
