#pragma once

#include "base/runtime.hpp"
#include "consensus/delay_gauge.hpp"
#include "consensus/effects.hpp"
#include "consensus/tag_keys.hpp"
#include "protocol/limits.hpp"
#include "protocol/ordering_messages.hpp"
#include "protocol/result.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// Fixed for one epoch. Ordering starts afresh in each: empty lanes, view 0, no locks.
struct EpochTerms {
  Epoch epoch;
  Height start;  // the block that ended the epoch before
  Roster roster;
  Seat first_leader = 0;
  std::vector<PublicKey> first_keys;  // by seat, as the handovers named them

  bool has_member(const Lease& lease) const {
    const LeaseTerms& terms = lease.terms;
    return terms.role == Role::replica && terms.seat < roster.size() &&
           roster[terms.seat] == terms.incarnation;
  }

  Seat leader_of(View view) const {
    return static_cast<Seat>((first_leader + view.value % roster.size()) % roster.size());
  }
};

// One replica process, as its parts see it.
struct Process {
  const Cluster& cluster;
  const Identity& identity;
  Runtime& runtime;
  Verifier& verifier;
  const DelayGauge& gauge;
  const TagKeys& tag_keys;

  Seat seat() const { return identity.seat(); }
  Time now() const { return runtime.now(); }

  Endorsement endorse(const Digest& subject) const {
    Endorsement endorsement = identity.endorse(cluster, subject);
    verifier.remember(endorsement, subject);
    return endorsement;
  }
};

// One replica process in one epoch.
struct Context : Process {
  EffectQueue& effects;
  EpochTerms terms;

  void send(Seat member, OrderingMessage message) const {
    effects.send({Effects::To::member, member, std::move(message)});
  }
  void broadcast(OrderingMessage message) const {
    effects.send({Effects::To::all_members, 0, std::move(message)});
  }
  void send_to_writers(Seat of, OrderingMessage message) const {
    effects.send({Effects::To::writers, of, std::move(message)});
  }

  // Has signatures checked on other threads, if enough are unknown to be worth waking one. Either way the
  // Verifier may be asked once effects.is_checked().
  CheckId check_ahead(std::vector<SignedClaim> claims) const {
    std::erase_if(claims,
                  [&](const SignedClaim& one) { return verifier.remembers(one.endorsement, one.subject); });
    return claims.size() > 1 ? effects.check(std::move(claims)) : 0;
  }
};

// The least time between two of a kind. After a quiet spell the first goes at once: these only group a steady
// stream. Each costs every replica work that grows with the cluster, so larger clusters group more.
struct Cadence {
  explicit Cadence(const Cluster& cluster)
      : batches(500us * cluster.f()),
        batches_in_round(2ms * cluster.f() + 1ms),
        summaries(250us * cluster.f()),
        summaries_in_sync(1500us * cluster.f()),
        blocks(1ms * cluster.f()),
        incomplete_blocks(2ms * cluster.f() + 500us) {}

  Duration batches;
  Duration batches_in_round;  // when no block has been proposed since the last
  Duration summaries;
  Duration summaries_in_sync;  // while more batches are being synced
  Duration blocks;
  Duration incomplete_blocks;  // that leave out a batch which the leader holds
};

// How often a replica repeats itself, in case something was lost.
inline constexpr Duration beat = 50ms;
// A peer that has sent nothing for this long is taken to be away.
inline constexpr Duration silence = 4 * beat;
// A lease with this long to run is still live when it has been passed on, whatever the receiver's clock. A
// faulty warden can sign any number that are not, to get whoever passes one on blamed.
inline constexpr Duration lease_margin = 2 * limits::clock_skew + 1s;

}  // namespace keelhold
