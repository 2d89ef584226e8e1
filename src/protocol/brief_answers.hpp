#pragma once

// The endorsers' leases are nearly half of an answer, and seldom change. So both ends of a connection
// remember each seat's lease from the last whole Answer that had one, and a BriefAnswer leaves those out.

#include <map>

#include "protocol/door_messages.hpp"
#include "protocol/limits.hpp"

namespace keelhold {

// A door's end, for all its connections.
class AnswerShortener {
 public:
  // What one connection's other end remembers: a number for each seat's lease, or 0.
  using Shown = std::array<u32, limits::seats>;

  // The result must be sent on that connection, in the order of these calls.
  FromDoor shorten(Answer answer, Shown& shown);

 private:
  struct NumberedLease {
    Lease lease;
    u32 number = 0;
  };

  void prepare(const std::shared_ptr<const AttestedHeader>& attested);

  std::array<NumberedLease, limits::seats> leases_;
  // The answers of one block come together.
  std::shared_ptr<const AttestedHeader> attested_;
  std::shared_ptr<const BriefAttestation> brief_;  // none if it cannot be shortened
};

// A caller's end of one connection. It verifies nothing: a door that names a lease that it has not shown has
// given a false answer.
class AnswerRestorer {
 public:
  // Every message passes through here, in order. None comes out as a BriefAnswer.
  FromDoor restore(FromDoor message);

 private:
  std::map<Seat, Lease> leases_;
};

}  // namespace keelhold
