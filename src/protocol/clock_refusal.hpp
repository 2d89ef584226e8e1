#pragma once

#include <string_view>

namespace keelhold {

// A BayReport's `trouble`. Wardens of every release know it by these words.
inline constexpr std::string_view clock_refusal = "its host's clock disagrees with the start of its lease";

}  // namespace keelhold
