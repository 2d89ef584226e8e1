#include "payroll/csv_rows.hpp"

#include <csv.h>

#include <algorithm>
#include <utility>

#include "base/text.hpp"

namespace keelhold {
namespace {

struct Reading {
  const std::function<void(const CsvRow&)>& take;
  CsvRow row;
  int last_end = 0;
  bool is_too_large = false;
};

void on_cell(void* text, std::size_t size, void* context) {
  auto& [take, row, last_end, is_too_large] = *static_cast<Reading*>(context);
  is_too_large = is_too_large || row.cells.size() == max_csv_columns || size > max_csv_cell_bytes;
  if (is_too_large) return;
  const std::string_view cell(static_cast<const char*>(text), size);
  if (cell.find_first_of("\r\n") != std::string_view::npos)
    row.of_several_lines.emplace(row.cells.size(), cell);
  row.cells.emplace_back(trimmed(cell));
}

// `end` is the character that ended the row, or -1 for the file's end.
void on_row(int end, void* context) {
  auto& [take, row, last_end, is_too_large] = *static_cast<Reading*>(context);
  if (is_too_large) return;
  if (std::exchange(last_end, end) == '\r' && end == '\n' && row.cells.empty()) return;
  row.has_line_end = end != -1;
  if (std::ranges::any_of(row.cells, [](const std::string& cell) { return !cell.empty(); })) take(row);
  row.cells.clear();
  row.of_several_lines.clear();
  ++row.number;
}

}  // namespace

std::vector<InnerLine> lines_within(const CsvRow& row, std::size_t column, char separator) {
  const auto cell = row.cells.begin() + static_cast<std::ptrdiff_t>(column);
  std::vector<InnerLine> lines{{.row = {.cells = {row.cells.begin(), cell}}, .begin = column}};
  std::string_view rest = row.of_several_lines.at(column);
  for (const std::string ends{separator, '\r', '\n'};;) {
    const std::size_t end = rest.find_first_of(ends);
    std::vector<std::string>& cells = lines.back().row.cells;
    cells.emplace_back(trimmed(rest.substr(0, end)));
    lines.back().end = cells.size();
    if (end == std::string_view::npos) {
      cells.insert(cells.end(), cell + 1, row.cells.end());
      return lines;
    }
    if (rest[end] != separator) lines.emplace_back();
    rest.remove_prefix(end + 1);
  }
}

Expected<> read_csv(std::string_view text, char separator, const std::function<void(const CsvRow&)>& take) {
  csv_parser parser{};
  KEELHOLD_ASSERT(csv_init(&parser, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
  csv_set_delim(&parser, static_cast<unsigned char>(separator));
  // It grows a cell's buffer by this much at a time.
  csv_set_blk_size(&parser, std::size_t{1} << 20);
  Reading reading{take};
  const bool is_whole =
      csv_parse(&parser, text.data(), text.size(), on_cell, on_row, &reading) == text.size() &&
      csv_fini(&parser, on_cell, on_row, &reading) == 0;
  csv_free(&parser);
  if (reading.is_too_large) {
    return failure("row {} has more than {} cells, or a cell of more than {} bytes", reading.row.number,
                   max_csv_columns, max_csv_cell_bytes);
  }
  if (is_whole) return {};
  return failure(
      "row {} has a quotation mark that is misplaced or never closed. Put its whole cell in quotation marks, "
      "and double any within it",
      reading.row.number);
}

}  // namespace keelhold
