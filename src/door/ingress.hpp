#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/allowance.hpp"
#include "door/admission.hpp"
#include "door/result_collector.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/trace.hpp"

namespace keelhold {

// The way into the cluster and back. It takes its callers' requests into its lane, returns each result with
// its Merkle path and the signatures of f + 1 seats, and passes history queries on.
//
// A door's process runs one. So does each replica, as the writer of its seat's first lane, so that a rebuild
// never depends on a door. Either way it knows replicas only by their messages.
class Ingress {
 public:
  // Callers whose key several members have are charged as this one member.
  static constexpr u32 disputed_keys = ~u32{0} - 1;

  // Nothing for a gateway that is not to be served here.
  using GatewayLookup = std::function<std::optional<AdmittedGateway>(GatewayId)>;
  // Without one, a caller's messages count as a stranger's until it has named its gateway.
  using KeyLookup = std::function<std::span<const GatewayId>(const PublicKey&)>;

  // Everything passed by reference outlives it.
  Ingress(const Lease& own, Verifier& verifier, Runtime& runtime, PeerLinks& peers, CallerLinks& callers,
          GatewayLookup find_gateway, KeyLookup find_key = {});
  Ingress(const Ingress&) = delete;
  Ingress& operator=(const Ingress&) = delete;

  void on_caller_up(CallerId caller, const PublicKey& key);
  void on_caller_down(CallerId caller) { callers_.erase(caller); }
  // Every message counts against its caller's quota. Probes and lists of wardens are for the owner to answer.
  void on_caller_message(CallerId caller, ToDoor message);
  // To be asked once for each probe, before it is answered.
  bool may_answer_probe(CallerId caller);
  std::optional<Seat> seat_of_warden(CallerId caller) const;
  // Who pays for a caller with that key until it names its gateway. Nothing for a stranger.
  std::optional<u32> member_of(const PublicKey& key) const;

  void on_replica_up(PeerId peer, const Lease& lease);
  void on_replica_down(PeerId peer);
  // Ignores whatever is not for a lane's writer. The link's lease has not ended.
  void on_replica_message(PeerId peer, PeerMessage message);
  const std::map<PeerId, Lease>& replicas() const { return replicas_; }
  // The link to this very process, or else to the member that fills its seat.
  std::optional<PeerId> own_replica() const { return own_replica_; }

  // What a replica knows from its own state, before f + 1 seats have said so.
  void on_executed(LaneWriter::Place place) { lane_.on_executed(place); }
  void follow(const BlockHeader& header);
  void set_quorum_delay(Duration delay);
  // Its seat's replica has no room for more history, so transfers are refused. Reads, operators' orders and
  // handovers go on, since they are needed to mend that.
  void set_full(bool is_full) { is_full_ = is_full; }

  // Open, joining or closed. Leaving comes from drain().
  void set_state(DoorState state);
  void drain(const Drain& drain);
  bool is_open() const { return state_ == DoorState::open; }
  DoorState state_for(CallerId caller) const;
  // From a request's arrival to its answer, at present.
  Duration wait() const;
  const std::shared_ptr<const AttestedHeader>& newest_attested() const { return collector_.newest(); }
  DoorReport report() const;

  // Cuts and sends the next batch, if it is time.
  Time write_lane();
  Time poll();

 private:
  struct Caller {
    PublicKey key{};
    bool told_to_leave = false;
    u64 members_version = 0;
    std::optional<GatewayId> gateway;  // once it has named its own
    TransferId next_id = 0;            // above all that it has sent on this connection
    Time next_probe;
    std::map<Seat, std::size_t>
        reply_bytes;  // that each seat may still send it, for queries that it was given
  };

  struct Pending {
    CallerId caller = 0;
    Time since;
    bool is_traced = false;
    std::optional<LaneWriter::Place> packed;
    Time packed_at;        // only if it is traced
    bool is_lost = false;  // it was executed, and its result never came
  };

  void charge(CallerId caller, std::size_t cost);
  void throttle(CallerId caller, const Payer& payer);
  void on_submit(CallerId caller, Request request);
  void on_query(CallerId caller, const HistoryQuery& query);
  std::optional<PeerId> replica_of(Seat seat) const;
  void on_query_reply(PeerId from, QueryReply reply);
  void on_results(PeerId from, const Lease& lease, BlockResults results);
  void answer(Answer answer, std::span<const BatchTimes> times, Time now);
  StageTimes trace(const Pending& pending, std::span<const BatchTimes> times, Time results_came);
  // False if the request is no longer worth a place in the lane.
  bool note_packing(const Admission::Item& item, LaneWriter::Place place);
  void on_forged(const Digest& request);
  void give_up_on_lost_results();
  void refuse_pending();

  std::optional<Payer> admin_payer(const PublicKey& key) const;
  std::optional<Payer> payer_with(const PublicKey& key) const;
  std::optional<Payer> payer_of(CallerId caller) const;
  Payer payer_of_messages(CallerId caller) const;
  // Nothing unless the caller may send this request.
  std::optional<Payer> sender_of(CallerId caller, const Request& request) const;
  // The institution of `gateway`, if the caller has proved that gateway's key.
  std::optional<InstitutionId> institution_of(CallerId caller, GatewayId gateway) const;
  bool has_key(CallerId caller, const PublicKey& key) const;
  bool is_operator(CallerId caller) const;
  bool is_member(const Lease& lease) const;
  void review_replicas();
  void greet(CallerId caller);
  void greet_if_members_changed(CallerId caller);

  const Lease& own_;
  Verifier& verifier_;
  Runtime& runtime_;
  PeerLinks& peers_;
  CallerLinks& links_;
  GatewayLookup find_gateway_;
  KeyLookup find_key_;
  Quotas quotas_{runtime_};
  LaneWriter lane_;
  Admission admission_;
  ResultCollector collector_{verifier_};
  DoorState state_ = DoorState::joining;
  bool is_full_ = false;
  DoorReport report_;
  u64 admitted_ = 0;
  StageCounter stages_;

  std::map<PeerId, Lease> replicas_;
  Roster roster_;                   // of the lane's epoch; empty until it is known
  std::vector<PeerId> recipients_;  // of batches: the members, and their successors
  std::optional<PeerId> own_replica_;
  Duration quorum_delay_{};

  boost::unordered_flat_map<CallerId, Caller> callers_;
  boost::unordered_flat_map<Digest, Pending, DigestHash> pending_;
  // One request at a time is timed, as TCP times its segments.
  Digest timed_{};
  Time timed_since_;
  Duration last_wait_{};
  Time last_wait_stale_at_;
  Time sweep_at_;
  LaneWriter::Place executed_at_last_sweep_;

  std::vector<PublicKey> members_;
  u64 members_version_ = 0;
  Allowance greetings_;  // that tell of new members
  bool draining_ = false;
  std::optional<Lease> successor_;
  std::vector<std::pair<Time, CallerId>> departures_;  // the next at the back
};

}  // namespace keelhold
