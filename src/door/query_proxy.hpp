#pragma once

#include "door/clients.hpp"

namespace keelhold {

// Passes clients' history queries on to a replica, and its replies back. It keeps nothing for any one query.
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
  void on_caller_down(CallerId caller) { reply_bytes_.erase(caller); }

 private:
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
};

}  // namespace keelhold
