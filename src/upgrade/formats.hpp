#pragma once

// Which format a machine's directory is of. Its TOML files only decide which release's programs start there.
// A tool that manages configurations may write any line into those, so the operators' motions count first.

#include "cluster/directory.hpp"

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

Expected<FormatLine> read_format_line(const std::filesystem::path& toml_file);
// Takes the place of any line that is there, and changes nothing else in the file.
Expected<> write_format_line(const std::filesystem::path& toml_file, FormatLine line);

// Before any upgrade by this release. `lowest_named` is by the TOML files, for a machine without the motions.
Expected<u32> original_format(const Cluster& cluster, const ClusterDirectory& directory, u32 lowest_named);

}  // namespace keelhold
