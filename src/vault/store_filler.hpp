#pragma once

#include "history/checker.hpp"
#include "history/segment_fetcher.hpp"
#include "history/shared_cover.hpp"
#include "vault/store_health.hpp"
#include "vault/top_watch.hpp"

namespace keelhold {

// Makes a store hold the whole journal. A new segment, a refill and a repair are all the same thing to it.
//
// An index is stored only after all its children. So the filler finds every gap by going down from the open
// pages, wherever an index is missing, and nobody keeps a cursor or a list. Damage below an index is treated
// as if the indexes above it were missing. Once an object has vanished, no index is believed until all that
// is below it has been looked for.
class StoreFiller {
 public:
  struct Parts {
    const Cluster& cluster;
    Seat seat;
    Runtime& runtime;
    StoredHistory& stored;
    Intake& intake;
    JournalTree& tree;
    TopWatch& top;
    SharedCover& cover;
    SegmentFetcher& fetcher;
    StoreHealth& health;
  };

  explicit StoreFiller(const Parts& parts) : parts_(parts), shape_(parts.cluster) {
    parts.fetcher.trust_own_replica(true);
  }

  // First what replicas wait for, from `unsafe_from` on; then the rest, the newest first.
  Time poll(SegmentNumber unsafe_from);
  // A check has found this node's object absent or damaged.
  void on_damage(const Flaw& flaw);

  // It has looked for each node of the open pages once.
  bool has_surveyed() const { return has_surveyed_; }
  // For a page that is not in the cover: its own object is in the store.
  bool has_page(NodeId page) const;
  // For a segment that is not in the cover: it has been looked for, and must be fetched.
  bool is_lacking(SegmentNumber segment) const;
  // The lost node that is this one, or above it.
  std::optional<NodeId> lost_over(NodeId node) const;
  const std::set<NodeId>& damaged() const { return damaged_; }
  const std::set<NodeId>& lost() const { return lost_; }
  u64 repaired() const { return repaired_; }

 private:
  // Of a node that is not in the cover.
  struct Task {
    bool is_busy = false;
    bool was_probed = false;
    bool was_unchecked = false;  // its last fetch trusted the seat's replica
    bool has_page = false;
    bool has_index = false;  // which is not believed
    u8 denials = 0;          // fetches in a row that enough seats have answered with no
    Time not_before;
  };

  struct Sighting {
    std::optional<RowSummary> summary;  // if the store has all of the node
    std::vector<Digest> children;       // or else, of a page, if it has those
    bool has_page = false;
    bool has_index = false;
    std::optional<Flaw> flaw;  // other than absence
    std::optional<Subtree> intact_part;
  };

  struct Pass {
    SegmentRange range;
    bool is_newest_first = false;
    std::size_t max_transfers = 0;
  };

  void on_sealed(Time now);
  bool survey();
  void survey_below_indexes();
  // Both return false once the pass can start nothing more.
  bool visit_all(std::vector<TreeNode> nodes, const Pass& pass);
  bool visit(const TreeNode& node, const Pass& pass);
  bool is_idle(NodeId node) const;
  bool has_damage_within(NodeId node) const;

  void probe(const TreeNode& node);
  void on_probed(const TreeNode& node, Sighting found);
  void fetch(const TreeNode& node);
  void on_not_fetched(NodeId node, const SegmentFetcher::Outcome& outcome);
  // Has all but the contents. The pages above the node must be known.
  Offer offer_for(ObjectKind kind, NodeId node) const;
  void store(const TreeNode& node, Offer offer);
  void on_stored(const TreeNode& node, Stored<RowSummary> summary);
  void on_refused(NodeId node, const OfferResult& result);
  void on_complete(Subtree subtree);

  Parts parts_;
  TreeShape shape_;
  std::map<NodeId, Task> tasks_;
  std::set<NodeId> damaged_;
  std::set<NodeId> lost_;
  std::size_t probes_ = 0;
  std::size_t transfers_ = 0;  // fetches and offers
  SegmentNumber unsafe_from_ = 0;
  SegmentNumber walked_sealed_ = 0;
  bool has_news_ = true;
  Time last_walk_;
  Time last_sealed_;
  Time newest_due_;  // when this seat takes the newest segment
  Time writes_resume_;
  Time next_survey_;
  bool trusts_indexes_ = true;
  bool owes_survey_ = false;  // one more below the indexes, at next_survey_
  bool has_surveyed_ = false;
  u64 repaired_ = 0;
};

}  // namespace keelhold
