#include "disaster/in_force.hpp"

namespace keelhold {
namespace {

std::optional<Amount> amount_if(bool is_set, Amount amount) {
  return is_set ? std::optional(amount) : std::nullopt;
}

}  // namespace

Protections protections_in(const LedgerState& state) {
  Protections found;
  for (const MemberRow& member : state.members()) {
    if (member.is_suspended()) found.suspended.push_back(member.id);
    const MemberLimits limits{amount_if(member.has_cap, member.net_debit_cap), member.max_accounts,
                              member.max_holds, member.max_returns};
    if (limits != MemberLimits{}) found.limited.push_back({member.id, limits});
  }
  for (GatewayId gateway = 0; gateway < state.books().size(); ++gateway) {
    if (!state.gateway(gateway)) {
      found.revoked.push_back(gateway);
    } else if (const KeyIndex index = state.keys().of_gateway(gateway); index != no_key) {
      const KeyRow key = state.keys()[index];
      const KeyRights rights{key.rights, amount_if(key.has_limit, key.max_paid)};
      if (rights != KeyRights{}) found.narrowed.push_back({gateway, rights});
    }
  }
  return found;
}

}  // namespace keelhold
