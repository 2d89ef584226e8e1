#include "gateway/requests.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <nlohmann/json.hpp>
#include <set>

#include "client/text_forms.hpp"
#include "gateway/access.hpp"
#include "http/target.hpp"
#include "protocol/limits.hpp"

namespace keelhold {
namespace {

using nlohmann::json;

static_assert(most_transfers_in_batch <= limits::operations_per_request);
constexpr int deepest_nesting = 8;
constexpr std::size_t most_quoted_bytes = 200;
constexpr std::size_t most_fields = 64;

std::string_view shortened(std::string_view text) {
  return text.substr(0, most_quoted_bytes);
}

// Looks for what a parser would let pass: two programs may disagree on which of a repeated field counts.
class Inspector final : public nlohmann::json_sax<json> {
 public:
  std::string complaint;

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_object(std::size_t /*size*/) override { return enter(); }
  bool start_array(std::size_t /*size*/) override { return enter(); }
  bool end_object() override { return leave(); }
  bool end_array() override { return leave(); }

  bool key(string_t& name) override {
    if (fields_.back().size() == most_fields) return complain("An object has too many fields.");
    return fields_.back().insert(name).second ||
           complain(fmt::format("Give `{}` only once.", shortened(name)));
  }

  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const json::exception& error) override {
    const std::string_view text = error.what();
    return complain(fmt::format("Mend the {}.", shortened(text.substr(text.find("] ") + 2))));
  }

 private:
  bool enter() {
    fields_.emplace_back();
    return fields_.size() <= deepest_nesting || complain("It is nested too deeply.");
  }

  bool leave() {
    fields_.pop_back();
    return true;
  }

  bool complain(std::string text) {
    complaint = std::move(text);
    return false;
  }

  std::vector<std::set<std::string>> fields_;
};

OrProblem<json> read_json(const HttpRequest& request) {
  const std::string_view type = request.header("content-type");
  if (!boost::iequals(type.substr(0, type.find_first_of("; \t")), "application/json")) {
    return problem(problems::wrong_media_type,
                   "Send `Content-Type: application/json`, as `curl --json` does.");
  }
  if (const auto coding = request.header("content-encoding");
      !coding.empty() && !boost::iequals(coding, "identity"))
    return problem(problems::wrong_media_type, "Send the body uncompressed, with no Content-Encoding.");
  // The parser would take a zero byte for the end.
  if (request.body.find('\0') != std::string::npos)
    return problem(problems::bad_json, "Remove its zero byte.");
  Inspector inspector;
  if (!json::sax_parse(request.body, &inspector)) return problem(problems::bad_json, inspector.complaint);
  return json::parse(request.body);
}

OrProblem<std::string> read_key(const HttpRequest& request) {
  const std::string_view key = request.header("idempotency-key");
  if (!key.empty() && key.size() <= most_key_bytes && is_one_word(key)) return std::string(key);
  return problem(
      problems::bad_key,
      fmt::format("Send one Idempotency-Key header of 1 to {} ASCII characters without spaces, such "
                  "as a UUID. Use a new one for each payment, and the same for every retry of it.",
                  most_key_bytes));
}

OrProblem<> check_fields(const json& value, const std::string& at,
                         std::initializer_list<std::string_view> known) {
  const auto advice = [&] { return fmt::format("an object with the fields `{}`", fmt::join(known, "`, `")); };
  if (!value.is_object()) return problem(problems::bad_field, fmt::format("Send {}.", advice()), at);
  for (const auto& field : value.items()) {
    if (std::ranges::find(known, field.key()) != known.end()) continue;
    return problem(problems::bad_field,
                   fmt::format("Remove `{}`: send {}.", shortened(field.key()), advice()), at);
  }
  return {};
}

const std::string* text_of(const json& object, const char* name) {
  const auto found = object.find(name);
  return found == object.end() ? nullptr : found->get_ptr<const std::string*>();
}

std::optional<u64> number_of(const json& object, const char* name) {
  const std::string* text = text_of(object, name);
  if (text == nullptr || (text->size() > 1 && text->starts_with('0'))) return std::nullopt;
  return parse_whole_number(*text);
}

OrProblem<Payment> read_payment(const json& value, const std::string& at) {
  if (const auto checked = check_fields(value, at, {"debit", "credit", "amount", "reference"}); !checked) {
    return tl::unexpected(checked.error());
  }
  const auto wrong = [&](const char* name, std::string_view advice) {
    return problem(problems::bad_field, fmt::format("Give `{}` as {}.", name, advice), at + '/' + name);
  };
  constexpr std::string_view account = "a string that holds an account's number, such as \"17\"";
  const auto debit = number_of(value, "debit");
  if (!debit) return wrong("debit", account);
  const auto credit = number_of(value, "credit");
  if (!credit) return wrong("credit", account);
  const auto amount = number_of(value, "amount");
  if (!amount || *amount == 0 || *amount > limits::money) {
    return wrong("amount",
                 fmt::format("a string of digits in minor units, from \"1\" to \"{}\": \"2500\" for 25.00. "
                             "A JSON number could lose digits",
                             limits::money));
  }
  const std::string* text = text_of(value, "reference");
  const auto reference = text != nullptr ? parse_reference(*text) : std::nullopt;
  if (!reference && value.contains("reference") && !value["reference"].is_null()) {
    return wrong("reference", "a string of up to 16 ASCII characters, or of 32 hexadecimal digits");
  }
  return Payment{*debit, *credit, *amount, reference.value_or(Reference{})};
}

OrProblem<std::vector<Payment>> read_one(const json& body) {
  return read_payment(body, "#").map([](const Payment& payment) { return std::vector{payment}; });
}

OrProblem<std::vector<Payment>> read_many(const json& body) {
  if (const auto checked = check_fields(body, "#", {"transfers"}); !checked)
    return tl::unexpected(checked.error());
  const auto list = body.find("transfers");
  if (list == body.end() || !list->is_array() || list->empty() || list->size() > most_transfers_in_batch) {
    return problem(
        problems::bad_field,
        fmt::format("Give `transfers` as an array of 1 to {}. Split a longer file.", most_transfers_in_batch),
        "#/transfers");
  }
  std::vector<Payment> payments;
  for (const json& value : *list) {
    const auto payment = read_payment(value, fmt::format("#/transfers/{}", payments.size()));
    if (!payment) return tl::unexpected(payment.error());
    payments.push_back(*payment);
  }
  return payments;
}

OrProblem<KeyedPayments> read_keyed(const HttpRequest& request,
                                    OrProblem<std::vector<Payment>> (*read_payments)(const json&)) {
  return read_key(request).and_then([&](const std::string& key) {
    return read_json(request).and_then(read_payments).map([&](std::vector<Payment> payments) {
      return KeyedPayments{key, std::move(payments)};
    });
  });
}

}  // namespace

OrProblem<KeyedPayments> read_transfer(const HttpRequest& request) {
  return read_keyed(request, read_one);
}

OrProblem<KeyedPayments> read_batch(const HttpRequest& request) {
  return read_keyed(request, read_many);
}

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
    const bool is_condition = name == "if-match" || name == "x-http-method-override";
    if (is_unknown || (is_post && is_condition))
      return problem(problems::bad_header, fmt::format("Remove the header `{}`.", shortened(name)));
  }
  if (!is_post && !request.body.empty())
    return problem(problems::bad_field, "Remove the body: this path takes none.", "#");
  return {};
}

OrProblem<StatementPage> read_statement_page(const HttpRequest& request) {
  StatementPage page;
  for (const auto& [name, value] : parse_query(request.query).value_or(QueryParameters())) {
    if (name == "cursor") page.cursor = value;
    if (name == "limit") page.limit = parse_whole_number(value).value_or(0);
  }
  if (page.limit >= 1 && page.limit <= most_statement_lines) return page;
  return problem(problems::bad_parameter, fmt::format("Give a `limit` from 1 to {}.", most_statement_lines));
}

std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts(1);
  for (const char letter : text) {
    if (letter == separator) {
      parts.emplace_back();
    } else {
      parts.back() += letter;
    }
  }
  return parts;
}

}  // namespace keelhold
