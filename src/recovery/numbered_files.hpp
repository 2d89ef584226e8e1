#pragma once

#include "base/files.hpp"

namespace keelhold {

std::string numbered_name(std::string_view prefix, u64 number);

// The numbers of the finished files with this prefix, in increasing order. Removes unfinished ones.
Expected<std::vector<u64>> list_numbered(Files& files, std::string_view prefix);

}  // namespace keelhold
