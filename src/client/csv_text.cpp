#include "client/csv_text.hpp"

#include <algorithm>

#include "base/bytes.hpp"

namespace keelhold {
namespace {

// A spreadsheet that is set to another separator than the comma sees no quotes around a text, and begins a
// cell after each of these.
constexpr std::string_view cell_ends = ";\t|\r\n";

// Whether a cell that begins with this needs an apostrophe first. A spreadsheet runs one that begins like a
// formula, even in quotes or after spaces. Guarding an apostrophe too lets a program undo this.
bool needs_guard(std::string_view rest) {
  const auto first = std::ranges::find_if(rest, [](char letter) {
    return cell_ends.find(letter) != std::string_view::npos ||
           (static_cast<u8>(letter) > ' ' && letter != '"');
  });
  return first != rest.end() && std::string_view("=+-@'").find(*first) != std::string_view::npos;
}

}  // namespace

std::string text_cell(std::string_view text) {
  if (text.empty()) return "";
  std::string cell = static_cast<u8>(text.front()) <= ' ' || needs_guard(text) ? "\"'" : "\"";
  for (std::size_t index = 0; index < text.size(); ++index) {
    cell += text[index];
    if (text[index] == '"') cell += '"';
    if (cell_ends.find(text[index]) != std::string_view::npos && needs_guard(text.substr(index + 1)))
      cell += '\'';
  }
  cell += '"';
  return cell;
}

}  // namespace keelhold
