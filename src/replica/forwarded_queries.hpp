#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/allowance.hpp"
#include "door/fair_queue.hpp"
#include "execution/executor.hpp"
#include "protocol/links.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// The history queries that the doors of this replica's own seat pass on. A door is trusted with nothing, so
// the replica checks the asker's signature and its right to see the entries. All of the seat's doors share
// one quota of time, which doors, then institutions and then connections divide equally. Doors come first,
// since a query waits before its signature is checked, and a door can put any institution's name on it.
//
// A query that names this seat as its source may come from any door. All of those together have one door's
// share of the time, and in the archive each seat's count as one more institution. So another seat's doors
// take nothing from a member by repeating what it has signed.
//
// To the archive it looks like the callers' connections.
class ForwardedQueries final : public CallerLinks {
 public:
  using Admitted = std::tuple<CallerId, HistoryQuery, InstitutionId>;

  // The replica itself, as a caller of its archive. Links are numbered from 1, so no door's caller is.
  static constexpr CallerId self = 0;

  ForwardedQueries(const Verifier& verifier, Runtime& runtime, PeerLinks& links)
      : verifier_(verifier), cluster_(verifier.cluster()), runtime_(runtime), links_(links) {}

  std::function<void(const JournalRun&)> on_own_answer;
  std::function<void(CallerId first, CallerId last)> on_callers_gone = [](CallerId, CallerId) {};

  // `other_seat` is the door's, unless that is this replica's. `state` is null while the replica has none.
  void on_query(PeerId door, std::optional<Seat> other_seat, const ForwardedQuery& query,
                const Executor* state);
  void on_link_down(PeerId door);

  // Starts to check signatures, as far as the quota allows.
  Time poll();
  // Those that the archive may now answer. Not while a block is being executed.
  std::vector<Admitted> take_admitted(const Executor& state);

  void send(CallerId caller, FromDoor reply) override;
  void close(CallerId /*caller*/) override {}
  void rest(CallerId /*caller*/, Time /*until*/) override {}

 private:
  struct Item {
    CallerId caller = 0;  // the link's number here, above the door's number for the connection
    PublicKey asker{};
    HistoryQuery query;
    std::size_t cost = 0;  // in microseconds of the quota
    std::optional<Seat> other_seat;
    Digest fingerprint{};  // of the key, the signature, and what that signs
  };

  std::optional<InstitutionId> institution_of(const Item& item, const Executor& state) const;
  bool is_verified(const Item& item) const { return verified_.contains(item.fingerprint); }
  bool has_room(InstitutionId institution, const Item& item) const;
  void queue_from_other_seat(Item item, InstitutionId institution);
  void check_signatures(std::vector<Item> items);

  const Verifier& verifier_;
  const Cluster& cluster_;
  Runtime& runtime_;
  PeerLinks& links_;
  std::map<u64, PeerId> doors_;  // by the link's number
  u64 last_link_ = 0;
  FairQueue<Item, FairQueue<Item, FairQueue<Item, FifoQueue<Item>>>> waiting_;
  Allowance quota_{100ms};
  std::size_t checking_ = 0;
  std::vector<Item> signed_;
  boost::unordered_flat_set<Digest, DigestHash> verified_;  // fingerprints
};

}  // namespace keelhold
