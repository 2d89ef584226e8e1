#include "http/target.hpp"

#include <boost/url.hpp>
#include <boost/url/src.hpp>

namespace keelhold {

namespace urls = boost::urls;

std::optional<HttpTarget> parse_target(std::string_view text) {
  while (text.starts_with("//")) text.remove_prefix(1);
  const auto url = text.starts_with('/') ? urls::parse_origin_form(text) : urls::parse_absolute_uri(text);
  if (!url || url->has_userinfo() || url->has_scheme() != url->has_authority()) return std::nullopt;
  HttpTarget target{.path = url->path(), .query = std::string(url->encoded_query())};
  if (url->has_authority()) target.host = url->encoded_host_and_port();
  if (target.path.ends_with('/')) target.path.pop_back();
  if (target.path.empty()) target.path = "/";
  return target;
}

std::optional<QueryParameters> parse_query(std::string_view query) {
  const auto encoded = urls::parse_query(query);
  if (!encoded) return std::nullopt;
  QueryParameters parameters;
  for (const urls::param_pct_view& one : *encoded) {
    // A stray `?` or `&` names nothing.
    if (!one.key.empty() || one.has_value) parameters.emplace_back(one.key.decode(), one.value.decode());
  }
  return parameters;
}

}  // namespace keelhold
