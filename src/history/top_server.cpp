#include "history/top_server.hpp"

namespace keelhold {
namespace {

// Twice what a seat's vault and its successor ask for. An answer is made on the thread that votes.
constexpr u64 answers_per_second = 80;
// Half a second at the highest rate.
constexpr u64 entries_kept_hashed = 65'536;
constexpr u64 max_trees = 1024;

}  // namespace

TopServer::TopServer(const Cluster& cluster, Runtime& runtime, PeerLinks& peers, const Neighbours& neighbours,
                     const JournalTree& tree, NewestAttested newest_attested)
    : runtime_(runtime),
      peers_(peers),
      neighbours_(neighbours),
      tree_(tree),
      newest_attested_(std::move(newest_attested)),
      paces_(cluster.seats(), Pace(answers_per_second)) {}

void TopServer::on_sealed(const SealedSegment& segment) {
  if (segment.tree) newest_trees_[segment.number] = segment.tree;
  const u64 kept = std::clamp<u64>(entries_kept_hashed >> tree_.shape().segment_bits(), 1, max_trees);
  if (newest_trees_.size() <= kept) return;
  // A tree has megabytes, so it is freed elsewhere.
  runtime_.submit(
      Queue::bulk_read, [freed = std::move(newest_trees_.extract(newest_trees_.begin()).mapped())] {}, [] {});
}

void TopServer::on_request(PeerId peer) {
  const Neighbour* asker = neighbours_.find(peer);
  if (asker == nullptr || asker->role != Role::vault || std::ranges::count(askers_, peer) > 0) return;
  if (!paces_[asker->seat].allows(runtime_.now())) return;
  paces_[asker->seat].spend(runtime_.now(), 1);
  std::erase_if(askers_, [&](PeerId earlier) { return neighbours_.find(earlier) == nullptr; });
  askers_.push_back(peer);
}

// A vault that gets no answer asks again.
void TopServer::answer(const Journal& journal) {
  if (askers_.empty()) return;
  if (auto found = top(journal)) peers_.send(askers_, HistoryMessage{std::move(*found)});
  askers_.clear();
}

std::optional<JournalTop> TopServer::top(const Journal& journal) const {
  std::optional<AttestedHeader> attested = newest_attested_();
  if (!attested || attested->header.journal_size > journal.size()) return std::nullopt;
  const SegmentNumber sealed = attested->header.journal_size >> tree_.shape().segment_bits();
  const u64 in_tail = attested->header.journal_size % tree_.shape().segment_entries();
  auto roots = tree_.open_roots_at(sealed);
  if (!roots) return std::nullopt;
  JournalTop made{std::move(*attested), std::move(*roots)};
  if (in_tail == 0) return made;
  if (sealed != journal.sealed() && !newest_trees_.contains(sealed)) return std::nullopt;
  made.tail_root =
      (sealed == journal.sealed() ? journal.tail_tree() : *newest_trees_.at(sealed)).root(in_tail);
  return made;
}

}  // namespace keelhold
