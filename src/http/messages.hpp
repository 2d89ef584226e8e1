#pragma once

#include <functional>
#include <map>
#include <string>

namespace keelhold {

using HttpHeaders = std::map<std::string, std::string>;

struct HttpRequest {
  std::string method;
  std::string path;
  std::string query;    // what follows the '?', not decoded
  HttpHeaders headers;  // names in lower case; the values of a repeated one are joined by ", "
  std::string body;

  // Empty if it is missing.
  std::string_view header(const std::string& name) const {
    const auto found = headers.find(name);
    return found == headers.end() ? std::string_view() : found->second;
  }
};

struct HttpResponse {
  unsigned status = 200;
  std::string content_type;
  std::string body;
  HttpHeaders headers;
};

using Respond = std::function<void(HttpResponse)>;

}  // namespace keelhold
