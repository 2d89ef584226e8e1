#pragma once

// JSON bodies, on Boost.JSON. Each document has one arena, since a batch would otherwise spend most of its
// time allocating. See journal/http-path-speed.md.

#include <boost/json/value.hpp>

#include "gateway/problems.hpp"

namespace keelhold {

using JsonValue = boost::json::value;
using JsonObject = boost::json::object;
using JsonArray = boost::json::array;

// Checks the media type, and parses the untrusted body. A repeated field is refused, since two programs may
// disagree on which one counts.
OrProblem<JsonValue> read_json(const HttpRequest& request);

// An empty object, with an arena for all that is put into it.
JsonObject new_json_object();
// Appends an empty object, with room for `fields`.
JsonObject& append_object(JsonArray& array, std::size_t fields);
// Every string in it must be UTF-8.
HttpResponse json_response(const JsonObject& body);

}  // namespace keelhold
