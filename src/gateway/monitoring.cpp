// The endpoints for load balancers and Prometheus.

#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"
#include "os/metrics.hpp"

namespace keelhold {
namespace {

std::size_t unsettled(const Books& books) {
  std::size_t count = 0;
  for (const auto& [id, book] : books.opened()) count += book.payer.waiting();
  return count;
}

// Answers once each of the books can pay any key.
void check_books(const Exchange& exchange, std::vector<BookId> ids, Position position) {
  const Backend& backend = exchange.backend;
  if (ids.empty()) {
    JsonObject body = new_json_object();
    body.emplace("cluster", to_hex(backend.cluster.id()));
    body.emplace("gateway", backend.gateway.id());
    add_number(body, "position", position);
    body.emplace("unsettled", unsettled(backend.books));
    return exchange.respond(json_response(body));
  }
  const BookId id = ids.back();
  ids.pop_back();
  backend.books.open(id, exchange.deadline, [=](const OrProblem<const Book*>& book) {
    const auto conclude = [=](bool has_caught_up) {
      if (has_caught_up && (*book)->payer.is_warm() && !(*book)->payer.refusal())
        return check_books(exchange, ids, position);
      exchange.respond(refusal(
          {problems::unavailable,
           fmt::format("Book {} is still being read. Until then, only a recent UUIDv7 may pay in it.", id)}));
    };
    const auto go_on = [=](const OrProblem<>& usable) {
      if (!usable) return exchange.respond(refusal(usable.error()));
      (*book)->payer.catch_up(exchange.deadline, conclude);
    };
    if (!book) return exchange.respond(refusal(book.error()));
    if (!(*book)->upgraded) return go_on({});
    (*book)->upgraded->check(exchange.deadline, go_on);
  });
}

// Those that were read at the start, and the default once a request has used it.
std::vector<BookId> needed_books(const Books& books) {
  std::vector<BookId> ids = books.warm();
  const auto usual = books.default_book();
  if (usual && books.opened().contains(*usual) && std::ranges::count(ids, *usual) == 0) ids.push_back(*usual);
  return ids;
}

void check_payments(const Exchange& exchange, Position position) {
  exchange.backend.gateway.probe_payments(exchange.deadline, [=](bool are_taken) {
    if (are_taken) return check_books(exchange, needed_books(exchange.backend.books), position);
    exchange.respond(refusal({problems::unavailable,
                              "Doors refuse payments: the cluster is overloaded, or its vaults are full. "
                              "Reads are answered, and waiting payments are sent again."}));
  });
}

}  // namespace

void get_health(const HttpRequest& /*request*/, Exchange exchange) {
  const Backend& backend = exchange.backend;
  backend.gateway.read({ReadMember{}}, exchange.deadline,
                       [&backend, exchange](const ReadReply<Readings>& readings) {
                         if (!readings) return exchange.respond(backend.failed(readings.error()));
                         check_payments(exchange, readings->position);
                       });
}

void get_metrics(const HttpRequest& /*request*/, Exchange exchange) {
  const Backend& backend = exchange.backend;
  MetricsPage page;
  for (const auto& [path, traffic] : backend.traffic.routes) {
    const std::pair<std::string_view, std::string> route{"route", path};
    page.histogram("keelhold_gateway_wait_seconds", "From a request to its response", {route}, traffic.waits);
    for (const auto& [status, count] : traffic.responses) {
      page.counter("keelhold_gateway_responses_total", "HTTP responses",
                   {route, {"code", std::to_string(status)}}, count);
    }
  }
  for (const auto& [status, count] : backend.traffic.first_answers) {
    page.counter("keelhold_gateway_transfers_total", "Transfers that were not replayed, by their answer",
                 {{"status", std::string(status)}}, count);
  }
  for (const auto& [requests, totals] :
       {std::pair("all", backend.traffic.stages.all()), {"slowest", backend.traffic.stages.slowest()}}) {
    page.counter("keelhold_gateway_traces_total", "Sampled payments: all, or the slowest of each 100",
                 {{"requests", requests}}, totals.traces);
    for (std::size_t stage = 0; stage < totals.microseconds.size(); ++stage) {
      page.counter("keelhold_gateway_stage_seconds_total", "The time that those payments spent in a stage",
                   {{"requests", requests}, {"stage", std::string(stage_names[stage])}},
                   static_cast<double>(totals.microseconds[stage]) / 1e6);
    }
  }
  const RouterCounts& counts = backend.gateway.router().counts();
  page.gauge("keelhold_gateway_started", "1 once the cluster has answered", {},
             backend.books.default_book().has_value());
  page.gauge("keelhold_gateway_unsettled", "Transfers that wait for a verdict", {}, unsettled(backend.books));
  std::size_t cold = 0;
  bool is_unsafe = false;
  for (const auto& [id, book] : backend.books.opened()) {
    cold += book.payer.is_warm() ? 0 : 1;
    is_unsafe = is_unsafe || (book.upgraded && book.upgraded->is_unsafe());
  }
  page.gauge("keelhold_gateway_cold_books", "Books whose keys are still being read", {}, cold);
  page.gauge("keelhold_gateway_outbox_unsafe", "1 if an old outbox is missing, damaged or behind the ledger",
             {}, is_unsafe);
  if (const Time expires = backend.certificate_expiry(); expires != never) {
    page.gauge("keelhold_gateway_certificate_left_seconds", "Until its HTTPS certificate expires", {},
               (expires - backend.runtime.now()) / 1s);
  }
  if (backend.index != nullptr)
    page.gauge("keelhold_gateway_indexed_events", "The member's events that its index has", {},
               backend.index->events());
  page.counter("keelhold_gateway_refusals_total", "Requests that a door turned away", {}, counts.refusals);
  page.counter("keelhold_gateway_doors_blamed_total", "Doors left for being late", {}, counts.doors_blamed);
  page.counter("keelhold_gateway_false_answers_total", "Answers whose proof failed", {},
               counts.false_answers);
  page.counter("keelhold_gateway_expired_answers_total", "Answers that came after a signer's lease had ended",
               {}, counts.expired_answers);
  exchange.respond({200, MetricsPage::content_type, page.text()});
}

}  // namespace keelhold
