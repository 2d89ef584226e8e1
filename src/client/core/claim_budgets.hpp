#pragma once

#include <algorithm>
#include <map>
#include <utility>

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
    return found == budgets_.end() || found->second.allowance.allows(now());
  }

  // For the time that a reader has waited, and then had no true claim. Readers that waited together count
  // once.
  void charge(MemberId member, Time since) {
    Budget& budget = budgets_[member];
    const Time charged_to = std::exchange(budget.charged_to, now());
    budget.allowance.spend(now(), price * (now() - std::max(since, charged_to)));
  }

 private:
  // A member may waste a tenth of a reader's time.
  static constexpr int price = 10;
  // Enough to refute a few claims in a long feed, at a round trip for each doubling of it.
  static constexpr Duration burst = 2s;

  struct Budget {
    Allowance allowance{price * burst};
    Time charged_to;
  };

  Runtime& runtime_;
  std::map<MemberId, Budget> budgets_;
};

}  // namespace keelhold
