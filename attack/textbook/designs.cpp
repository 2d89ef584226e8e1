#include "attack/textbook/designs.hpp"

#include "attack/textbook/fixed_timeout.hpp"

namespace keelhold::attack {
namespace {

std::unique_ptr<Attack> fixed_timeout(Foothold& foothold) {
  return std::make_unique<FixedTimeout>(foothold);
}

constexpr Kind designs[] = {
    {.name = "early-votes", .make = history_first, .awaits_vote = false},
    {.name = "leader-watch", .make = fixed_timeout, .awaits_vote = false},
    {.name = "lanes", .make = through_leader, .awaits_vote = false},
    {.name = "shedding", .make = endless_queue, .awaits_vote = false},
};

}  // namespace

std::span<const Kind> all_textbook_designs() {
  return designs;
}

const Kind* find_textbook_design(std::string_view defence) {
  const auto* found = std::ranges::find(designs, defence, &Kind::name);
  return found != std::end(designs) ? found : nullptr;
}

}  // namespace keelhold::attack
