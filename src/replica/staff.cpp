#include "replica/staff.hpp"

#include "protocol/door_messages.hpp"
#include "protocol/verifier.hpp"

namespace keelhold {

bool is_staff(const Cluster& cluster, const Lease& own, const Delegation& in_force, const PublicKey& key,
              ByteView hello) {
  if (is_operator(cluster, in_force, key)) return true;
  Verifier verifier(cluster);
  verifier.learn(own.terms.wardens);
  const auto is_warden = [&] {
    for (Seat seat = 0; seat < cluster.seats(); ++seat) {
      if (verifier.warden(seat).key == key) return true;
    }
    return false;
  };
  if (is_warden()) return true;
  const auto shown = decode<SignedWardenList>(hello);
  return shown && verifier.learn(*shown) && is_warden();
}

}  // namespace keelhold
