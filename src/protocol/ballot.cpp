#include "protocol/ballot.hpp"

namespace keelhold {

Digest SignedBallot::subject() const {
  return is_vote ? digest_of(ballot) : digest_of(ProposedBallot{ballot});
}

}  // namespace keelhold
