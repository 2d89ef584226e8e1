#include "sim/blockade.hpp"

#include <ranges>

#include "base/overloaded.hpp"
#include "consensus/ordering.hpp"

namespace keelhold::sim {
namespace {

enum Topic : u8 { lanes, prepares, commits, progress, new_views, evidence, catching_up, other, topics };

Topic topic_of(const PeerMessage& message) {
  const Overloaded of_ordering{
      [](const Proposal&) { return prepares; },     [](const Prepare&) { return prepares; },
      [](const Commit&) { return commits; },        [](const Progress&) { return progress; },
      [](const NewView&) { return new_views; },     [](const SignedViewChange&) { return new_views; },
      [](const SignedBallot&) { return evidence; }, [](const auto&) { return lanes; },
  };
  const Overloaded of_recovery{
      [](const Attestation&) { return catching_up; },
      [](const Blocks&) { return catching_up; },
      [](const Piece&) { return catching_up; },
      [](const auto&) { return other; },
  };
  return std::visit(Overloaded{
                        [&](const OrderingMessage& inner) { return std::visit(of_ordering, inner); },
                        [&](const RecoveryMessage& inner) { return std::visit(of_recovery, inner); },
                        [](const Equivocation&) { return evidence; },
                        [](const auto&) { return other; },
                    },
                    message);
}

// Each topic is dropped with its own chance, in percent.
u32 draw_topics(Random& random, const std::array<u64, topics>& chances) {
  u32 drawn = 0;
  for (u32 topic = 0; topic < topics; ++topic) drawn |= random.percent(chances[topic]) ? 1U << topic : 0;
  return drawn;
}

}  // namespace

Blockade::Blockade(World& world, Epoch epoch, const std::set<Seat>& held)
    : stage_(world.stage), epoch_(epoch) {
  Random& random = stage_.random();
  const std::size_t count = random.percent(85) ? stage_.cluster().dispensable() : 0;
  while (laggards_.size() < count && laggards_.size() + held.size() < world.seats.size()) {
    const SeatMachines& seat = *random.pick(world.seats);
    if (held.contains(seat.seat())) continue;
    laggards_[seat.seat()] = Incarnation{~u64{0}};
    // A replica that its warden cannot reach runs on, unaware, while a successor takes its place.
    if (const auto room = seat.incumbent(); room && random.percent(10)) {
      laggards_[seat.seat()] = stage_.watch.seated(seat.seat());
      cuts_.push_back(stage_.add_cut([ends = std::minmax({room->host->site(), warden_site(seat.seat())})](
                                         Site from, Site to) { return std::minmax({from, to}) == ends; }));
    }
  }
  // In the order of Topic.
  to_laggards_ = draw_topics(random, {15, 85, 85, 15, 70, 70, 95, 5});
  from_laggards_ = draw_topics(random, {10, 50, 10, 5, 10, 50, 10, 5});
  if (count == 0) while_open_ = draw_topics(random, {30, 70, 70, 30, 30, 30, 30, 0});
  once_closed_ = draw_topics(random, {10, 30, 30, 5, 80, 50, 0, 0});
  if (random.percent(85)) of_later_epochs_ = draw_topics(random, {30, 80, 80, 10, 30, 10, 0, 0});

  stage_.count("blockades");
  stage_.note(
      "a blockade around epoch {}: seats [{}] miss topics {:#x} and lose {:#x}; all miss {:#x} while it is "
      "open, {:#x} once it is closed, and {:#x} of later epochs",
      epoch, fmt::join(laggards_ | std::views::keys, " "), to_laggards_, from_laggards_, while_open_,
      once_closed_, of_later_epochs_);
}

Blockade::~Blockade() {
  for (const u64 cut : cuts_) stage_.remove_cut(cut);
}

void Blockade::let_laggards_vote() {
  for (Topics* dropped : {&to_laggards_, &from_laggards_, &once_closed_})
    *dropped &= ~(1U << prepares | 1U << commits);
}

bool Blockade::is_laggard(const Lease& lease) const {
  const auto found = laggards_.find(lease.terms.seat);
  return found != laggards_.end() && lease.terms.incarnation <= found->second;
}

bool Blockade::lets_through(const Lease& from, const Lease& to, const PeerMessage& message) const {
  if (from.terms.role != Role::replica || to.terms.role != Role::replica) return true;
  Topics dropped = (is_laggard(to) ? to_laggards_ : 0) | (is_laggard(from) ? from_laggards_ : 0);
  if (const auto* ordering = std::get_if<OrderingMessage>(&message)) {
    const bool is_closed = stage_.watch.newest()->epoch > epoch_;
    dropped |= epoch_of(*ordering) > epoch_ ? of_later_epochs_ : is_closed ? once_closed_ : while_open_;
  }
  return ((dropped >> topic_of(message)) & 1) == 0;
}

}  // namespace keelhold::sim
