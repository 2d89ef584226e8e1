#include "door/institution_shares.hpp"

#include <utility>

#include "base/rank.hpp"

namespace keelhold {
namespace {

// By kind of work. An institution that keeps asking gets twice this: once in common, and once beyond.
constexpr std::array<u64, 3> fixed_per_second{5000, 25'000, 1000};
constexpr Duration review_period = 250ms;
// By then the institution's window in the intake is the limit.
constexpr u64 most_growth_percent = 1600;
constexpr u64 prompt_payments_per_late_one = 10;
constexpr u64 reviews_to_fade = 8;

}  // namespace

Time InstitutionShares::charge(InstitutionId institution, const PublicKey& key, Work work, u64 amount,
                               Time now) {
  if (reviewed_at_ + review_period <= now) review(now);
  const auto kind = static_cast<std::size_t>(work);
  Share& share = shares_[institution][kind];
  share.asked += amount;
  // There is nobody whom it could hold up.
  if (shares_.size() == 1) return now;

  const u64 per_second = fixed_per_second[kind] * growth_percent_ / 100 + second_busiest_[kind] * 3 / 2;
  const Duration cost(amount * 1'000'000 / per_second);
  if (share.common.allows(now)) {
    share.common.spend(now, cost);
    return now;
  }
  more_was_wanted_ = true;
  Allowance& own = share.beyond.try_emplace(key, most_saved).first->second;
  own.spend(now, cost * std::ssize(share.beyond));
  if (own.allows(now)) return now;
  Time& rest = rests_[key];
  rest = std::max(rest, own.free_at());
  return rest;
}

bool InstitutionShares::is_resting(const PublicKey& key, Time now) const {
  const auto rest = rests_.find(key);
  return rest != rests_.end() && now < rest->second;
}

void InstitutionShares::adjust_growth() {
  if (late_ * prompt_payments_per_late_one > prompt_) {
    growth_percent_ = 100;
  } else if (more_was_wanted_) {
    growth_percent_ = std::min(growth_percent_ * 2, most_growth_percent);
  } else {
    growth_percent_ -= (growth_percent_ - 100) / reviews_to_fade;
  }
  late_ = prompt_ = 0;
  more_was_wanted_ = false;
}

void InstitutionShares::review(Time now) {
  adjust_growth();
  const auto is_saved_up = [&](const Allowance& allowance) { return allowance.allows(now - most_saved); };
  const auto is_idle = [&](const Share& share) {
    return share.asked == 0 && share.beyond.empty() && is_saved_up(share.common);
  };
  std::erase_if(shares_, [&](const auto& entry) { return std::ranges::all_of(entry.second, is_idle); });
  std::erase_if(rests_, [&](const auto& entry) { return entry.second <= now; });

  const auto elapsed_us = static_cast<u64>((now - std::exchange(reviewed_at_, now)).count());
  for (std::size_t kind = 0; kind < kinds; ++kind) {
    std::vector<u64> asked{0, 0};
    for (auto& [institution, shares] : shares_) {
      asked.push_back(std::exchange(shares[kind].asked, 0));
      std::erase_if(shares[kind].beyond, [&](const auto& entry) { return is_saved_up(entry.second); });
    }
    second_busiest_[kind] = nth_highest(std::move(asked), 2) * 1'000'000 / elapsed_us;
  }
}

}  // namespace keelhold
