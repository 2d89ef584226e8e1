#include "sim/lost_seats.hpp"

namespace keelhold::sim {

LostSeats::LostSeats(World& world) : world_(world) {
  Stage& stage = world.stage;
  if (!world.plan.is_siege || stage.cluster().spares() == 0) return;
  stage.scheduler.after(stage.random().between(1s, world.plan.storm / 2), [this] { lose(); });
}

void LostSeats::lose() {
  if (!storming_) return;
  Stage& stage = world_.stage;
  std::set<Seat> lost;
  while (lost.size() < stage.cluster().spares()) {
    const Seat seat =
        stage.random().percent(30) ? world_.leader() : stage.random().pick(world_.seats)->seat();
    if (!world_.is_faulty(seat)) lost.insert(seat);
  }
  for (const Seat seat : lost) {
    stage.note("seat {} is lost", seat);
    stage.count("seats lost in sieges");
    world_.note_harm(seat);
    world_.seats[seat]->cut_power();
  }
}

}  // namespace keelhold::sim
