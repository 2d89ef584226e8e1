#include "gateway/service.hpp"

#include "client/text_forms.hpp"
#include "gateway/requests.hpp"

namespace keelhold {
namespace {

constexpr std::string_view any_part = "{}";
constexpr std::string_view no_route = "none";

// What stands for the pattern's "{}", or "0" if it has none. Nothing if the path does not match.
std::optional<std::string_view> match(std::string_view pattern, std::string_view path) {
  const std::size_t start = pattern.find(any_part);
  if (start == std::string_view::npos)
    return path == pattern ? std::optional<std::string_view>("0") : std::nullopt;
  if (!path.starts_with(pattern.substr(0, start))) return std::nullopt;
  const std::string_view part = path.substr(start, path.find('/', start) - start);
  if (path.substr(start + part.size()) != pattern.substr(start + any_part.size())) return std::nullopt;
  return part;
}

// Lets a caller see that an answer is to its own request, whatever has shared or reused its connection.
Respond echoing(std::string tag, Respond respond) {
  return [tag = std::move(tag), respond = std::move(respond)](HttpResponse response) {
    response.headers["Request-Tag"] = tag;
    respond(std::move(response));
  };
}

}  // namespace

struct Service::Route {
  std::string_view method;
  std::string_view path;
  Endpoint* serve;
  std::vector<std::string_view> rights;      // any one will do; with none, so will any token
  bool is_of_a_book = false;                 // it is about keys or ids
  std::vector<std::string_view> parameters;  // of the query
};

const std::vector<Service::Route>& Service::routes() {
  static const std::vector<std::string_view> search_parameters{
      "reference", "end_to_end_id", "customer", "original", "amount", "account", "signer",
      "open",      "window",        "from",     "to",       "limit",  "cursor"};
  static const std::vector<std::string_view> statement_parameters{"limit", "cursor", "window",  "from",
                                                                  "to",    "format", "currency"};
  static const std::vector<Route> all{
      {"POST", "/v1/transfers", post_transfer, {"pay"}, true},
      {"POST", "/v1/batches", post_batch, {"pay"}, true},
      {"POST", "/v1/payments", post_payment, {"pay"}, true},
      {"POST", "/v1/nacha", post_nacha, {"pay"}, false, {"debit", "rest", "dry_run", "earlier"}},
      {"GET", "/v1/windows/{}/nacha", get_window_as_nacha, {"read"}},
      {"POST", "/v1/answers", post_answers, {"answer"}, true},
      {"POST", "/v1/cancellations", post_cancellation, {"pay", "answer", "accounts"}, true},
      {"POST", "/v1/entries/{}/capture", post_capture, {"answer"}, true},
      {"POST", "/v1/entries/{}/void", post_void, {"answer"}, true},
      {"POST", "/v1/entries/{}/returns", post_return, {"pay"}, true},
      {"POST", "/v1/accounts", post_accounts, {"accounts"}, true},
      {"POST", "/v1/accounts/{}/state", post_account_state, {"accounts"}, true},
      {"GET", "/v1/transfers/{}", get_transfer, {"read"}, true},
      {"GET", "/v1/transfers/{}/receipt", get_receipt, {"read"}, true},
      {"GET", "/v1/events", get_events, {"read"}, false, {"after", "limit", "wait"}},
      {"GET", "/v1/entries/{}", get_entry, {"read"}},
      {"GET", "/v1/entries/{}/receipt", get_entry_receipt, {"read"}},
      {"GET", "/v1/entries", get_entries, {"read"}, false, search_parameters},
      {"GET", "/v1/accounts", get_accounts, {"read"}, false, {"after", "limit"}},
      {"GET", "/v1/accounts/{}/balance", get_balance, {"read"}, false, {"at"}},
      {"GET", "/v1/accounts/{}/statement", get_statement, {"read"}, false, statement_parameters},
      {"GET", "/v1/member", get_member, {"read"}},
      {"GET", "/v1/windows/{}", get_window, {"read"}},
      {"GET", "/v1/members", get_members},
      {"GET", "/v1/rights", get_rights},
      {"GET", "/v1/health", get_health},
      {"GET", "/metrics", get_metrics}};
  return all;
}

void Service::handle(const HttpRequest& request, Respond respond) {
  if (const std::string_view tag = request.header("request-tag"); !tag.empty())
    respond = echoing(std::string(tag), std::move(respond));
  const auto grant = access_.check(request);
  if (!grant) return counted(no_route, std::move(respond))(refusal(grant.error()));
  std::vector<const Route*> of_other_methods;
  for (const Route& route : routes()) {
    const auto part = match(route.path, request.path);
    if (!part) continue;
    if (request.method == route.method || (route.method == "GET" && request.method == "HEAD"))
      return serve(route, *part, request, **grant, counted(route.path, std::move(respond)));
    of_other_methods.push_back(&route);
  }
  if (!of_other_methods.empty()) {
    std::vector<std::string_view> methods;
    for (const Route* route : of_other_methods) methods.push_back(route->method);
    const Problem wrong{problems::wrong_method, fmt::format("Use {}.", fmt::join(methods, " or "))};
    if (std::ranges::count(methods, "GET") > 0) methods.emplace_back("HEAD");
    return counted(of_other_methods.front()->path,
                   std::move(respond))(wrong.response({{"Allow", fmt::to_string(fmt::join(methods, ", "))}}));
  }
  std::vector<std::string> known;
  for (const Route& route : routes()) known.push_back(fmt::format("{} {}", route.method, route.path));
  counted(no_route, std::move(respond))(
      refusal({problems::not_found, fmt::format("Use one of: {}.", fmt::join(known, ", "))}));
}

Respond Service::counted(std::string_view path, Respond respond) {
  return [&traffic = backend_.traffic.routes[path], &runtime = backend_.runtime,
          arrived = backend_.runtime.now(), respond = std::move(respond)](HttpResponse response) {
    ++traffic.responses[response.status];
    traffic.waits.add(runtime.now() - arrived);
    respond(std::move(response));
  };
}

void Service::serve(const Route& route, std::string_view part, const HttpRequest& request, const CallerRights& grant, Respond respond) {
  if (const auto allowed = grant.check(route.rights); !allowed) return respond(refusal(allowed.error()));
  const auto name = TransferName::parse(part);
  const bool is_bad_account = route.path.starts_with("/v1/accounts/") && !parse_canonical_number(part);
  if (!name || is_bad_account || (name->check != 0 && !route.path.starts_with("/v1/transfers/"))) {
    return respond(
        refusal({problems::bad_parameter,
                 "Write an account, position or window in decimal digits with no leading zero, and an id as it "
                 "was told."}));
  }
  const auto named = check_understood(request, route.parameters).and_then([&] { return read_book(request); });
  if (!named) return respond(refusal(named.error()));

  Books& books = backend_.books;
  Exchange exchange{backend_, *name, *named ? *named : books.default_book(),
                    backend_.runtime.now() + timeout_, std::move(respond), &grant};
  if (route.is_of_a_book && !exchange.book) return exchange.respond(backend_.failed(ReadError::unavailable));
  if (route.is_of_a_book && !*named && books.is_default_in_doubt()) {
    return exchange.respond(
        refusal({problems::wrong_gateway,
                 "This ledger was upgraded from format 1, and no file default-books says "
                 "which book is the default. Name the key's book in Keelhold-Gateway."}));
  }
  if (route.is_of_a_book || !*named) return route.serve(request, std::move(exchange));
  // A request for another member must not get this one's feed, or be told that this gateway is well.
  books.check(**named, exchange.deadline, [&route, request, exchange](const OrProblem<>& usable) {
    if (!usable) return exchange.respond(refusal(usable.error()));
    route.serve(request, exchange);
  });
}

}  // namespace keelhold
