#pragma once

// The line `format` of a TOML file, which decides which release's programs start on it.

#include "os/config_file.hpp"

namespace keelhold {

enum class UpgradeStage : u8 {
  old,      // it names no format, or an earlier one
  fenced,   // it names 0, so that no release's programs run
  current,  // it names stored_format
};

struct FormatLine {
  UpgradeStage stage = UpgradeStage::old;
  u32 format = 1;  // of a fence: the format that is being converted
};

inline constexpr FormatLine current_format_line{UpgradeStage::current, stored_format};

Expected<FormatLine> read_format_line(const std::filesystem::path& toml_file);
// Takes the place of any line that is there, and changes nothing else in the file.
Expected<> write_format_line(const std::filesystem::path& toml_file, FormatLine line);

}  // namespace keelhold
