#pragma once

#include "attack/attack.hpp"

namespace keelhold::attack {

struct Kind {
  std::string_view name;
  std::unique_ptr<Attack> (*make)(Foothold&);
  bool takes_vaults = false;  // as well as the seat's replica
};

std::span<const Kind> all_kinds();
// Null if there is none of that name.
const Kind* find_kind(std::string_view name);

// Each is one file in kinds/.
std::unique_ptr<Attack> silent(Foothold& foothold);

}  // namespace keelhold::attack
