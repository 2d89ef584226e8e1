#include "admin/gateway_key_check.hpp"

namespace keelhold {
namespace {

bool names_key(const Genesis& genesis, const PublicKey& key) {
  return key == genesis.clerk || std::ranges::count(genesis.operators, key) > 0 ||
         std::ranges::any_of(genesis.seats, [&](const SeatCharter& seat) {
           return key == seat.warden || std::ranges::count(seat.agents, key) > 0;
         });
}

}  // namespace

// A key that was replaced or revoked counts too, since its holder still knows it. The ledger lacks those
// that were replaced in format 1, so the first keys are compared as well.
Expected<> check_gateway_key(const AdmitGateway& admit, const Genesis& genesis,
                             std::span<const PublicKey> first_gateway_keys,
                             const std::optional<GatewayReport>& holder) {
  const auto taken = [&](u64 gateway, u64 member) {
    return failure(
        "that key was admitted for gateway {} of institution {}, whose holder could then spend institution "
        "{}'s "
        "money. Have each member make its own",
        gateway, member, admit.institution);
  };
  if (names_key(genesis, admit.key))
    return failure("that key is an operator's, the clerk's or a machine's. Have the member make its own");
  for (std::size_t gateway = 0; gateway < first_gateway_keys.size(); ++gateway) {
    const u64 member = gateway % genesis.opening.institutions;
    if (first_gateway_keys[gateway] == admit.key && member != admit.institution)
      return taken(gateway, member);
  }
  if (holder && holder->member == admit.institution) {
    return failure(
        "that key was admitted for gateway {}, which a stop order has revoked, so it may be stolen. Have the "
        "member make a new one",
        holder->gateway);
  }
  if (holder) return taken(holder->gateway, holder->member);
  return {};
}

}  // namespace keelhold
