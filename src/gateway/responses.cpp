#include "gateway/responses.hpp"

#include <nlohmann/json.hpp>

#include "client/text_forms.hpp"

namespace keelhold {
namespace {

using Json = nlohmann::ordered_json;

HttpResponse respond_with(const Json& body, bool is_final = true) {
  // A detail may quote a damaged outbox, which need not be UTF-8.
  const std::string text = body.dump(-1, ' ', false, Json::error_handler_t::replace);
  HttpResponse response{is_final ? 200U : 202U, "application/json", text + '\n'};
  if (!is_final) response.headers["Retry-After"] = "1";
  return response;
}

bool is_final(const TransferReply& reply) {
  return reply.fate == Fate::decided;
}

void add_contents(Json& json, const auto& transfer, Position position) {
  json["debit"] = std::to_string(transfer.debit);
  json["credit"] = std::to_string(transfer.credit);
  json["amount"] = std::to_string(transfer.amount);
  json["reference"] = format_reference(transfer.reference);
  json["position"] = std::to_string(position);
}

Json to_json(const TransferReply& reply, std::string_view trouble) {
  Json json{{"id", name_of(reply)}, {"status", status_of(reply)}};
  if (is_discard(reply)) {
    json["position"] = std::to_string(reply.position);
    json["detail"] = "It was held back and given up. Nothing has moved under its key, and nothing will.";
  } else if (reply.fate == Fate::decided) {
    if (reply.outcome != Outcome::ok) json["reason"] = to_string(reply.outcome);
    add_contents(json, reply.transfer, reply.position);
  } else if (reply.fate == Fate::unknown) {
    json["detail"] =
        fmt::format("It may have settled, or yet settle ({}). Ask again; never use a new key.", trouble);
  } else {
    json["detail"] =
        "Nothing has moved under this id, but if the outbox was ever copied, another copy may have paid it. "
        "It was taken in before the gateway learned that it was admitted anew or that the cluster was "
        "recovered, or another program spent its id. "
        "It waits for `keelhold outbox release` or `discard`. Do not use a new key meanwhile.";
  }
  return json;
}

Json to_json(AccountId account, const AccountReply& reply) {
  return {{"account", std::to_string(account)},
          {"balance", std::to_string(reply.balance)},
          {"position", std::to_string(reply.position)}};
}

}  // namespace

std::string_view status_of(const TransferReply& reply) {
  if (is_discard(reply)) return "discarded";
  if (reply.fate == Fate::decided) return reply.outcome == Outcome::ok ? "settled" : "declined";
  return to_string(reply.fate);
}

HttpResponse transfer_response(const TransferReply& reply, std::string_view trouble) {
  return respond_with(to_json(reply, trouble), is_final(reply));
}

HttpResponse batch_response(std::span<const TransferReply> replies, std::string_view trouble) {
  Json transfers = Json::array();
  for (const TransferReply& reply : replies) transfers.push_back(to_json(reply, trouble));
  return respond_with({{"transfers", std::move(transfers)}}, std::ranges::all_of(replies, is_final));
}

HttpResponse balance_response(AccountId account, const AccountReply& reply) {
  return respond_with(to_json(account, reply));
}

HttpResponse statement_response(AccountId account, const AccountReply& reply,
                                const std::optional<std::string>& next_cursor) {
  Json body = to_json(account, reply);
  body["transfers"] = Json::array();
  for (const auto& [position, entry] : reply.lines) {
    Json line{
        {"gateway", entry.gateway}, {"id", std::to_string(entry.id)}, {"time", format_time(entry.time)}};
    add_contents(line, entry, position);
    body["transfers"].push_back(std::move(line));
  }
  if (next_cursor) body["next_cursor"] = *next_cursor;
  return respond_with(body);
}

HttpResponse health_response(const Digest& cluster, GatewayId gateway, const BlockHeader& header,
                             std::size_t unsettled) {
  return respond_with({{"cluster", to_hex(cluster)},
                       {"gateway", gateway},
                       {"position", std::to_string(header.journal_size)},
                       {"unsettled", unsettled}});
}

}  // namespace keelhold
