#pragma once

#include <set>

#include "sim/world.hpp"

namespace keelhold::sim {

// A roll call ends in a later view, and so may the wait for its alarm. For a script that needs the view to
// stay, each replica gets the operators' word as soon as it calls. Returns once all vote, or after a second.
// The result is the seats that were waiting for it.
inline std::set<Seat> give_the_word_at_once(World& world) {
  std::set<Seat> waiting;
  const auto votes = [&](const auto& seat) {
    const auto room = seat->incumbent();
    Process* process = room ? room->process() : nullptr;
    if (process == nullptr || process->replica() == nullptr) return false;
    if (process->is_voting()) return true;
    if (process->replica()->report().disk.awaits_confirmation()) {
      waiting.insert(seat->seat());
      process->tell(DisksAreTrue{process->lease().terms.key});
      process->runtime().wake();
    }
    return false;
  };
  world.stage.run_until([&] { return std::ranges::count_if(world.seats, votes) == std::ssize(world.seats); },
                        1s);
  return waiting;
}

}  // namespace keelhold::sim
