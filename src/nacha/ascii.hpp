#pragma once

#include <string>

namespace keelhold::nacha {

// One printable character for each of the text's. A Latin letter loses its accent, and any other becomes '?'.
// What is not UTF-8 counts as Latin-1.
std::string to_ascii(std::string_view text);

// A line of a file. If its writer has counted bytes for characters, each field is cut out by its bytes first.
std::string line_to_ascii(std::string_view line);

}  // namespace keelhold::nacha
