#include "protocol/wardens.hpp"

#include "base/rank.hpp"
#include "protocol/limits.hpp"
#include "protocol/request.hpp"

namespace keelhold {

Appointment combine(const Appointment& one, const Appointment& other) {
  if (one.term != other.term) return one.term > other.term ? one : other;
  return one.key == other.key ? one : Appointment{one.seat, one.term, nobody};
}

bool WardenList::covers(const WardenList& other) const {
  return std::ranges::all_of(other.appointments, [&](const Appointment& theirs) {
    const auto own = std::ranges::find(appointments, theirs.seat, &Appointment::seat);
    return own != appointments.end() && combine(*own, theirs) == *own;
  });
}

WardenList WardenList::with_next(Seat seat, const PublicKey& key, Term abandoned) const {
  WardenList next = *this;
  auto place = std::ranges::lower_bound(next.appointments, seat, {}, &Appointment::seat);
  if (place == next.appointments.end() || place->seat != seat)
    place = next.appointments.insert(place, {seat});
  *place = {seat, std::max(place->term, abandoned) + 1, key};
  return next;
}

Appointment warden_of(const Cluster& cluster, const WardenList& list, Seat seat) {
  const auto found = std::ranges::find(list.appointments, seat, &Appointment::seat);
  return found != list.appointments.end() ? *found
                                          : Appointment{seat, 0, cluster.genesis().seats[seat].warden};
}

bool is_authentic(const Cluster& cluster, const SignedWardenList& wardens) {
  if (wardens.list.appointments.empty()) return wardens.signatures.empty();
  if (encoded_size(wardens) > limits::warden_list_bytes) return false;
  // Whoever stole a key that is named twice would hold two seats, or keep the one that it was to lose.
  const auto is_new = [&](const PublicKey& key) {
    return std::ranges::count(cluster.genesis().seats, key, &SeatCharter::warden) == 0 &&
           std::ranges::count(wardens.list.appointments, key, &Appointment::key) == 1;
  };
  const auto is_sound = [&](const Appointment& one) {
    return one.seat < cluster.seats() && one.term != 0 && (one.key == nobody || is_new(one.key));
  };
  return is_increasing(wardens.list.appointments, &Appointment::seat) &&
         std::ranges::all_of(wardens.list.appointments, is_sound) &&
         is_signed_by_operators(cluster, digest_of(wardens.list), wardens.signatures);
}

}  // namespace keelhold
