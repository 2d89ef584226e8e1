#include "gateway/json.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/json/basic_parser_impl.hpp>
#include <boost/json/src.hpp>
#include <cmath>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace keelhold {
namespace {

namespace json = boost::json;

constexpr std::size_t max_nesting = 8;
constexpr std::size_t max_fields = 64;

json::storage_ptr new_arena(std::size_t first_block) {
  return json::make_shared_resource<json::monotonic_resource>(first_block);
}

// Builds the document as the library's own parser does, which would keep the last of a repeated field.
class StrictBuilder {
 public:
  using Text = json::string_view;
  using Code = json::error_code;

  static constexpr std::size_t max_object_size = json::object::max_size();
  static constexpr std::size_t max_array_size = json::array::max_size();
  static constexpr std::size_t max_key_size = json::string::max_size();
  static constexpr std::size_t max_string_size = json::string::max_size();

  explicit StrictBuilder(json::storage_ptr arena) { values.reset(std::move(arena)); }

  bool on_document_begin(Code& /*code*/) { return true; }
  bool on_document_end(Code& /*code*/) { return true; }
  bool on_array_begin(Code& /*code*/) { return true; }
  bool on_number_part(Text /*text*/, Code& /*code*/) { return true; }
  bool on_comment_part(Text /*text*/, Code& /*code*/) { return true; }
  bool on_comment(Text /*text*/, Code& /*code*/) { return true; }
  bool on_array_end(std::size_t size, Code& /*code*/) { return values.push_array(size), true; }
  bool on_string_part(Text text, std::size_t /*size*/, Code& /*code*/) {
    return values.push_chars(text), true;
  }
  bool on_string(Text text, std::size_t /*size*/, Code& /*code*/) { return values.push_string(text), true; }
  bool on_int64(std::int64_t value, Text /*text*/, Code& /*code*/) { return values.push_int64(value), true; }
  bool on_uint64(u64 value, Text /*text*/, Code& /*code*/) { return values.push_uint64(value), true; }
  bool on_bool(bool value, Code& /*code*/) { return values.push_bool(value), true; }
  bool on_null(Code& /*code*/) { return values.push_null(), true; }
  bool on_object_begin(Code& /*code*/) { return starts_.push_back(std::ssize(names_)), true; }
  bool on_key_part(Text text, std::size_t /*size*/, Code& /*code*/) { return name_.append(text), true; }

  bool on_double(double value, Text text, Code& code) {
    if (std::isinf(value)) return refuse(code, fmt::format("The number {} is too large.", shortened(text)));
    return values.push_double(value), true;
  }

  bool on_key(Text text, std::size_t /*size*/, Code& code) {
    name_.append(text);
    const auto first = names_.begin() + starts_.back();
    if (names_.end() - first == max_fields) return refuse(code, "An object has too many fields.");
    if (std::find(first, names_.end(), name_) != names_.end())
      return refuse(code, fmt::format("Give `{}` only once.", shortened(name_)));
    values.push_key(name_);
    return names_.push_back(std::exchange(name_, {})), true;
  }

  bool on_object_end(std::size_t size, Code& /*code*/) {
    names_.resize(names_.size() - size);
    starts_.pop_back();
    return values.push_object(size), true;
  }

  json::value_stack values;
  std::string complaint;

 private:
  bool refuse(Code& code, std::string why) {
    complaint = std::move(why);
    code = json::error::syntax;
    return false;
  }

  std::string name_;
  // Of the fields of all open objects, and where each object's begin.
  boost::container::small_vector<std::string, 16> names_;
  boost::container::small_vector<std::ptrdiff_t, max_nesting> starts_;
};

std::string explain(const json::error_code& code, std::string_view before) {
  if (code == json::error::too_deep) return "It is nested too deeply.";
  return fmt::format("Send JSON in UTF-8: {} near line {}, column {}.", code.message(),
                     1 + std::ranges::count(before, '\n'), before.size() - before.rfind('\n'));
}

}  // namespace

OrProblem<JsonValue> read_json(const HttpRequest& request) {
  const std::string_view type = request.header("content-type");
  if (!boost::iequals(type.substr(0, type.find_first_of("; \t")), "application/json")) {
    return problem(problems::wrong_media_type,
                   "Send `Content-Type: application/json`, as `curl --json` does.");
  }
  if (const auto coding = request.header("content-encoding");
      !coding.empty() && !boost::iequals(coding, "identity"))
    return problem(problems::wrong_media_type, "Send the body uncompressed, with no Content-Encoding.");
  std::string_view text = request.body;
  if (text.find('\0') != std::string_view::npos) return problem(problems::bad_json, "Remove its zero byte.");
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());

  json::parse_options options;
  options.max_depth = max_nesting;
  json::basic_parser<StrictBuilder> parser(options, new_arena(4 * text.size()));
  json::error_code code;
  const std::size_t taken = parser.write_some(false, text.data(), text.size(), code);
  if (!code && taken < text.size()) code = json::error::extra_data;
  if (!code) return parser.handler().values.release();
  const std::string& complaint = parser.handler().complaint;
  return problem(problems::bad_json, complaint.empty() ? explain(code, text.substr(0, taken)) : complaint);
}

JsonObject new_json_object() {
  return JsonObject(std::size_t{16}, new_arena(2 * kib));
}

JsonObject& append_object(JsonArray& array, std::size_t fields) {
  return array.emplace_back(JsonObject(fields, array.storage())).get_object();
}

HttpResponse json_response(const JsonObject& body) {
  return {200, "application/json", json::serialize(body) + '\n'};
}

}  // namespace keelhold
