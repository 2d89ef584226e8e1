#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/runtime.hpp"
#include "protocol/links.hpp"

namespace keelhold {

// A door's copy of the list of admitted gateways. It decides only whom the door listens to and whose quota is
// charged: the ledger checks every order for itself.
//
// Replicas list the digests of the registry's pages. The door takes a page once f + 1 seats list the same
// digest for it, and fetches it from any one of them. Pages are agreed one by one, so a stream of admissions
// does not keep a new door from getting the rest.
class GatewayRegistry {
 public:
  GatewayRegistry(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& links)
      : cluster_(cluster), runtime_(runtime), links_(links), source_(own_seat) {}

  // Nothing if unknown or revoked.
  std::optional<AdmittedGateway> find(GatewayId gateway) const;
  // For each institution that has a gateway with this key, one of those.
  std::span<const GatewayId> find(const PublicKey& key) const;
  // It has had every page at some time. It may be a few round trips behind the ledger.
  bool is_loaded() const { return is_loaded_; }

  // These two are agreed in the same way, and never go back.
  LedgerVersion ledger_version() const { return ledger_version_; }
  const Delegation& delegation() const { return delegation_; }

  void on_index(PeerId from, Seat seat, RegistryIndex index);
  void on_page(PeerId from, RegistryPage page);
  void on_link_down(PeerId peer) { indexes_.erase(peer); }
  Time poll();

 private:
  struct Index : RegistryIndex {
    Seat seat = 0;
  };

  struct Page {
    std::optional<Digest> agreed;
    Height agreed_at;  // an honest replica had that digest at this height, or later
    std::optional<Digest> held;
    std::vector<std::optional<AdmittedGateway>> gateways;
  };

  struct KeyUse {
    std::set<std::pair<InstitutionId, GatewayId>> gateways;
    std::vector<GatewayId> one_of_each;
  };

  struct Fetch {
    std::vector<PeerId> peers;  // that were asked, and have not replied
    Time deadline;
  };

  void note_key(const AdmittedGateway& admitted, GatewayId gateway, bool has_it);
  void agree();
  void agree_on_operators();
  void agree_on(u32 number, Page& page) const;
  Time fetch();
  std::optional<PeerId> source_of(u32 number) const;

  const Cluster& cluster_;
  Runtime& runtime_;
  PeerLinks& links_;
  std::map<PeerId, Index> indexes_;
  std::vector<Page> pages_;
  LedgerVersion ledger_version_ = first_ledger_version;
  Delegation delegation_;
  boost::unordered_flat_map<PublicKey, KeyUse, DigestHash> keys_;
  std::map<u32, Fetch> fetches_;  // by page
  Seat source_;                   // moves on when one does not answer
  bool has_new_index_ = false;
  Time agreed_last_;
  Time fetch_at_ = never;
  bool is_loaded_ = false;
};

}  // namespace keelhold
