#pragma once

// One function for each path of clients/openapi.yaml. service.cpp routes requests to them, on the gateway's
// thread. Each calls `respond` exactly once.

#include "client/core/payments.hpp"
#include "gateway/access.hpp"
#include "gateway/books.hpp"
#include "gateway/service_counts.hpp"

namespace keelhold {

class NachaDesk;
struct Exchange;

// Answers about the member's past. See src/index.
class IndexedReads {
 public:
  enum class Kind : u8 { entries, accounts, past_balance, statement };

  virtual ~IndexedReads() = default;
  virtual void serve(Kind kind, const HttpRequest& request, Exchange exchange) = 0;
  // How many the index has.
  virtual SequenceNumber events() const = 0;
};

// What all endpoints share. It outlives every request.
struct Backend {
  Runtime& runtime;
  Gateway& gateway;
  Books& books;
  Payments& payments;
  const Cluster& cluster;
  IndexedReads* index = nullptr;  // null without --index
  std::function<Time()> certificate_expiry = [] { return never; };
  std::size_t connections = 0;  // that the server takes at once
  NachaDesk* nacha = nullptr;
  ServiceCounts traffic;
  std::multiset<RoutingNumber> awaited_payees;  // one for each request that waits for an offer's end

  HttpResponse failed(ReadError error) const { return refusal(problem_of(error, gateway.trouble())); }
};

// One request. Only the HttpRequest itself is gone once the endpoint has returned.
struct Exchange {
  Backend& backend;
  TransferName name;           // the number or id in the path. Only an id may have a `check`
  std::optional<BookId> book;  // as named, or the default. A path about keys or ids always has one
  Time deadline;
  Respond respond;
  const CallerRights* grant = nullptr;
};

using Endpoint = void(const HttpRequest& request, Exchange exchange);

// calls.cpp
Endpoint post_transfer, post_batch, post_cancellation, post_capture, post_void, post_return, post_accounts,
    post_account_state, post_payment, post_answers;
// nacha_files.cpp
Endpoint post_nacha, get_window_as_nacha;
// look_ups.cpp
Endpoint get_transfer, get_receipt;
// events.cpp
Endpoint get_events, get_entry, get_entry_receipt;
// accounts.cpp
Endpoint get_entries, get_accounts, get_balance, get_statement;
// member.cpp
Endpoint get_member, get_window, get_members, get_rights;
// monitoring.cpp
Endpoint get_health, get_metrics;

inline HttpResponse receipt_response(const Receipt& receipt) {
  return {200, "text/plain", to_text(receipt) + '\n'};
}

}  // namespace keelhold
