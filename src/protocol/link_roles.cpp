#include "protocol/link_roles.hpp"

#include "base/nested_variant.hpp"

namespace keelhold {
namespace {

template <class Kind>
bool is(const PeerMessage& message) {
  return as<Kind>(message) != nullptr;
}

bool is_only_between_replicas(const PeerMessage& message) {
  return std::holds_alternative<RecoveryMessage>(message) || is<Equivocation>(message) ||
         is<SharedSummary>(message) || is<Proposal>(message) || is<Prepare>(message) || is<Commit>(message) ||
         is<SignedViewChange>(message) || is<NewView>(message);
}

}  // namespace

bool is_out_of_role(Role from, Role to, const PeerMessage& message) {
  const auto involves = [&](Role role) { return from == role || to == role; };
  if (std::holds_alternative<HistoryMessage>(message))
    return involves(Role::door) || (from != Role::vault && is<FetchTop>(message));
  return involves(Role::vault) || (involves(Role::door) && is_only_between_replicas(message));
}

}  // namespace keelhold
