#pragma once

#include <string>

namespace keelhold {

// A cell of CSV for somebody else's text. It is quoted, and no spreadsheet runs any part of it as a formula.
std::string text_cell(std::string_view text);

}  // namespace keelhold
