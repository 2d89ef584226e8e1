#pragma once

#include <map>
#include <set>

#include "protocol/links.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Turns what replicas tell a door about blocks into answers that a gateway can believe.
//
// Nothing is hashed or verified until f + 1 seats have claimed the same header and the same range of results.
// One of those is honest, so f replicas cannot make the door work for blocks or lanes that are not its own.
// A replica that then turns out to have sent a false signature or false results is not heard again on that
// link.
class ResultCollector {
 public:
  struct Agreed {
    std::shared_ptr<const AttestedHeader> attested;
    std::vector<Answer> answers;
    Epoch epoch;  // the lane has been executed this far
    BatchId batch;
  };

  explicit ResultCollector(Verifier& verifier) : verifier_(verifier) {}

  // `lease` is the one that the link proved. Returns each range of results at most once.
  std::optional<Agreed> on_results(PeerId from, const Lease& lease, BlockResults message, Time now);
  void on_link_down(PeerId peer) { replicas_.erase(peer); }

  // The highest so far, or null. Its leases may have ended since.
  const std::shared_ptr<const AttestedHeader>& newest() const { return newest_; }

 private:
  // A range's height and first leaf. A header on its own has no first leaf.
  using Key = std::pair<Height, std::optional<u32>>;

  struct Replica {
    Lease lease;
    std::map<Key, BlockResults> claims;  // that f + 1 seats have not made yet
    std::size_t bytes = 0;
    bool has_lied = false;
  };

  static Key key_of(const BlockResults& message);
  static void forget(Replica& replica, std::map<Key, BlockResults>::iterator claim);

  bool is_settled(const Key& key, Time now) const;
  bool is_doubtful(const Lease& lease, Time now) const;
  std::vector<Replica*> replicas_agreeing_with(const BlockResults& claim, Time now);
  std::shared_ptr<const AttestedHeader> attest(const Key& key, std::vector<Replica*> agreeing, Time now);
  void settle(const Key& key, std::shared_ptr<const AttestedHeader> attested);

  Verifier& verifier_;
  std::map<PeerId, Replica> replicas_;
  std::set<Key> settled_;  // the most recent ranges
  std::shared_ptr<const AttestedHeader> newest_;
};

}  // namespace keelhold
