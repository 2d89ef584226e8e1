#pragma once

// The usual designs that Keelhold's defences replace. In a drill each can be put between an honest replica
// and its links, so that the failure which the defence prevents is seen to be real.

#include "attack/kinds.hpp"

namespace keelhold::attack {

// Each is named for the defence that it takes away.
std::span<const Kind> all_textbook_designs();
// Null if there is none of that name.
const Kind* find_textbook_design(std::string_view defence);

std::unique_ptr<Attack> history_first(Foothold& foothold);
std::unique_ptr<Attack> through_leader(Foothold& foothold);
std::unique_ptr<Attack> endless_queue(Foothold& foothold);

}  // namespace keelhold::attack
