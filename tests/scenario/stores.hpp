#pragma once

#include "fakes/fake_store.hpp"
#include "scenario/scenario.hpp"
#include "sim/audit.hpp"

namespace keelhold::sim {

// For scripts about the seats' stores and the vaults that read them.
class StoreScenario : public Scenario {
 protected:
  static constexpr Duration period = 60s;
  static constexpr Opening opening{.accounts = 4, .gateways = 2, .institutions = 2, .balance = 1'000'000};

  MemoryFiles& store(Seat seat) { return machines(seat).store(); }
  WardenStatus status(Seat seat) { return machines(seat).warden()->status(); }

  bool has_alarm(Seat seat, std::string_view name) {
    return std::ranges::count(status(seat).alarms, name, &Alarm::name) > 0;
  }

  // Those that run: two during a rebuild.
  std::vector<SeatMachines::Room> vaults(Seat seat) {
    std::vector<SeatMachines::Room> rooms = machines(seat).rooms();
    std::erase_if(rooms, [](const SeatMachines::Room& room) {
      return room.process() == nullptr || room.process()->vault() == nullptr;
    });
    return rooms;
  }

  SeatMachines::Room vault(Seat seat) { return vaults(seat).at(0); }

  // Returns once that many more are sealed.
  void seal(u64 segments) {
    const SegmentNumber sealed = world().sealed() + segments;
    const Payment payment{.debit = 0, .credit = 1, .amount = 1};
    for (u64 left = segments * stage().cluster().segment_entries(); left > 0;) {
      const u64 file = std::min<u64>(left, 1000);
      member().pay(std::vector(file, payment));
      left -= file;
    }
    if (!eventually([&] { return world().sealed() >= sealed; }))
      throw std::runtime_error("too few were sealed");
  }

  // Judged from the files, a few times a second.
  [[nodiscard]] bool becomes_whole(Seat seat, Duration limit = 60s) {
    for (const Time end = stage().now() + limit; stage().now() <= end && !stage().failure();
         stage().run_for(100ms)) {
      if (is_whole(stage().cluster(), store(seat), world().sealed())) return true;
    }
    return false;
  }

  // Every store has them, and the replicas have dropped all but the newest.
  void begin_with_segments(const Plan& plan, u64 segments) {
    begin(plan);
    seal(segments);
    for (Seat seat = 0; seat < plan.shape.seats; ++seat) {
      if (!becomes_whole(seat)) throw std::runtime_error("a store was not filled");
    }
    // So that no log can make the segments again.
    order_blocks_through(report(1).executed + 3 * stage().cluster().genesis().checkpoint_blocks);
    stage().run_for(5s);
  }

  void begin_with_segments(u64 segments) {
    begin_with_segments(calm_plan({.opening = opening}, period), segments);
  }

  void set_full(Seat seat, bool is_full) { stage().stores_full_until[seat] = is_full ? never : Time{}; }
};

}  // namespace keelhold::sim
