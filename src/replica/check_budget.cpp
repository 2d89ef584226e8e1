#include "replica/check_budget.hpp"

#include "base/overloaded.hpp"

namespace keelhold {

CheckBudget::Account CheckBudget::account_for(const PeerMessage& message, bool from_leader) {
  if (std::holds_alternative<Equivocation>(message)) return Account::accusations;
  if (std::get_if<RollAnswer>(std::get_if<RecoveryMessage>(&message)) != nullptr) return Account::hearsay;
  const auto* ordering = std::get_if<OrderingMessage>(&message);
  if (ordering == nullptr) return Account::none;
  return std::visit(
      Overloaded{
          [](const SignedBallot& /*checked by its sender*/) { return Account::own_word; },
          [](const Prepare& /*vote*/) { return Account::own_word; },
          [](const SignedViewChange& /*change*/) { return Account::own_word; },
          [](const NewView& /*new_view*/) { return Account::own_word; },
          [&](const Proposal& /*proposal*/) { return from_leader ? Account::none : Account::own_word; },
          [](const auto& /*checked later, if at all*/) { return Account::none; },
      },
      *ordering);
}

}  // namespace keelhold
