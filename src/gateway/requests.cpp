#include "gateway/requests.hpp"

#include <set>

#include "client/text_forms.hpp"
#include "http/target.hpp"

namespace keelhold {
namespace {

constexpr std::size_t max_limit = 1000;
constexpr u64 max_wait_seconds = 30;

OrProblem<> check_limit(std::size_t limit) {
  if (limit >= 1 && limit <= max_limit) return {};
  return problem(problems::bad_parameter, fmt::format("Give a `limit` from 1 to {}.", max_limit));
}

}  // namespace

OrProblem<> check_understood(const HttpRequest& request, std::span<const std::string_view> parameters) {
  const auto given = parse_query(request.query);
  if (!given)
    return problem(problems::bad_parameter, "Write the query as name=value&name=value, percent-encoded.");
  std::set<std::string_view> seen;
  for (const auto& [name, value] : *given) {
    if (std::ranges::find(parameters, name) == parameters.end()) {
      const std::string known =
          parameters.empty() ? "no query" : fmt::format("`{}`", fmt::join(parameters, "`, `"));
      return problem(problems::bad_parameter,
                     fmt::format("Remove `{}`: this path takes {}.", shortened(name), known));
    }
    if (value.empty() || !seen.insert(name).second)
      return problem(problems::bad_parameter,
                     fmt::format("Give `{}` once and with a value, or leave it out.", name));
  }
  const bool is_post = request.method == "POST";
  for (const auto& [name, value] : request.headers) {
    // Others are for proxies and caches, and HTTP lets a server ignore them.
    const bool is_unknown = name.starts_with("keelhold-") && name != "keelhold-gateway";
    const bool is_condition = name == "if-match" || name == "if-none-match" || name == "if-unmodified-since" ||
                              name == "x-http-method-override";
    if (is_unknown || (is_post && is_condition))
      return problem(problems::bad_header, fmt::format("Remove the header `{}`.", shortened(name)));
  }
  if (!is_post && !request.body.empty())
    return problem(problems::bad_field, "Remove the body: this path takes none.", "#");
  return {};
}

OrProblem<std::optional<BookId>> read_book(const HttpRequest& request) {
  const auto named = request.headers.find("keelhold-gateway");
  if (named == request.headers.end()) return std::nullopt;
  const auto book = parse_canonical_number(named->second);
  if (book && std::in_range<BookId>(*book)) return static_cast<BookId>(*book);
  return problem(problems::wrong_gateway,
                 "Give in Keelhold-Gateway the number of one of your gateways, in decimal digits. Keep the "
                 "key and its book: an earlier attempt may have paid.");
}

OrProblem<StatementPage> read_statement_page(const HttpRequest& request) {
  StatementPage page;
  for (const auto& [name, value] : parse_query(request.query).value_or(QueryParameters())) {
    if (name == "cursor") page.cursor = value;
    if (name == "limit") page.limit = parse_whole_number(value).value_or(0);
  }
  return check_limit(page.limit).map([&] { return page; });
}

OrProblem<EventsQuery> read_events_query(const HttpRequest& request) {
  EventsQuery query;
  for (const auto& [name, value] : parse_query(request.query).value_or(QueryParameters())) {
    if (name == "limit") query.limit = parse_whole_number(value).value_or(0);
    if (name == "after") {
      const auto cursor = FeedCursor::parse(value);
      if (!cursor)
        return problem(problems::bad_parameter, "Give as `after` a `next_after`, or an event's `sequence`.");
      query.after = *cursor;
    }
    if (name == "wait") {
      const auto seconds = parse_whole_number(value);
      if (!seconds || *seconds > max_wait_seconds) {
        return problem(problems::bad_parameter,
                       fmt::format("Give a `wait` of 0 to {} whole seconds.", max_wait_seconds));
      }
      query.wait = std::chrono::seconds(*seconds);
    }
  }
  return check_limit(query.limit).map([&] { return query; });
}

}  // namespace keelhold
