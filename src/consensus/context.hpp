#pragma once

#include "base/runtime.hpp"
#include "consensus/clock_slots.hpp"
#include "consensus/delay_gauge.hpp"
#include "consensus/effects.hpp"
#include "consensus/tag_keys.hpp"
#include "protocol/limits.hpp"
#include "protocol/ordering_messages.hpp"
#include "protocol/result.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

// All seats, in their order of succession. Empty under ledger version 2, where they follow by number. It has
// no bytes here, because a record can grow only at its end: see Chain::since_version_3.
struct Ranking {
  std::vector<Seat> seats;

  static Bytes encoding() { return {}; }
  static bool decode_from(codec::Reader& /*reader*/) { return true; }
};

// Fixed for one epoch. Ordering starts afresh in each: empty lanes, view 0, no locks.
struct EpochTerms {
  Epoch epoch;
  Height start;  // the block that ended the epoch before
  Roster roster;
  Seat first_leader = 0;
  std::vector<PublicKey> first_keys;  // by seat, as the handovers named them
  Ranking ranking;

  bool has_member(const Lease& lease) const {
    const LeaseTerms& terms = lease.terms;
    return terms.role == Role::replica && terms.seat < roster.size() &&
           roster[terms.seat] == terms.incarnation;
  }

  // The first seat of the ranking has just been handed over, and has the last turn in this epoch.
  bool has_stand_in() const { return !ranking.seats.empty() && ranking.seats[0] != first_leader; }

  Seat leader_of(View view) const {
    const u64 turn = view.value % roster.size();
    if (ranking.seats.empty()) return static_cast<Seat>((first_leader + turn) % roster.size());
    return ranking.seats[(turn + (has_stand_in() ? 1 : 0)) % roster.size()];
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
  ClockSlots slots() const { return ClockSlots(cluster, gauge.delay()); }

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

  void send(SeatSet members, OrderingMessage message) const {
    if (members.any()) effects.send({Effects::To::members, members, std::move(message)});
  }
  void send(Seat member, OrderingMessage message) const { send(SeatSet().set(member), std::move(message)); }
  void broadcast(OrderingMessage message) const { send(~SeatSet(), std::move(message)); }
  void send_to_writers(Seat of, OrderingMessage message) const {
    effects.send({Effects::To::writers, SeatSet().set(of), std::move(message)});
  }
};

// How often a replica repeats itself, in case something was lost.
inline constexpr Duration beat = 50ms;
// A peer that has sent nothing for this long is taken to be away.
inline constexpr Duration silence = 4 * beat;
// A lease with this long to run is still live when it has been passed on, whatever the receiver's clock. A
// faulty warden can sign any number that are not, to get whoever passes one on blamed.
inline constexpr Duration lease_margin = 2 * limits::clock_skew + 1s;

}  // namespace keelhold
