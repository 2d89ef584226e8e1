#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/error.hpp"

namespace keelhold {

struct CsvRow {
  std::size_t number = 1;  // as a spreadsheet counts them: empty ones too, and not the lines within a cell
  std::vector<std::string> cells;  // trimmed
  bool has_line_end = true;
  // The cells that had a line end, by column, with any tabs at their ends.
  std::map<std::size_t, std::string> of_several_lines;
};

// A line of a cell that has several, as it would be read without that cell's quotation marks.
struct InnerLine {
  CsvRow row;
  // Its cells from `begin` to before `end` are from within that cell.
  std::size_t begin = 0;
  std::size_t end = 0;
};

std::vector<InnerLine> lines_within(const CsvRow& row, std::size_t column, char separator);

// As many as a spreadsheet has. They bound the memory that one row takes.
inline constexpr std::size_t max_csv_columns = 16'384;
inline constexpr std::size_t max_csv_cell_bytes = 131'072;

// Gives each row that has any text to `take`, in order. It stops at a misplaced quotation mark, since the
// rows after that cannot be told apart, and at a row that is beyond those limits.
Expected<> read_csv(std::string_view text, char separator, const std::function<void(const CsvRow&)>& take);

}  // namespace keelhold
