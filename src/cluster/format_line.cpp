#include "cluster/format_line.hpp"

#include <regex>

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// As 2f7ca2cf wrote it.
constexpr std::string_view earlier_fence = "format = 1  # `keelhold upgrade` was cut short";
constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

std::string text_of(FormatLine line) {
  if (line.stage != UpgradeStage::fenced) return fmt::format("format = {}", line.format);
  return fmt::format("format = 0  # `keelhold upgrade` from format {} was cut short: run it again",
                     line.format);
}

Expected<std::string> load_toml(const fs::path& file) {
  return load_file(file, mib).map([](const Bytes& bytes) {
    const std::string text(bytes.begin(), bytes.end());
    return text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
  });
}

}  // namespace

Expected<FormatLine> read_format_line(const fs::path& toml_file) {
  auto table = ConfigTable::load(toml_file);
  KEELHOLD_TRY(table);
  if (table->format() >= stored_format) {
    KEELHOLD_TRY(ConfigTable::load_current(toml_file));
    return current_format_line;
  }
  const auto text = load_toml(toml_file);
  KEELHOLD_TRY(text);
  if (text->find(earlier_fence) != std::string::npos) {
    return failure(
        "{} shows that an upgrade to format 2 was cut short: finish it with the release that began it",
        toml_file.string());
  }
  for (FormatLine fence{UpgradeStage::fenced}; fence.format < stored_format; ++fence.format) {
    if (text->find(text_of(fence)) != std::string::npos) return fence;
  }
  return FormatLine{UpgradeStage::old, std::max(table->format(), 1U)};
}

Expected<> write_format_line(const fs::path& toml_file, FormatLine line) {
  static const std::regex any_line(R"((^|\n)[ \t]*["']?format["']?[ \t]*=[^\n]*\n?)");
  const auto text = load_toml(toml_file);
  KEELHOLD_TRY(text);
  const bool has_no_line = line.stage == UpgradeStage::old && line.format == 1;
  const std::string changed =
      (has_no_line ? "" : text_of(line) + "\n") + std::regex_replace(*text, any_line, "$1");
  return changed == *text ? Expected<>{} : store_file(toml_file, bytes_of(changed), Readers::everyone);
}

}  // namespace keelhold
