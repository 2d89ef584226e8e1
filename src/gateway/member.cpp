// The endpoints that read the member's standing with the clearing house.

#include "gateway/clearing_reads.hpp"
#include "gateway/endpoints.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {

void get_member(const HttpRequest& /*request*/, Exchange exchange) {
  const auto tell = [exchange](const ReadReply<Readings>& readings) {
    if (!readings) return exchange.respond(exchange.backend.failed(readings.error()));
    JsonObject body = new_json_object();
    add_member(body, std::get<MemberReading>(readings->reads.front()));
    exchange.respond(json_response(body));
  };
  exchange.backend.gateway.read({ReadMember{}}, exchange.deadline, tell);
}

void get_members(const HttpRequest& /*request*/, Exchange exchange) {
  const auto tell = [exchange](const ReadReply<std::vector<ListingReading>>& listed) {
    if (!listed) return exchange.respond(exchange.backend.failed(listed.error()));
    constexpr std::size_t fields = 5;
    JsonObject body = new_json_object();
    JsonArray& members = body["members"].emplace_array();
    for (const ListingReading& one : *listed)
      add_listing(append_object(members, fields), one.member, one.listing);
    exchange.respond(json_response(body));
  };
  exchange.backend.payments.directory().read_all(exchange.deadline, tell);
}

void get_rights(const HttpRequest& /*request*/, Exchange exchange) {
  read_rights(exchange.backend.gateway, exchange.deadline,
              [exchange](const ReadReply<RightsReading>& reading) {
                if (!reading) return exchange.respond(exchange.backend.failed(reading.error()));
                JsonObject body = new_json_object();
                body.emplace("gateway", exchange.backend.gateway.id());
                add_rights(body, *reading);
                if (const CallerRights& grant = *exchange.grant; !grant.name.empty()) {
                  JsonObject& token = body["token"].emplace_object();
                  token.emplace("name", grant.name);
                  JsonArray& names = token["rights"].emplace_array();
                  for (const std::string_view name : names_of(grant.rights)) names.emplace_back(name);
                }
                exchange.respond(json_response(body));
              });
}

void get_window(const HttpRequest& /*request*/, Exchange exchange) {
  const WindowNumber window = exchange.name.number;
  const auto tell = [exchange, window](const ReadReply<WindowReading>& reading) {
    if (!reading && reading.error() == ReadError::not_found) {
      return exchange.respond(
          refusal({problems::not_found,
                   fmt::format("This member has no window {}. /v1/member names the open one.", window)}));
    }
    if (!reading) return exchange.respond(exchange.backend.failed(reading.error()));
    JsonObject body = new_json_object();
    add_window(body, window, *reading);
    exchange.respond(json_response(body));
  };
  read_window(exchange.backend.gateway, window, exchange.deadline, tell);
}

}  // namespace keelhold
