#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "door/admission.hpp"
#include "door/oldest_requests.hpp"
#include "door/query_proxy.hpp"
#include "door/result_collector.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/trace.hpp"

namespace keelhold {

// The way into the cluster and back. It takes its callers' requests into its lane, and returns each result
// with its Merkle path and the signatures of f + 1 seats. `Clients` knows who the callers are, and
// `QueryProxy` passes their history queries on.
//
// A door's process runs one. So does each replica, as the writer of its seat's first lane, so that a rebuild
// never depends on a door. Either way it knows replicas only by their messages.
class Ingress {
 public:
  static constexpr u32 disputed_keys = Clients::disputed_keys;

  // Everything passed by reference outlives it.
  Ingress(const Lease& own, Verifier& verifier, Runtime& runtime, PeerLinks& peers, CallerLinks& callers,
          Clients::GatewayLookup find_gateway, Clients::KeyLookup find_key = {});
  Ingress(const Ingress&) = delete;
  Ingress& operator=(const Ingress&) = delete;

  Clients& clients() { return clients_; }
  const Clients& clients() const { return clients_; }
  const ReplicaDirectory& replicas() const { return replicas_; }

  void on_caller_up(CallerId caller, const PublicKey& key) { clients_.add(caller, key); }
  void on_caller_down(CallerId caller);
  // Every message counts against its caller's quota. Probes and lists of wardens are for the owner to answer.
  void on_caller_message(CallerId caller, ToDoor message);
  std::optional<u32> member_of(const PublicKey& key) const { return clients_.member_of(key); }

  void on_replica_up(PeerId peer, const Lease& lease) { replicas_.add(peer, lease); }
  void on_replica_down(PeerId peer);
  // Ignores whatever is not for a lane's writer. The link's lease has not ended.
  void on_replica_message(PeerId peer, PeerMessage message);

  // What a replica knows from its own state, before f + 1 seats have said so.
  void on_executed(LaneWriter::Place place) { lane_.on_executed(place); }
  void follow(const BlockHeader& header);
  void set_quorum_delay(Duration delay);
  // Its seat's replica has no room for more history, so transfers are refused. Reads, operators' orders and
  // handovers go on, since they are needed to mend that.
  void set_full(bool is_full) { is_full_ = is_full; }

  // Open, joining or closed. Requests that are under way are refused unless it is open.
  void set_state(DoorState state);
  void drain(const Drain& drain) { clients_.drain(drain); }
  bool is_open() const { return clients_.is_open(); }
  // From the arrival of a request of this caller's to its answer, at present.
  Duration wait(CallerId caller) const;
  const std::shared_ptr<const AttestedHeader>& newest_attested() const { return collector_.newest(); }
  DoorReport report() const;

  // Cuts and sends the next batch, if it is time.
  Time write_lane();
  Time poll();

 private:
  struct Pending {
    CallerId caller = 0;
    Time since;
    bool is_traced = false;
    u32 member = 0;
    std::optional<LaneWriter::Place> packed;
    Time packed_at;        // only if it is traced
    bool is_lost = false;  // it was executed, and its result never came
    std::map<u32, CallerId> others;  // by member: wardens and operators that have sent it too
  };

  void on_submit(CallerId caller, Request request);
  void on_results(PeerId from, const Lease& lease, BlockResults results);
  void answer(Answer answer, std::span<const BatchTimes> times, Time now);
  StageTimes trace(const Pending& pending, std::span<const BatchTimes> times, Time results_came);
  // False if the request is no longer worth a place in the lane.
  bool note_packing(const Admission::Item& item, LaneWriter::Place place);
  void on_forged(const Digest& request);
  void give_up_on_lost_results();
  void refuse_pending();
  void tell_callers(const Pending& pending, const Refusal& refusal);

  Verifier& verifier_;
  Runtime& runtime_;
  PeerLinks& peers_;
  CallerLinks& links_;
  Quotas quotas_{runtime_};
  LaneWriter lane_;
  Admission admission_;
  ResultCollector collector_{verifier_};
  ReplicaDirectory replicas_;
  Clients clients_;
  QueryProxy queries_;

  bool is_full_ = false;
  DoorReport report_;
  u64 admitted_ = 0;
  StageCounter stages_;
  Duration quorum_delay_{};

  boost::unordered_flat_map<Digest, Pending, DigestHash> pending_;
  // One request at a time is timed, as TCP times its segments.
  Digest timed_{};
  Time timed_since_;
  Duration last_wait_{};
  u32 last_waiter_ = 0;  // a member
  Time last_wait_stale_at_;
  Time sweep_at_;
  OldestRequests oldest_;  // of those that were pending at the last sweep
  LaneWriter::Place executed_at_last_sweep_;
};

}  // namespace keelhold
