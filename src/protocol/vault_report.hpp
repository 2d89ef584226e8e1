#pragma once

// What a warden and its seat's vault tell each other.

#include "protocol/tree_shape.hpp"

namespace keelhold {

struct VaultDuties {
  u64 scrub_bytes_per_second = 0;               // of journal; 0 turns the scrub off
  Duration period{};                            // the scrub makes at most one pass in this time
  std::vector<NodeId> recheck;                  // what the seat's last vault had found damaged or lost
  SegmentNumber counted_below = 0;              // where its census had got to, if that was unfinished
  bool must_fill_first = false;                 // it claims nothing until its store has the whole journal
  std::optional<SegmentNumber> accepted_below;  // see StoreReport
  std::optional<SegmentNumber> scrub_from;      // where the last vault's scrub had got to
};

// What last went wrong with a store, unless the same has worked since.
enum class StoreTrouble : u8 { none, full, unwritable, unreadable };
constexpr StoreTrouble highest(StoreTrouble /*trouble*/) {
  return StoreTrouble::unreadable;
}

// Each vault looks whether every object is there, by name.
enum class Census : u8 {
  stalled,  // it has not begun, or waits for an object that the store lacks
  under_way,
  complete,
};
constexpr Census highest(Census /*census*/) {
  return Census::complete;
}

struct VaultReport {
  static constexpr std::size_t max_listed = 16;

  // It knows the journal and has looked at its store, so its predecessor may go.
  bool serving = false;
  std::optional<SegmentNumber> sealed;  // by a header that f + 1 seats attest
  // Each segment below this is safe, or the vault has read it back from the store and had it synced.
  SegmentNumber confirmed_below = 0;
  u64 stored = 0;    // segments that the store has
  u64 missing = 0;   // segments that it lacks, although they were sealed some seconds ago
  u64 bytes = 0;     // of the entries that it has, before compression
  u64 repaired = 0;  // objects, by this process
  u64 scrubbed = 0;  // segments that this process has proved against the attested root, in the scrub
  // Up to max_listed of each.
  std::vector<NodeId> damaged;  // in this store, and not repaired yet
  std::vector<NodeId> lost;     // neither this store nor the rest of a quorum can make them whole
  StoreTrouble trouble = StoreTrouble::none;
  Census census = Census::stalled;
  SegmentNumber counted_below = 0;
  bool has_checkpoint = false;              // of the present checkpoint period
  std::optional<IpAddress> flooded_from;    // as for a replica
  bool waits_for_lost = false;              // it can claim no later segment until the store is accepted
  std::optional<SegmentNumber> scrub_from;  // a successor that begins there skips nothing
};

// For whoever takes a report from a process that may be hostile.
inline void cut_lists(VaultReport& report) {
  for (std::vector<NodeId>* list : {&report.damaged, &report.lost})
    list->resize(std::min(list->size(), VaultReport::max_listed));
}

}  // namespace keelhold
