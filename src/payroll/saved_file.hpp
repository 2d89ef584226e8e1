#pragma once

// A payroll's bytes as text.

#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace keelhold {

// In UTF-8, with neither a byte order mark nor DOS's end mark. An empty `encoding` stands for the one that a
// byte order mark names, or else leaves the bytes as they are. One that the file contradicts is refused.
Expected<std::string> text_of_saved_file(ByteView bytes, const std::string& encoding);

bool is_utf8(std::string_view text);

}  // namespace keelhold
