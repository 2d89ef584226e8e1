#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace keelhold {

struct CsvRow {
  std::size_t number = 1;  // as a spreadsheet counts them: empty ones too, and not the lines within a cell
  std::vector<std::string> cells;  // trimmed
  bool has_line_end = true;
  // If a cell has a line end: the cells of each line, as they would be without that cell's quotation marks.
  std::vector<std::vector<std::string>> lines;
};

// Gives each row that has any text to `take`, in order. It stops at a misplaced quotation mark, since the
// rows after that cannot be told apart.
Expected<> read_csv(std::string_view text, char separator, const std::function<void(const CsvRow&)>& take);

}  // namespace keelhold
