#pragma once

// The URL in a request's first line.

#include <optional>
#include <string>
#include <vector>

namespace keelhold {

struct HttpTarget {
  std::string host;   // only if it is a whole URL, as a proxy may send
  std::string path;   // decoded, and without the slashes that joining two URLs adds at either end
  std::string query;  // not decoded
};

// Nothing if it is malformed.
std::optional<HttpTarget> parse_target(std::string_view text);

// Names and values, decoded, in order. Nothing if it is malformed.
using QueryParameters = std::vector<std::pair<std::string, std::string>>;
std::optional<QueryParameters> parse_query(std::string_view query);

}  // namespace keelhold
