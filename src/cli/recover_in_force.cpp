#include "cli/recover_in_force.hpp"

#include <fmt/ranges.h>

#include "client/text_forms.hpp"

namespace keelhold::cli {
namespace {

using Json = nlohmann::ordered_json;

Json as_json(std::optional<Amount> amount) {
  return amount ? Json(std::to_string(*amount)) : Json();
}

std::string words_for(std::optional<Amount> amount) {
  return amount ? std::to_string(*amount) : "none";
}

}  // namespace

void report_protections(const Protections& protections, Output& output) {
  const auto& [suspended, revoked, limited, narrowed] = protections;
  Json json{{"suspended_members", suspended},
            {"revoked_gateways", revoked},
            {"limits", Json::array()},
            {"narrowed_keys", Json::array()}};
  output.say("These stops and limits are in force, and NO others:");
  output.say("  Suspended institutions: {}. Revoked gateways: {}.", suspended, revoked);
  for (const auto& [member, limits] : limited) {
    json["limits"].push_back({{"institution", member},
                              {"net_debit_cap", as_json(limits.net_debit_cap)},
                              {"max_accounts", limits.max_accounts},
                              {"max_holds", limits.max_holds},
                              {"max_returns", limits.max_returns}});
    output.say("  Institution {}: net debit cap {}, accounts {}, holds {}, returns {}.", member,
               words_for(limits.net_debit_cap), limits.max_accounts, limits.max_holds, limits.max_returns);
  }
  output.say("  No {}institution has a cap, or other quotas than the default.",
             limited.empty() ? "" : "other ");
  for (const auto& [gateway, key] : narrowed) {
    json["narrowed_keys"].push_back(
        {{"gateway", gateway}, {"rights", format_rights(key.rights)}, {"max_paid", as_json(key.max_paid)}});
    output.say("  Gateway {}: rights {}, limit in each window {}.", gateway, format_rights(key.rights),
               words_for(key.max_paid));
  }
  output.json["in_force"] = std::move(json);
  output.say(
      "The ledger starts CLOSED, and pays nothing. Repeat every dismissal, stop and limit that is missing "
      "here, "
      "and then have the root sign `keelhold admin open-ledger`: see "
      "docs/operator/recovery.md#opening-the-ledger.");
}

}  // namespace keelhold::cli
