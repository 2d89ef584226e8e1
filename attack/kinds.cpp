#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr Kind kinds[] = {
    {"silent", silent},
};

}  // namespace

std::span<const Kind> all_kinds() {
  return kinds;
}

const Kind* find_kind(std::string_view name) {
  const auto* found = std::ranges::find(kinds, name, &Kind::name);
  return found != std::end(kinds) ? found : nullptr;
}

}  // namespace keelhold::attack
