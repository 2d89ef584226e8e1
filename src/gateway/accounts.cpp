// The endpoints that read an account, or need the index.

#include "client/text_forms.hpp"
#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"
#include "gateway/requests.hpp"
#include "http/target.hpp"

namespace keelhold {
namespace {

constexpr std::size_t cursor_tag_bytes = 8;

// The tag keeps a cursor to its account. Any gateway must take it, so it is salted with the cluster's id
// alone.
std::string cursor_for(const Digest& salt, AccountId account, Position position) {
  const Digest tag = sha256({salt, encode(account), encode(position)});
  return fmt::format("{}-{}", position, to_hex(ByteView(tag).first(cursor_tag_bytes)));
}

void read_account(const Exchange& exchange, std::size_t lines, Position from,
                  void (*add_rest)(JsonObject&, const Exchange&, const AccountReply&, const EntryNotes&)) {
  const AccountId account = exchange.name.number;
  const auto tell = [=](ReadReply<AccountReply> reply) {
    if (!reply) return exchange.respond(exchange.backend.failed(reply.error()));
    if (reply->verdict != Verdict::ok)
      return exchange.respond(refusal(problem_of_account(account, reply->verdict)));
    const auto read = std::make_shared<AccountReply>(std::move(*reply));
    exchange.backend.payments.read_notes(read->lines, exchange.deadline, [=](const EntryNotes& notes) {
      JsonObject body = new_json_object();
      add_number(body, "account", account);
      add_number(body, "balance", read->balance);
      add_number(body, "position", read->position);
      add_rest(body, exchange, *read, notes);
      exchange.respond(json_response(body));
    });
  };
  exchange.backend.gateway.statement(account, lines, exchange.deadline, tell, from);
}

void add_present(JsonObject& body, const Exchange& /*exchange*/, const AccountReply& reply,
                 const EntryNotes& /*notes*/) {
  add_availability(body, reply.balance, reply.reserved, reply.state);
}

void add_lines(JsonObject& body, const Exchange& exchange, const AccountReply& reply,
               const EntryNotes& notes) {
  constexpr std::size_t usual_fields = 10;
  JsonArray& lines = body["transfers"].emplace_array();
  for (const auto& [position, entry] : reply.lines) {
    JsonObject& line = append_object(lines, usual_fields);
    add_statement_line(line, position, entry);
    add_notes(line, position, notes);
  }
  if (reply.has_older())
    body.emplace("next_cursor", cursor_for(exchange.backend.cluster.id(), exchange.name.number, reply.older));
}

void ask_index(IndexedReads::Kind kind, const HttpRequest& request, Exchange exchange) {
  IndexedReads* const index = exchange.backend.index;
  if (index != nullptr) return index->serve(kind, request, std::move(exchange));
  exchange.respond(refusal({problems::no_index, "Ask a gateway that was started with --index DIR."}));
}

bool is_about_a_period(const HttpRequest& request) {
  return std::ranges::any_of(parse_query(request.query).value_or(QueryParameters()), [](const auto& given) {
    return given.first != "limit" && given.first != "cursor";
  });
}

}  // namespace

void get_entries(const HttpRequest& request, Exchange exchange) {
  ask_index(IndexedReads::Kind::entries, request, std::move(exchange));
}

void get_accounts(const HttpRequest& request, Exchange exchange) {
  ask_index(IndexedReads::Kind::accounts, request, std::move(exchange));
}

void get_balance(const HttpRequest& request, Exchange exchange) {
  if (is_about_a_period(request))
    return ask_index(IndexedReads::Kind::past_balance, request, std::move(exchange));
  read_account(exchange, 0, no_position, add_present);
}

void get_statement(const HttpRequest& request, Exchange exchange) {
  if (is_about_a_period(request))
    return ask_index(IndexedReads::Kind::statement, request, std::move(exchange));
  const auto page = read_statement_page(request);
  if (!page) return exchange.respond(refusal(page.error()));
  Position from = no_position;
  if (const auto& cursor = page->cursor) {
    from = parse_whole_number(cursor->substr(0, cursor->find('-'))).value_or(0);
    if (*cursor != cursor_for(exchange.backend.cluster.id(), exchange.name.number, from))
      return exchange.respond(
          refusal({problems::bad_parameter, "Give as `cursor` a `next_cursor` of this account."}));
  }
  read_account(exchange, page->limit, from, add_lines);
}

}  // namespace keelhold
