#pragma once

#include <set>

#include "history/checkpoint_checker.hpp"
#include "history/stored_history.hpp"
#include "history/tail_checker.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// What a vault wants stored.
struct Offer {
  ObjectKind kind = ObjectKind::segment;
  NodeId node;
  Bytes entries;                 // a segment's
  std::vector<Digest> children;  // a page's, or an index's
  MerklePath path;               // from the node to the header's root
  AttestedHeader attested;
};

// The only way into a store. It takes a segment or a page only with a path to a header that f + 1 seats
// attest under live leases, and derives all else itself. So a hostile vault or warden can add nothing, not
// even junk. It lives as long as one vault. Any thread may use it.
class Checker {
 public:
  Checker(const Cluster& cluster, StoreReader& reader, StoreWriter& writer)
      : reader_(reader), writer_(writer), history_(TreeShape(cluster), reader), verifier_(cluster) {}

  // Blocks. The offer is untrusted.
  OfferResult admit(const Offer& offer, Time now);

 private:
  bool is_attested(const AttestedHeader& attested, Time now);
  // Has no rows yet. Nothing unless it is in the header's journal.
  std::optional<ObjectContents> proved_contents(const Offer& offer) const;
  bool has_repaired(const ObjectId& id);

  StoreReader& reader_;
  StoreWriter& writer_;
  StoredHistory history_;
  std::mutex mutex_;
  Verifier verifier_;
  std::set<ObjectId> repaired_;
};

// How a vault gets things into its store. Calls block, and any thread may make them.
class Intake {
 public:
  virtual ~Intake() = default;

  // To the checker.
  virtual OfferResult offer(const Offer& offer) = 0;
  virtual OfferResult offer_checkpoint(const CheckpointOffer& offer) = 0;
  virtual OfferResult offer_tail(const TailOffer& offer) = 0;
  // To the writer itself, so that no entry's survival rests on the checker.
  virtual WriteResult sync(const ObjectName& name) = 0;
};

}  // namespace keelhold
