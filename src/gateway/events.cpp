// The endpoints that read the member's feed.

#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"
#include "gateway/requests.hpp"

namespace keelhold {

void get_events(const HttpRequest& request, Exchange exchange) {
  const auto query = read_events_query(request);
  if (!query) return exchange.respond(refusal(query.error()));
  Backend& backend = exchange.backend;
  const auto tell = [&backend, respond = exchange.respond](const ReadReply<FeedEvents>& page) {
    if (!page) return respond(backend.failed(page.error()));
    constexpr std::size_t usual_fields = 15;
    JsonObject body = new_json_object();
    JsonArray& events = body["events"].emplace_array();
    events.reserve(page->entries.size());
    for (const PageEntry& entry : page->entries)
      add_event(append_object(events, usual_fields), *backend.gateway.member(), entry);
    body.emplace("next_after", to_string(page->next));
    respond(json_response(body));
  };
  backend.gateway.events(query->after, static_cast<u16>(query->limit), backend.runtime.now() + query->wait,
                         exchange.deadline + query->wait, tell);
}

void get_entry(const HttpRequest& /*request*/, Exchange exchange) {
  Gateway& gateway = exchange.backend.gateway;
  gateway.entry_at(exchange.name.number, exchange.deadline,
                   [&gateway, exchange](const ReadReply<PageEntry>& entry) {
                     if (!entry) return exchange.respond(exchange.backend.failed(entry.error()));
                     JsonObject body = new_json_object();
                     add_event(body, *gateway.member(), *entry);
                     exchange.respond(json_response(body));
                   });
}

void get_entry_receipt(const HttpRequest& /*request*/, Exchange exchange) {
  exchange.backend.gateway.receipt_at(
      exchange.name.number, exchange.deadline, [exchange](const ReadReply<Receipt>& receipt) {
        exchange.respond(receipt ? receipt_response(*receipt) : exchange.backend.failed(receipt.error()));
      });
}

}  // namespace keelhold
