#pragma once

#include <map>

#include "ledger/journal.hpp"

namespace keelhold {

// Finds an id in the journal's unsealed end. It is built only when somebody asks, a little at a time, so that
// it costs execution nothing.
class TailIndex {
 public:
  // The salt keeps a gateway from choosing ids that share a bucket.
  TailIndex(u64 segment_entries, u64 salt) : segment_entries_(segment_entries), salt_(salt | 1) {}

  // Takes in some more of the tail. True once it has all.
  bool catch_up(const Journal& journal);
  // Only when caught up.
  std::optional<Position> find(const Journal& journal, GatewayId gateway, TransferId id) const;

 private:
  static constexpr u64 entries_per_step = 64;
  static constexpr u32 none = ~u32{0};

  std::size_t bucket(GatewayId gateway, TransferId id) const;

  u64 segment_entries_;
  u64 salt_;
  Position start_ = no_position;
  // Offsets in the tail: the newest transfer of each bucket, and for each entry the one before it there.
  std::vector<u32> newest_;
  std::vector<u32> earlier_;
  std::map<std::pair<GatewayId, TransferId>, Position, std::greater<>> voids_;
};

}  // namespace keelhold
