#include "protocol/command_result.hpp"

namespace keelhold {

std::string_view to_string(Disposition disposition) {
  constexpr auto names = std::to_array<std::string_view>({"executed", "known", "behind", "not_admitted",
                                                          "malformed", "too_early", "decided_earlier",
                                                          "already", "undone", "invalid", "deferred"});
  static_assert(names.size() == static_cast<std::size_t>(highest(Disposition{})) + 1);
  return names[static_cast<std::size_t>(disposition)];
}

std::string_view to_string(WindowState state) {
  constexpr auto names = std::to_array<std::string_view>({"open", "closed", "settled"});
  static_assert(names.size() == static_cast<std::size_t>(highest(WindowState{})) + 1);
  return names[static_cast<std::size_t>(state)];
}

}  // namespace keelhold
