#pragma once

#include "bench/rows.hpp"

namespace keelhold::bench {

// Which driver sends for which gateways, and which process it runs in. Each driver serves one
// member, so that a member whose rows come faster than they can be sent delays only itself.
struct Assignment {
  // With more members than this, they share drivers, and are not reported apart.
  static constexpr InstitutionId members_apart_max = 128;

  struct Wishes {
    std::size_t threads = 1;  // that the whole load would keep busy
    std::size_t threads_per_member = 1;
    std::size_t files_per_gateway = 1;
    std::size_t files_per_process = 0;
  };

  struct Place {
    u32 driver = 0;
    u32 index = 0;  // among the driver's gateways
  };

  Assignment(const Opening& opening, Part part, const Wishes& wishes);

  std::size_t drivers() const { return gateways.size(); }
  std::size_t process_of(std::size_t driver) const { return driver % processes; }

  std::vector<std::vector<GatewayId>> gateways;  // by driver; none is empty
  std::vector<std::optional<Place>> places;      // by gateway; nothing for those of other parts
  std::vector<InstitutionId> members;            // by driver; empty if they share drivers
  std::size_t processes = 1;
  std::size_t busy_threads = 1;  // as wished
};

}  // namespace keelhold::bench
