#include "history/source_round.hpp"

namespace keelhold {

// A link that has gone since it was asked may be back as any of its seat's, so none of those is new.
// Otherwise a faulty seat could keep a round from ending.
bool SourceRound::has_had_its_turn(PeerId peer, const Neighbour& source) const {
  return std::ranges::any_of(asked_, [&](const auto& one) {
    const auto& [link, asked] = one;
    return link == peer ||
           (asked.seat == source.seat && asked.role == source.role && neighbours_->find(link) == nullptr);
  });
}

void SourceRound::ask_again(const std::set<Seat>& seats) {
  std::erase_if(asked_,
                [&](const auto& one) { return one.second.has_denied || seats.contains(one.second.seat); });
}

std::set<Seat> SourceRound::asked_seats() const {
  std::set<Seat> seats;
  for (const auto& [peer, asked] : asked_) seats.insert(asked.seat);
  return seats;
}

bool SourceRound::may_have_it(Seat seat, Role role) const {
  return std::ranges::any_of(neighbours_->all(), [&](const auto& one) {
    const auto asked = asked_.find(one.first);
    return one.second.seat == seat && one.second.role == role &&
           (asked == asked_.end() || !asked->second.has_denied);
  });
}

std::set<Seat> SourceRound::denying_seats(Role role) const {
  std::set<Seat> seats;
  for (const auto& [peer, asked] : asked_) {
    if (asked.has_denied && asked.role == role && !may_have_it(asked.seat, role)) seats.insert(asked.seat);
  }
  return seats;
}

}  // namespace keelhold
