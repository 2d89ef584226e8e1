#include "index/index_service.hpp"

#include "client/text_forms.hpp"
#include "index/parameters.hpp"

namespace keelhold {
namespace {

constexpr std::size_t worker_threads = 8;
// Jobs outlive their requests only while the index's disk hangs.
constexpr std::size_t max_unanswered = 10'000;
// A job that meets its deadline can say why.
constexpr Duration grace = 500ms;
// An answer is held whole, and a line of camt.053 takes about 1 KB.
constexpr u64 max_lines_in_a_response = 20'000;

OrProblem<HttpResponse> statement_file(BackOffice& office, const StatementQuestion& question,
                                       const StatementForm& form, const Patience& patience) {
  HttpResponse response{200, std::string(form.media_type())};
  const auto add = [&](const JsonValue& page) -> OrProblem<> {
    const auto count = [&](std::string_view pointer) {
      return parse_whole_number(text_at(page, pointer)).value_or(0);
    };
    if (const u64 lines = count("/credits/count") + count("/debits/count"); lines > max_lines_in_a_response) {
      return problem(
          problems::bad_parameter,
          fmt::format("The period has {} lines, and a file over HTTP has at most {}. Give a shorter one, "
                      "read its pages without `format`, or use `keelhold export`.",
                      lines, max_lines_in_a_response));
    }
    return form.part_of(page, response.body.empty(), office.reader().runtime().now())
        .map([&](const std::string& part) { response.body += part; });
  };
  KEELHOLD_TRY_READ(read_whole_statement(office, question, form, patience, add));
  return response;
}

OrProblem<HttpResponse> answer(BackOffice& office, IndexedReads::Kind kind, AccountId account,
                               Parameters parameters, const Patience& patience) {
  using enum IndexedReads::Kind;
  if (kind == entries) {
    return parameters.search()
        .and_then([&](const Search& search) { return find_events(office, search, patience); })
        .map([](const FoundEvents& found) { return json_response(to_json(found)); });
  }
  if (kind == accounts) {
    return parameters.accounts()
        .and_then([&](const AccountsQuestion& question) { return list_accounts(office, question, patience); })
        .map(json_response);
  }
  if (kind == past_balance) {
    return parameters.time_of_balance()
        .and_then([&](Time at) { return read_past_balance(office, account, at, patience); })
        .map(json_response);
  }
  const auto form = parameters.statement_form();
  const auto question = parameters.statement(account);
  KEELHOLD_TRY_READ(form);
  KEELHOLD_TRY_READ(question);
  if (*form) return statement_file(office, *question, **form, patience);
  return read_statement(office, *question, patience).map(json_response);
}

}  // namespace

IndexService::IndexService(EventLoop& loop, std::unique_ptr<BackOffice> office, Duration timeout)
    : loop_(loop),
      office_(std::move(office)),
      workers_("index-ask", Priority::lowered, worker_threads),
      follower_(start_thread("index-follow", Priority::lowered,
                             [this, timeout] { office_->keeper().follow(timeout); })) {}

IndexService::~IndexService() {
  office_->reader().stop();
  follower_.join();
}

void IndexService::serve(Kind kind, const HttpRequest& request, Exchange exchange) {
  HttpResponse too_slow = refusal({problems::unavailable, "The index is busy, or its disk does not answer."});
  if (unanswered_ == max_unanswered) return exchange.respond(std::move(too_slow));
  ++unanswered_;
  const Patience patience{exchange.deadline - loop_.now(), exchange.deadline};
  auto waiter = Waiter<HttpResponse>::make(exchange.backend.gateway.deadlines(), exchange.deadline + grace,
                                           too_slow, std::move(exchange.respond));
  workers_.submit([this, kind, patience, too_slow, waiter = std::move(waiter), account = exchange.name.number,
                   query = request.query]() mutable {
    auto response = loop_.now() < patience.deadline
                        ? answer(*office_, kind, account, Parameters::of_query(query), patience)
                        : too_slow;
    loop_.post([this, waiter = std::move(waiter), response = std::move(response)]() mutable {
      --unanswered_;
      waiter->tell(response ? std::move(*response) : refusal(response.error()));
    });
  });
}

}  // namespace keelhold
