// The endpoints that read the member's feed.

#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"
#include "gateway/requests.hpp"

namespace keelhold {
namespace {

void tell_page(const Exchange& exchange, const FeedEvents& page, const EntryNotes& notes) {
  constexpr std::size_t usual_fields = 16;
  JsonObject body = new_json_object();
  JsonArray& events = body["events"].emplace_array();
  events.reserve(page.entries.size());
  for (const PageEntry& entry : page.entries) {
    JsonObject& event = append_object(events, usual_fields);
    add_event(event, *exchange.backend.gateway.member(), entry);
    add_notes(event, entry.position, notes);
  }
  body.emplace("next_after", to_string(page.next));
  exchange.respond(json_response(body));
}

}  // namespace

void get_events(const HttpRequest& request, Exchange exchange) {
  const auto query = read_events_query(request);
  if (!query) return exchange.respond(refusal(query.error()));
  Backend& backend = exchange.backend;
  const Duration timeout = exchange.deadline - backend.runtime.now();
  const auto tell = [&backend, exchange, timeout, wait = query->wait](ReadReply<FeedEvents> read) {
    if (!read) return exchange.respond(backend.failed(read.error()));
    const auto page = std::make_shared<FeedEvents>(std::move(*read));
    const Time deadline = std::min<Time>(backend.runtime.now() + timeout, exchange.deadline + wait);
    backend.payments.read_notes(page->entries, deadline, [exchange, page](const EntryNotes& notes) {
      tell_page(exchange, *page, notes);
    });
  };
  backend.gateway.events(query->after, static_cast<u16>(query->limit), backend.runtime.now() + query->wait,
                         exchange.deadline + query->wait, tell);
}

void get_entry(const HttpRequest& /*request*/, Exchange exchange) {
  Gateway& gateway = exchange.backend.gateway;
  const auto tell = [&gateway, exchange](const ReadReply<PageEntry>& entry) {
    if (!entry) return exchange.respond(exchange.backend.failed(entry.error()));
    exchange.backend.payments.read_notes(std::span(&*entry, 1), exchange.deadline,
                                         [&gateway, exchange, entry](const EntryNotes& notes) {
                                           JsonObject body = new_json_object();
                                           add_event(body, *gateway.member(), *entry);
                                           add_notes(body, entry->position, notes);
                                           exchange.respond(json_response(body));
                                         });
  };
  gateway.entry_at(exchange.name.number, exchange.deadline, tell);
}

void get_entry_receipt(const HttpRequest& /*request*/, Exchange exchange) {
  exchange.backend.gateway.receipt_at(
      exchange.name.number, exchange.deadline, [exchange](const ReadReply<Receipt>& receipt) {
        exchange.respond(receipt ? receipt_response(*receipt) : exchange.backend.failed(receipt.error()));
      });
}

}  // namespace keelhold
