#include "ledger/format1_state.hpp"

namespace keelhold {

Format1State opening_state(const Opening& opening, std::span<const PublicKey> gateway_keys) {
  KEELHOLD_ASSERT(gateway_keys.size() == opening.gateways);
  Format1State state{.institutions = opening.institutions, .accounts = opening.accounts};
  state.account = [opening](AccountId account) {
    return Format1Account{.balance = opening.balance,
                          .institution = static_cast<InstitutionId>(account % opening.institutions)};
  };
  for (GatewayId gateway = 0; gateway < opening.gateways; ++gateway) {
    state.gateways.push_back({.key = gateway_keys[gateway], .institution = gateway % opening.institutions});
  }
  return state;
}

}  // namespace keelhold
