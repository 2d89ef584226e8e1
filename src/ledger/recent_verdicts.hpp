#pragma once

#include "ledger/paged_table.hpp"
#include "protocol/request.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// PBFT's cache of replies, as part of the replicated state. A request is often executed twice: a gateway
// hedges through a second door, or a door packs it again after an epoch has ended. Its ids are spent by then,
// and "decided earlier" would send the gateway to the journal for each transfer, which costs a thousand times
// what the transfer did. So a copy of one of a gateway's last few requests gets the first execution's
// verdicts.
//
// It only ever replaces "decided earlier" by what the journal says, and no balance depends on it.
class RecentVerdicts {
 public:
  // What a snapshot must hold besides the pages.
  struct Size {
    u64 gateways = 0;
    u64 outcomes_written = 0;
  };

  RecentVerdicts() = default;
  // Takes its pages from the front of `unread`. Both are untrusted.
  static Expected<RecentVerdicts> restore(const Size& size, UnreadPages& unread);

  // `results` are the ledger's, for the order whose digest is `request`. Remembers them if they are new
  // verdicts, and puts the first execution's in their place if this is a copy.
  void remember_or_repeat(const GatewayOrder& order, const Digest& request,
                          std::span<OperationResult> results);
  void prefetch(const GatewayOrder& order) const;

  Size size() const { return {slots_.size() / slots_per_gateway, outcomes_written_}; }
  void copy_ahead(double share) { slots_.copy_ahead(share); }
  void share_into(Snapshot& snapshot);

 private:
  // A request's slot follows from its first id. The number is prime, so that files of any one size that it
  // does not divide take the slots in turn, as single transfers do.
  static constexpr u64 slots_per_gateway = 13;
  static constexpr u64 outcomes_kept = 1 << 20;
  static constexpr u64 all_ok = ~u64{0};

  struct Slot {
    Digest request{};
    Position first_entry = 0;  // a request's transfers have consecutive entries
    u64 outcomes_at = all_ok;  // counts through all that was ever written to `outcomes_`
  };

  static std::optional<u64> slot_of(const GatewayOrder& order);
  void remember(u64 index, const Digest& request, const GatewayOrder& order,
                std::span<const OperationResult> results);
  void repeat(const Slot& slot, const GatewayOrder& order, std::span<OperationResult> results) const;
  void write_outcome(Outcome outcome);

  PagedTable<Slot> slots_;  // grows to the highest gateway that has had a verdict
  // A ring, which all gateways share: one outcome for each transfer of a request in which some were declined.
  PagedTable<u8> outcomes_;
  u64 outcomes_written_ = 0;
};

}  // namespace keelhold
