#pragma once

#include "door/clients.hpp"

namespace keelhold {

// Passes clients' history queries on to a replica, and its replies back. It remembers only each client's last
// query that waits for news.
class QueryProxy {
 public:
  // Everything passed by reference outlives it.
  QueryProxy(const Lease& own, PeerLinks& peers, CallerLinks& links, const Quotas& quotas,
             const ReplicaDirectory& replicas, Clients& clients)
      : own_(own), peers_(peers), links_(links), quotas_(quotas), replicas_(replicas), clients_(clients) {}

  // From a connected client. Ignores whatever is not a history query.
  void on_message(CallerId caller, const ToDoor& message);
  // From a replica of that seat.
  void on_reply(Seat seat, QueryReply reply);
  void on_caller_down(CallerId caller);
  // A replica that is replaced or lost takes its waiting queries with it, so their callers are told.
  void poll();

 private:
  struct Waiting {
    u64 query = 0;
    PeerId replica = 0;
  };

  void on_query(CallerId caller, const HistoryQuery& query);
  std::optional<PeerId> replica_of(Seat seat) const;

  const Lease& own_;
  PeerLinks& peers_;
  CallerLinks& links_;
  const Quotas& quotas_;
  const ReplicaDirectory& replicas_;
  Clients& clients_;
  // What each seat may still send a client, for the queries that it was given.
  boost::unordered_flat_map<CallerId, std::map<Seat, std::size_t>> reply_bytes_;
  boost::unordered_flat_map<CallerId, Waiting> followers_;
  std::optional<PeerId> own_replica_;  // at the last poll
};

}  // namespace keelhold
