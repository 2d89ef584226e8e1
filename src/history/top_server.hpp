#pragma once

#include "history/journal_tree.hpp"
#include "history/neighbours.hpp"
#include "history/pace.hpp"
#include "ledger/journal.hpp"

namespace keelhold {

// Tells vaults the top of the journal's tree, as of the newest header that f + 1 seats attest.
class TopServer {
 public:
  using NewestAttested = std::function<std::optional<AttestedHeader>()>;

  TopServer(const Cluster& cluster, Runtime& runtime, PeerLinks& peers, const Neighbours& neighbours,
            const JournalTree& tree, NewestAttested newest_attested);

  // The attested header is a little behind, and may end inside a segment that has been sealed since.
  void on_sealed(const SealedSegment& segment);
  void on_request(PeerId peer);
  // Not while a block is being executed.
  void answer(const Journal& journal);

 private:
  std::optional<JournalTop> top(const Journal& journal) const;

  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  const JournalTree& tree_;
  NewestAttested newest_attested_;
  std::map<SegmentNumber, std::shared_ptr<const MerkleTree>> newest_trees_;
  std::vector<Pace> paces_;  // by seat
  std::vector<PeerId> askers_;
};

}  // namespace keelhold
