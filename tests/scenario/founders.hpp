#pragma once

#include "sim/world.hpp"

namespace keelhold::sim {

// The founders' roll call would end in a later view, under any leader. Scripts need to know who leads, so
// each founder gets the operators' word as soon as it calls. Returns once all vote, or after a second.
inline void vouch_for_founders(World& world) {
  const auto votes = [](const auto& seat) {
    const auto room = seat->incumbent();
    Process* process = room ? room->process() : nullptr;
    if (process == nullptr || process->replica() == nullptr) return false;
    if (process->is_voting()) return true;
    if (process->replica()->report().disk.awaits_confirmation()) {
      process->tell(DisksAreTrue{process->lease().terms.key});
      process->runtime().wake();
    }
    return false;
  };
  world.stage.run_until([&] { return std::ranges::count_if(world.seats, votes) == std::ssize(world.seats); },
                        1s);
}

}  // namespace keelhold::sim
