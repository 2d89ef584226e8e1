#pragma once

#include <map>

#include "base/allowance.hpp"
#include "execution/attestations.hpp"
#include "execution/executor.hpp"
#include "protocol/links.hpp"
#include "replica/batch_tracer.hpp"

namespace keelhold {

// What a replica tells those who write lanes: their results, and for doors also the headers, the registry of
// gateways and the news that they need, having no state of their own. It keeps nothing for any one request,
// and what a door can ask for has a quota for each seat.
class DoorFeed {
 public:
  DoorFeed(const Process& process, PeerLinks& links, Attestations& attestations);

  // A door, or a replica, this one included. `state` is null while there is none.
  void on_writer_up(PeerId peer, const Lease& lease, const Executor* state);
  void on_writer_down(PeerId peer);
  // Null unless it is a door.
  const Lease* find_door(PeerId peer) const;

  // To those seats' doors, and to the replicas that fill them under `terms`.
  void send_to_writers(SeatSet seats, const EpochTerms& terms, const PeerMessage& message);

  // The replica has taken up a checkpoint.
  void on_state() { pages_.clear(); }
  // After every block. A replica that is far behind says nothing about it, since doors have long heard.
  void on_executed(Execution& execution, LaneTimes times, const Executor& state, bool is_recent);
  void on_fetch(PeerId door, const FetchRegistryPage& fetch, const Executor& state);
  void on_beat(const Executor& state);
  // The seat's doors hear of it with the next news, which is repeated now and then.
  void set_full(bool is_full) { is_full_ = is_full; }

 private:
  template <class Predicate>
  std::vector<PeerId> writers_where(Predicate is_wanted) const;
  std::vector<PeerId> doors() const;
  void send_results(Execution& execution, LaneTimes times, const Chain& chain, bool is_for_all_doors);
  BlockResults signed_header(Height height);
  RegistryIndex registry_index(const Executor& state);
  void send_news(bool to_other_seats);

  const Process& process_;
  PeerLinks& links_;
  Attestations& attestations_;
  std::map<PeerId, Lease> writers_;
  std::vector<std::optional<Digest>> pages_;  // of the registry; hashed when they are needed
  std::vector<Allowance> fetch_quotas_;       // by seat
  Time last_block_time_;
  Time executed_at_;
  Time repeated_at_;
  SignedWardenList wardens_told_;
  std::pair<LedgerVersion, u64> operators_told_{first_ledger_version, 0};  // with the delegation's number
  bool have_doors_changed_ = false;
  bool is_full_ = false;
};

}  // namespace keelhold
