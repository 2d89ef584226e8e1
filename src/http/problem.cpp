#include "http/problem.hpp"

#include <nlohmann/json.hpp>

namespace keelhold {

HttpResponse Problem::response(HttpHeaders headers) const {
  nlohmann::ordered_json body{{"type", "urn:keelhold:problem:" + std::string(type.name)},
                              {"title", type.title},
                              {"status", type.status},
                              {"detail", detail}};
  if (!pointer.empty()) body["pointer"] = pointer;
  if (is_final) body["final"] = true;
  // The detail may quote a request, which need not be UTF-8.
  const std::string text = body.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
  return {type.status, "application/problem+json", text + '\n', std::move(headers)};
}

}  // namespace keelhold
