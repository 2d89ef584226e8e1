#pragma once

#include "ledger/journal.hpp"
#include "protocol/snapshot.hpp"

namespace keelhold {

struct AdmittedGateway {
  InstitutionId institution = 0;
  PublicKey key{};
};

// Accounts, gateways and the journal: a pure function of the orders executed. Movable.
class Ledger {
 public:
  // The ledger of the genesis file's Opening. Gateway g has gateway_keys[g].
  static Ledger open(const Cluster& cluster, std::span<const PublicKey> gateway_keys);
  // The pages are untrusted input.
  static Expected<Ledger> restore(const Cluster& cluster, const Snapshot& pages);

  // The order is authentic, and otherwise untrusted. One result for each operation.
  std::vector<OperationResult> execute(const GatewayOrder& order, Time time);
  OperationResult execute(const OperatorOrder& order, Time time);

  // Copies no page: a page is copied when it is next written.
  Snapshot snapshot();

  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> gateway(GatewayId gateway) const;
  std::optional<InstitutionId> owner(AccountId account) const;

  Journal& journal();
  const Journal& journal() const;
};

}  // namespace keelhold
