#include "gateway/service.hpp"

#include "client/text_forms.hpp"
#include "gateway/responses.hpp"
#include "os/metrics.hpp"

namespace keelhold {
namespace {

constexpr std::string_view any_number = "{}";
constexpr std::string_view no_route = "none";
constexpr std::size_t cursor_tag_bytes = 8;

HttpResponse refusal(const Problem& problem) {
  if (problem.type.status == problems::unauthorized.status)
    return problem.response({{"WWW-Authenticate", "Bearer"}});
  if (problem.type.status == problems::unavailable.status) return problem.response({{"Retry-After", "1"}});
  return problem.response();
}

bool matches(std::string_view pattern, std::string_view path) {
  return std::ranges::equal(split(pattern, '/'), split(path, '/'), [](const auto& wanted, const auto& given) {
    return wanted == any_number || wanted == given;
  });
}

// Of a path that matches. 0 if the pattern has none.
std::optional<TransferName> number_in(std::string_view pattern, std::string_view path) {
  const std::size_t start = pattern.find(any_number);
  if (start == std::string_view::npos) return TransferName{};
  return parse_transfer_name(path.substr(start, path.find('/', start) - start));
}

HttpResponse no_verdict() {
  return refusal({problems::not_found, "That id has no verdict so far. If it is under way, ask again."});
}

Problem why_unreadable(AccountId account, Outcome outcome) {
  if (outcome == Outcome::invalid)
    return {problems::not_found, fmt::format("There is no account {}.", account)};
  if (outcome == Outcome::forbidden) {
    return {problems::forbidden,
            fmt::format("Account {} is another institution's: ask its gateway.", account)};
  }
  return {problems::forbidden, "The cluster does not admit this gateway's key: ask its operators."};
}

HttpResponse disk_hangs() {
  return refusal({problems::unavailable,
                  "The disk of this gateway's outbox does not answer, so the outcome is unknown. Have its "
                  "owner check it, and retry with the same key."});
}

}  // namespace

const std::vector<Service::Route>& Service::routes() {
  static const std::vector<Route> all{
      {"POST", "/v1/transfers", &Service::post_transfer, true},
      {"POST", "/v1/batches", &Service::post_batch, true},
      {"GET", "/v1/transfers/{}", &Service::get_transfer, true},
      {"GET", "/v1/transfers/{}/receipt", &Service::get_receipt, true},
      {"GET", "/v1/accounts/{}/balance", &Service::get_balance},
      {"GET", "/v1/accounts/{}/statement", &Service::get_statement, false, {"limit", "cursor"}},
      {"GET", "/v1/health", &Service::get_health},
      {"GET", "/metrics", &Service::get_metrics}};
  return all;
}

void Service::handle(const HttpRequest& request, const Respond& respond) {
  if (const auto allowed = settings_.access.check(request); !allowed) {
    return counted(no_route, respond)(refusal(allowed.error()));
  }
  // Keys and ids mean something only at the gateway that took them.
  const auto named = request.headers.find("keelhold-gateway");
  if (named != request.headers.end() && named->second != std::to_string(settings_.gateway)) {
    return counted(no_route, respond)(refusal(
        {problems::wrong_gateway,
         fmt::format(
             "This is gateway {}. Send the request to the one that its Keelhold-Gateway header names, "
             "with the same key: an earlier attempt may have paid there.",
             settings_.gateway)}));
  }
  std::vector<std::string> known;
  for (const Route& route : routes()) {
    if (matches(route.path, request.path)) return serve(route, request, counted(route.path, respond));
    known.push_back(fmt::format("{} {}", route.method, route.path));
  }
  counted(no_route,
          respond)(refusal({problems::not_found, fmt::format("Use one of: {}.", fmt::join(known, ", "))}));
}

Respond Service::counted(std::string_view path, Respond respond) {
  return [this, path, arrived = runtime_.now(), respond = std::move(respond)](HttpResponse response) {
    Traffic& traffic = traffic_[path];
    ++traffic.responses[response.status];
    traffic.waits.add(runtime_.now() - arrived);
    respond(std::move(response));
  };
}

void Service::serve(const Route& route, const HttpRequest& request, const Respond& respond) {
  const bool is_read = route.method == "GET";
  if (request.method != route.method && !(is_read && request.method == "HEAD")) {
    const Problem wrong{problems::wrong_method, fmt::format("Use {}.", route.method)};
    return respond(wrong.response({{"Allow", is_read ? "GET, HEAD" : std::string(route.method)}}));
  }
  const auto number = number_in(route.path, request.path);
  if (!number || (number->origin != 0 && !route.is_about_transfers))
    return respond(
        refusal({problems::bad_parameter, "Write an account in decimal digits, and an id as it was told."}));
  if (const auto understood = check_understood(request, route.parameters); !understood)
    return respond(refusal(understood.error()));
  if (route.is_about_transfers && !request.headers.contains("keelhold-gateway")) {
    if (const auto served = check_serves_unnamed(); !served) return respond(refusal(served.error()));
  }
  const Time deadline = runtime_.now() + settings_.timeout;
  if (!route.is_about_transfers)
    return (this->*route.serve)({request, number->id, number->origin, deadline, respond});
  if (route.method == "POST" && outbox_.is_hung()) return respond(disk_hangs());
  // The outbox heeds no deadline, and each call that waits for it keeps a connection.
  const auto waiter = Waiter<HttpResponse>::make(gateway_.deadlines(), deadline + SqliteOutbox::disk_patience,
                                                 disk_hangs(), respond);
  (this->*route.serve)({request, number->id, number->origin, deadline,
                        [waiter](HttpResponse response) { waiter->tell(std::move(response)); }});
}

// If two gateways of one member served such requests, a retry that reached the other would pay again.
OrProblem<> Service::check_serves_unnamed() {
  if (!serves_unnamed_) {
    const auto claimed = settings_.claim_unnamed();
    if (!claimed)
      return problem(
          problems::unavailable,
          fmt::format("This attempt sent nothing: {}. Retry with the same key.", claimed.error().message));
    serves_unnamed_ = *claimed;
  }
  if (*serves_unnamed_) return {};
  return problem(
      problems::wrong_gateway,
      fmt::format("This is gateway {}. Send a Keelhold-Gateway header with the number of the gateway "
                  "that this key or id was first sent to.",
                  settings_.gateway));
}

void Service::post_transfer(const Call& call) {
  pay(read_transfer(call.request), call,
      [this](auto replies) { return transfer_response(replies.front(), trouble()); });
}

void Service::post_batch(const Call& call) {
  pay(read_batch(call.request), call, [this](auto replies) { return batch_response(replies, trouble()); });
}

void Service::pay(OrProblem<KeyedPayments> keyed, const Call& call, Render render) {
  if (!keyed) return call.respond(refusal(keyed.error()));
  auto done = [this, render = std::move(render), respond = call.respond](const auto& replies) {
    if (!replies) return respond(refusal(replies.error()));
    HttpResponse response = render(replies->transfers);
    if (replies->is_retry) {
      response.headers["Idempotent-Replayed"] = "true";
    } else {
      for (const TransferReply& reply : replies->transfers) {
        ++first_answers_[status_of(reply)];
        if (reply.trace) stages_.add(*reply.trace);
      }
    }
    respond(std::move(response));
  };
  transfers_.submit(std::move(*keyed), call.deadline, std::move(done));
}

void Service::get_transfer(const Call& call) {
  const auto done = [this, id = call.number, respond = call.respond](const TransferReply& reply) {
    // An outbox that is damaged or behind may lack ids whose signed orders can still execute.
    if (id == 0 || (reply.fate == Fate::unused && !gateway_.refusal() && id >= gateway_.next_id()))
      return respond(
          refusal({problems::not_found, fmt::format("The ledger has no id {} of this gateway so far.", id)}));
    if (reply.fate == Fate::void_id) {
      return respond(transfer_response(
          {reply.transfer}, "no transfer has this id, but its payment may have got another: retry its key"));
    }
    respond(transfer_response(reply.fate == Fate::unused ? TransferReply{reply.transfer} : reply, trouble()));
  };
  transfers_.look_up({call.number, call.origin}, call.deadline, done);
}

void Service::get_receipt(const Call& call) {
  if (call.origin == 0) return send_receipt(call.number, call.deadline, call.respond);
  const auto done = [this, deadline = call.deadline, respond = call.respond](const TransferReply& reply) {
    if (reply.fate == Fate::decided) return send_receipt(reply.transfer.id, deadline, respond);
    respond(reply.fate == Fate::held ? no_verdict() : no_answer());
  };
  transfers_.look_up({call.number, call.origin}, call.deadline, done);
}

void Service::send_receipt(TransferId id, Time deadline, const Respond& respond) {
  const auto done = [this, respond](const Expected<std::optional<Receipt>>& receipt) {
    if (receipt && !*receipt) return respond(no_answer());
    // That an id is void proves nothing about its payment, which may have been released under another.
    if (!receipt || !is_gateways_payment((*receipt)->proven.entry.kind)) return respond(no_verdict());
    respond({200, "text/plain", to_text(**receipt) + '\n'});
  };
  if (!gateway_.receipt(id, deadline, done)) respond(no_answer());
}

void Service::get_balance(const Call& call) {
  read_account(call, 0, no_position,
               [account = call.number](const auto& reply) { return balance_response(account, reply); });
}

void Service::get_statement(const Call& call) {
  const AccountId account = call.number;
  const auto page = read_statement_page(call.request);
  if (!page) return call.respond(refusal(page.error()));
  Position from = no_position;
  if (const auto& cursor = page->cursor) {
    from = parse_whole_number(cursor->substr(0, cursor->find('-'))).value_or(0);
    if (sha256({bytes_of(*cursor)}) != sha256({bytes_of(cursor_for(account, from))})) {
      return call.respond(
          refusal({problems::bad_parameter, "Give as `cursor` a `next_cursor` of this account."}));
    }
  }
  read_account(call, page->limit, from, [this, account](const AccountReply& reply) {
    const auto next = reply.has_older() ? std::optional(cursor_for(account, reply.older)) : std::nullopt;
    return statement_response(account, reply, next);
  });
}

// A walk believes that its start is on the account's statement, so a cursor must show that it came from here.
std::string Service::cursor_for(AccountId account, Position position) const {
  const Digest tag = sha256({settings_.cursor_secret, encode(account), encode(position)});
  return fmt::format("{}-{}", position, to_hex(ByteView(tag).first(cursor_tag_bytes)));
}

void Service::read_account(const Call& call, std::size_t lines, Position from,
                           std::function<HttpResponse(const AccountReply&)> render) {
  const auto done = [this, account = call.number, render = std::move(render),
                     respond = call.respond](const std::optional<AccountReply>& reply) {
    if (!reply) return respond(no_answer());
    respond(reply->outcome == Outcome::ok ? render(*reply)
                                          : refusal(why_unreadable(account, reply->outcome)));
  };
  if (!gateway_.statement(call.number, lines, call.deadline, done, from)) call.respond(no_answer());
}

void Service::get_health(const Call& call) {
  const auto done = [this, respond = call.respond](const std::optional<AttestedHeader>& attested) {
    if (const auto refused = gateway_.refusal())
      return respond(refusal(
          {problems::outbox_unsafe, fmt::format("Payments are refused, since {}.", refused->message)}));
    if (outbox_.is_hung()) return respond(disk_hangs());
    if (!attested || !gateway_.is_started()) return respond(no_answer());
    if (gateway_.router().are_payments_refused()) {
      return respond(refusal({problems::unavailable,
                              "Doors refuse payments: the cluster is overloaded, or its vaults are full. "
                              "Reads are answered, and waiting payments are sent again."}));
    }
    respond(health_response(settings_.cluster, settings_.gateway, attested->header, gateway_.unsettled()));
  };
  if (gateway_.refusal() || !gateway_.fresh_header(call.deadline, done)) done(std::nullopt);
}

void Service::get_metrics(const Call& call) {
  MetricsPage page;
  for (const auto& [path, traffic] : traffic_) {
    const std::pair<std::string_view, std::string> route{"route", path};
    page.histogram("keelhold_gateway_wait_seconds", "From a request to its response", {route}, traffic.waits);
    for (const auto& [status, count] : traffic.responses) {
      page.counter("keelhold_gateway_responses_total", "HTTP responses",
                   {route, {"code", std::to_string(status)}}, count);
    }
  }
  for (const auto& [status, count] : first_answers_) {
    page.counter("keelhold_gateway_transfers_total", "New transfers, by what their first answer said",
                 {{"status", std::string(status)}}, count);
  }
  for (const auto& [requests, totals] : {std::pair("all", stages_.all()), {"slowest", stages_.slowest()}}) {
    page.counter("keelhold_gateway_traces_total", "Sampled payments: all, or the slowest of each 100",
                 {{"requests", requests}}, totals.traces);
    for (std::size_t stage = 0; stage < totals.microseconds.size(); ++stage) {
      page.counter("keelhold_gateway_stage_seconds_total", "The time that those payments spent in a stage",
                   {{"requests", requests}, {"stage", std::string(stage_names[stage])}},
                   static_cast<double>(totals.microseconds[stage]) / 1e6);
    }
  }
  const RouterCounts& counts = gateway_.router().counts();
  page.gauge("keelhold_gateway_started", "1 once the cluster has answered", {}, gateway_.is_started());
  page.gauge("keelhold_gateway_unsettled", "Transfers that wait for a verdict", {}, gateway_.unsettled());
  page.gauge("keelhold_gateway_held", "Transfers held back until they are released or discarded", {},
             gateway_.held().size());
  page.gauge("keelhold_gateway_outbox_unsafe", "1 if the outbox is damaged or behind the ledger", {},
             gateway_.refusal().has_value());
  if (const Time expires = settings_.certificate_expiry(); expires != never) {
    page.gauge("keelhold_gateway_certificate_left_seconds", "Until its HTTPS certificate expires", {},
               (expires - runtime_.now()) / 1s);
  }
  page.counter("keelhold_gateway_refusals_total", "Requests that a door turned away", {}, counts.refusals);
  page.counter("keelhold_gateway_doors_blamed_total", "Doors left for being late", {}, counts.doors_blamed);
  page.counter("keelhold_gateway_false_answers_total", "Answers whose proof failed", {},
               counts.false_answers);
  page.counter("keelhold_gateway_expired_answers_total", "Answers that came after a signer's lease had ended",
               {}, counts.expired_answers);
  call.respond({200, MetricsPage::content_type, page.text()});
}

HttpResponse Service::no_answer() const {
  return refusal({problems::unavailable,
                  fmt::format("The cluster gave no answer in time ({}).", gateway_.router().trouble())});
}

}  // namespace keelhold
