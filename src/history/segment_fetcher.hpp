#pragma once

#include "history/local_history.hpp"
#include "history/remnants.hpp"
#include "history/source_round.hpp"

namespace keelhold {

// Gets segments and pages whose roots are known. It asks one source after another for what is still missing,
// and checks each chunk by itself. So a segment is made whole even if every copy is damaged, as long as each
// chunk is intact somewhere, and a false chunk has one culprit. What nobody has intact is mended from the
// remnants of all.
class SegmentFetcher {
 public:
  struct Outcome {
    bool is_whole = false;
    std::vector<Digest> roots;
    Bytes entries;  // of a segment
    // If it is not whole: how many seats have said that they lack what is missing. This seat's vaults are not
    // counted, and no others are while one of those may have it.
    std::size_t denying_vaults = 0;
    std::size_t denying_replicas = 0;
  };

  SegmentFetcher(const Cluster& cluster, Seat own_seat, Runtime& runtime, PeerLinks& peers,
                 const Neighbours& neighbours, LocalHistory& local);

  std::size_t under_way() const { return downloads_.size(); }
  // It is not under way, and has not just failed.
  bool may_fetch(NodeId node) const;
  // Gives each source that offers the node one turn. After a failure, the next try asks everybody, and this
  // process's own damaged copy too. `done` is called later, once.
  void fetch(const TreeNode& node, std::function<void(Outcome)> done);

  void on_reply(PeerId peer, const Roots& reply) { receive(peer, reply); }
  void on_reply(PeerId peer, const Chunks& reply) { receive(peer, reply); }
  Time poll();
  // For a vault, whose checker hashes everything anyway: chunks from this seat's replica are not hashed here.
  void trust_own_replica(bool trusts) { trusts_own_replica_ = trusts; }
  bool trusts_own_replica() const { return trusts_own_replica_; }

 private:
  using Source = std::optional<PeerId>;  // nothing for this process's own copy

  struct Turn {
    Source source;
    Neighbour neighbour;
    u64 query = 0;
    Time started;
    Time deadline;
    u64 next_chunk = 0;
    bool awaits_reply = true;
    std::size_t checking = 0;  // replies
    bool has_lied = false;
    bool is_unsure = false;  // it may have what it did not send
  };

  struct Download {
    TreeNode node;
    std::function<void(Outcome)> done;
    SourceRound sources;
    bool asks_everybody = false;
    bool asks_for_all = false;  // since a source may have what is missing under another number
    std::vector<Digest> roots;
    std::vector<Bytes> chunks;
    std::optional<Turn> turn;
    bool has_read_own_copy = false;
    // Of the roots while those are unknown, and then by chunk.
    std::map<u64, std::vector<Remnant>> remnants;
    std::map<Seat, u64> remnant_bytes;
    bool is_mending = false;
  };

  struct Setback {
    Time not_before;
    Duration pause{};
    u64 failures = 0;
  };

  static bool is_whole(const Download& download);
  std::optional<PeerId> choose_source(const Download& download) const;
  // False if no source is left.
  bool begin_turn(Download& download);
  void ask(Download& download);
  void end_turn(Download& download);
  // False if there is nothing to try.
  bool begin_mending(Download& download);
  void finish(Download download);

  Download* awaiting(Source source, u64 query);
  void receive(Source source, const Roots& reply);
  void receive(Source source, const Chunks& reply);
  static void take_roots(Download& download, std::vector<Digest> roots);
  void keep_remnant(Download& download, u64 chunk, const Bytes& bytes) const;
  void check_chunks(Download& download, const Chunks& reply);

  TreeShape shape_;
  Seat own_seat_;
  bool trusts_own_replica_ = false;
  Runtime& runtime_;
  PeerLinks& peers_;
  const Neighbours& neighbours_;
  LocalHistory& local_;
  Reputations reputations_;
  std::map<NodeId, Download> downloads_;
  std::map<NodeId, Setback> setbacks_;
  // For a whole turn, so that trickling gains nothing. It follows what turns take on this network.
  Duration timeout_;
};

}  // namespace keelhold
