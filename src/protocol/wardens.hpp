#pragma once

// Who is each seat's warden. The genesis file names the first, and the operators appoint every later one.
//
// Each lease carries the newest list that its warden knew, under that warden's signature. So nobody can be
// shown the word of an honest warden's process without also being told which wardens have been replaced.

#include "base/ids.hpp"
#include "base/signature.hpp"

namespace keelhold {

class Cluster;

// Counts a seat's wardens, from 0.
using Term = u32;

// A warden numbers its disks within its own term, so it can reuse no earlier warden's incarnation, however
// little it knows of them, and an earlier warden can take none of its own.
inline constexpr u64 incarnations_per_term = 1'000'000'000;

constexpr u64 term_of(Incarnation incarnation) {
  return incarnation.value / incarnations_per_term;
}

// Below all of that term's incarnations, and above all earlier ones.
constexpr Incarnation start_of_term(Term term) {
  return {term * incarnations_per_term};
}

// Holds a term for which the operators have signed two keys. One of those motions was abandoned, its key may
// be a thief's, and nothing says which, so neither key counts.
inline constexpr PublicKey nobody{};

struct Appointment {
  Seat seat = 0;
  Term term = 0;
  PublicKey key{};

  bool operator==(const Appointment&) const = default;
};

// What is in force for whoever knows of both, which are for the same seat: the later term, and in one term
// nobody if they differ. The order in which appointments are learned makes no difference.
Appointment combine(const Appointment& one, const Appointment& other);

struct WardenList {
  static constexpr std::string_view domain = "keelhold/warden-list";

  std::vector<Appointment> appointments;  // by increasing seat; only those that differ from the genesis file

  bool operator==(const WardenList&) const = default;

  // It shuts out every key that `other` does.
  bool covers(const WardenList& other) const;
  // The same, but with `key` as the seat's next warden, in a term above `abandoned` too.
  WardenList with_next(Seat seat, const PublicKey& key, Term abandoned = 0) const;
};

struct OperatorSignature {
  u16 index = 0;  // into Genesis::operators
  Signature signature{};

  bool operator==(const OperatorSignature&) const = default;
};

// The empty list has no signatures.
struct SignedWardenList {
  WardenList list;
  std::vector<OperatorSignature> signatures;  // by increasing index

  bool operator==(const SignedWardenList&) const = default;
};

// The cluster has this seat.
Appointment warden_of(const Cluster& cluster, const WardenList& list, Seat seat);

// In order, short enough, and signed by the operators.
bool is_authentic(const Cluster& cluster, const SignedWardenList& wardens);

}  // namespace keelhold
