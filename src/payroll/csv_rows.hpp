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
  std::vector<std::string> of_several_lines;  // the cells that had a line end, with any tabs at their ends
};

// Gives each row that has any text to `take`, in order. It stops at a misplaced quotation mark, since the
// rows after that cannot be told apart.
Expected<> read_csv(std::string_view text, char separator, const std::function<void(const CsvRow&)>& take);

}  // namespace keelhold
