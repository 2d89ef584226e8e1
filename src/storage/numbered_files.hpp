#pragma once

#include <optional>

#include "base/files.hpp"

namespace keelhold {

std::string numbered_name(std::string_view prefix, u64 number);
// Nothing unless numbered_name() gives this name.
std::optional<u64> number_in(std::string_view name, std::string_view prefix);

// The numbers of the finished files with this prefix, in increasing order. Removes unfinished ones.
Expected<std::vector<u64>> list_numbered(Files& files, std::string_view prefix);

}  // namespace keelhold
