#pragma once

#include <map>

#include "base/allowance.hpp"
#include "base/runtime.hpp"
#include "protocol/call.hpp"

namespace keelhold {

// A false claim is free to sign, and slow to refute. This bounds how long each member's can hold up a reader.
class ClaimBudgets {
 public:
  explicit ClaimBudgets(Runtime& runtime) : runtime_(runtime) {}

  Time now() const { return runtime_.now(); }

  bool allows(MemberId member) const {
    const auto found = budgets_.find(member);
    return found == budgets_.end() || found->second.allows(now());
  }

  // For the time that a reader has waited, and then had no true claim.
  void charge(MemberId member, Duration wasted) {
    budgets_.try_emplace(member, price * burst).first->second.spend(now(), price * wasted);
  }

 private:
  // A member may waste a tenth of a reader's time.
  static constexpr int price = 10;
  // Enough to refute a few claims in a long feed, at a round trip for each doubling of it.
  static constexpr Duration burst = 2s;

  Runtime& runtime_;
  std::map<MemberId, Allowance> budgets_;
};

}  // namespace keelhold
