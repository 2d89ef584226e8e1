#pragma once

#include "door/ingress.hpp"
#include "history/archive.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/evidence.hpp"
#include "replica/batch_tracer.hpp"
#include "replica/check_budget.hpp"
#include "replica/door_feed.hpp"
#include "replica/epochs.hpp"
#include "replica/forwarded_queries.hpp"
#include "replica/loopback.hpp"
#include "replica/warden_news.hpp"
#include "sync/catch_up.hpp"
#include "sync/log_replay.hpp"
#include "sync/state_transfer.hpp"
#include "sync/supplier.hpp"

namespace keelhold {

// All that one replica is, without any I/O. The real process and the simulator both run this.
//
// It only connects its parts, in three files: replica.cpp takes a block from decision to answer,
// replica_joining.cpp leads from a disk in any condition to the first vote, and replica_messages.cpp hands
// each message to the part that it concerns.
class Replica final : public PeerLogic, public CallerLogic {
 public:
  // Reads the disk, as untrusted input. Everything passed by reference outlives the replica.
  Replica(const Cluster& cluster, Identity identity, const Grant& grant, Runtime& runtime, Files& files,
          PeerLinks& peers, CallerLinks& callers);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  void on_peer_up(PeerId peer, const Lease& lease) override;
  void on_peer_down(PeerId peer) override;
  void on_peer_message(PeerId peer, PeerMessage message) override;

  void on_caller_up(CallerId caller, const PublicKey& key) override { ingress_.on_caller_up(caller, key); }
  void on_caller_down(CallerId caller) override;
  void on_caller_message(CallerId caller, ToDoor message) override;

  // Who answers for the memory that a caller with that key takes. Nothing for a stranger.
  std::optional<u32> member_of(const PublicKey& key) const;

  void on_drain(const Drain& drain) { ingress_.drain(drain); }

  Time poll() override;

  ReplicaPhase phase() const;
  ReplicaReport report() const;

 private:
  using Peer = ReplicaPeers::Peer;

  // Whether the log can be trusted to hold every vote that this incarnation has cast.
  enum class Memory : u8 { in_doubt, whole, lost };

  void notice_syncs();
  void carry_out_effects();
  void send(Effects::Message outgoing);
  void on_equivocation(const Equivocation& proof);

  Time order_and_execute();
  Time write_own_lane();
  void deliver_own_messages();
  void follow_own_lane(Epoch epoch, const Tips& tips);
  bool start_next_block();
  bool finish_block();
  Time answer_queries();
  std::optional<std::vector<SharedBatch>> gather(const Block& block);
  void apply(Executor::Finished& finished, LogMark logged);
  void start_log_file();
  void on_beat();
  void check_room();
  void sweep_tag_keys();
  // Otherwise its seat's doors do, and only wardens and operators call here.
  bool serves_gateways() const { return !process_.cluster.genesis().seats[identity_.seat()].has_doors(); }
  const Executor* state() const { return state_ ? &*state_ : nullptr; }
  Standing standing() const;
  DoorState door_state() const;
  DiskReport disk_report() const;

  void read_disk(bool first_start, VoteMark mark);
  void replay_log();
  void take_up_state();
  void restore_votes();
  void lose_memory(std::string_view reason);
  void retry_unreadable_files();
  Time transfer_state();
  void choose_checkpoint();
  void on_installed(StateMachine state);
  void consider_voting();
  void consider_stopping();
  bool has_lost_leader(const Ordering& ordering) const;

  void on_writer_message(PeerId from, const Lease& writer, PeerMessage message);
  void on_message(PeerId from, Peer& peer, const OrderingMessage& message);
  void on_message(PeerId from, Peer& peer, const RecoveryMessage& message);
  void on_attestation(Peer& peer, const Attestation& attestation);
  void on_standing(PeerId from, Peer& peer, const Standing& standing);
  void on_echo(const Peer& peer, const Echo& echo);
  void on_lane_query(PeerId from, const Lease& writer, const LaneQuery& query);
  void on_fetch_batches(PeerId from, const Peer& peer, const FetchBatches& fetch);
  void on_recalled_vote(const Peer& peer, const RecalledVote& recalled);
  void on_probe(CallerId caller, const Probe& probe);
  bool may_sign_for(CallerId caller);

  Identity identity_;
  Verifier verifier_;
  DelayGauge gauge_;
  TagKeys tag_keys_;
  Process process_;
  CallerLinks& callers_;
  ReplicaPeers peers_;
  Loopback loopback_;
  ForwardedQueries queries_;

  Expected<> disk_claimed_;  // before all that reads the disk
  Log log_;
  Checkpoints checkpoints_;
  std::optional<Executor> state_;
  Archive archive_;

  EffectQueue effects_;
  std::deque<std::pair<LogMark, LogMark>> unsynced_;  // the marks of one record: ordering's, and the log's
  BatchTracer tracer_;
  Epochs epochs_;
  CatchUp catch_up_;
  LogReplay log_replay_;
  Attestations attestations_;
  DoorFeed door_feed_;
  Ingress ingress_;
  Supplier supplier_;
  Evidence evidence_;
  CheckBudget check_budget_{process_.cluster};
  WardenNews warden_news_{verifier_, callers_};

  std::optional<StateTransfer> transfer_;
  bool reading_own_pieces_ = false;
  bool installing_ = false;
  LogMark state_logged_ = 0;
  Memory memory_ = Memory::in_doubt;
  // From the log, until the state has reached the block that they rest on.
  std::optional<Log::Votes> unrestored_;
  bool began_without_log_ = false;
  std::optional<Height> must_reach_;  // what the peers had executed when this replica first came near them
  std::set<Seat> recalled_by_;
  std::vector<Lease> just_lost_;  // peers whose links have gone since the last poll
  bool caught_up_ = false;
  bool follows_blocks_ = true;
  std::optional<Time> first_vote_;

  std::map<Seat, Allowance> probe_signatures_;  // for wardens
  u64 unsafe_history_bytes_ = 0;                // the most that it keeps; 0 is no limit
  bool is_full_ = false;
  Time beat_at_;
  Time executed_at_;
  Time advanced_at_ = process_.now();                           // when the state last changed
  std::optional<std::pair<Time, DoorStanding>> door_standing_;  // shared by probes that come together
};

}  // namespace keelhold
