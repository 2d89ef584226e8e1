#include "client/core/replies.hpp"

namespace keelhold {

std::string_view to_string(Fate fate) {
  constexpr std::array<std::string_view, 4> names{"unknown", "decided", "id_conflict", "void"};
  return names[static_cast<std::size_t>(fate)];
}

}  // namespace keelhold
