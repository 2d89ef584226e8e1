#pragma once

#include "history/journal_tree.hpp"
#include "history/neighbours.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Keeps a vault's tree up with the journal. It believes only a header that f + 1 seats attest under live
// leases, and nothing that is in the store.
class TopWatch {
 public:
  TopWatch(const Cluster& cluster, Runtime& runtime, PeerLinks& peers, const Neighbours& neighbours,
           JournalTree& tree)
      : runtime_(runtime), peers_(peers), neighbours_(neighbours), tree_(tree), verifier_(cluster) {}

  // The tree is as of this one.
  const std::optional<JournalTop>& top() const { return top_; }
  // A checker would take its header.
  bool is_live() const { return runtime_.now() < live_until_; }
  // The checker does not, so another is asked for.
  void distrust() { live_until_ = {}; }

  void on_top(PeerId peer, const JournalTop& top);
  // Asks each replica that has more to tell.
  Time poll();

 private:
  struct Asked {
    Time again_at;
    bool is_open = false;
  };

  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  JournalTree& tree_;
  Verifier verifier_;
  std::optional<JournalTop> top_;
  Time live_until_;
  std::map<PeerId, Asked> asked_;
};

}  // namespace keelhold
