#include "upgrade/formats.hpp"

#include <regex>

#include "cluster/motion.hpp"
#include "os/config_file.hpp"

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

Expected<u32> founding_format(const Cluster& cluster, const fs::path& file) {
  const auto motion = load_motion(file);
  KEELHOLD_TRY(motion);
  if (!motion->is_founding() || digest_of(motion->genesis) != cluster.id())
    return failure("{} does not found this cluster: put the right one back", file.string());
  const std::string& plan = std::get<Founding>(motion->matter).settings.plan;
  for (u32 format = stored_format; format > 1; --format) {
    if (plan.find(fmt::format("\nformat = {}\n", format)) != std::string::npos) return format;
  }
  return 1;
}

}  // namespace

Expected<FormatLine> read_format_line(const fs::path& toml_file) {
  auto table = ConfigTable::load(toml_file);
  KEELHOLD_TRY(table);
  if (table->format() >= stored_format) {
    KEELHOLD_TRY(ConfigTable::load_current(toml_file));
    return FormatLine{UpgradeStage::current, stored_format};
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

Expected<u32> original_format(const Cluster& cluster, const ClusterDirectory& directory, u32 lowest_named) {
  Expected<u32> founded = fs::exists(directory.founding_motion())
                              ? founding_format(cluster, directory.founding_motion())
                              : lowest_named;
  if (founded != 1U || !fs::exists(directory.upgrade_motion())) return founded;
  const auto earlier = load_motion(directory.upgrade_motion());
  KEELHOLD_TRY(earlier);
  // Somebody may have put this release's motion there, to sign it. One that was applied has brought its list
  // of images. There is no list while an upgrade replaces it.
  const u64 list = list_in_force(cluster, directory.images()).value_or(ImageList{}).version;
  const auto* upgrade = std::get_if<Upgrade>(&earlier->matter);
  if (upgrade != nullptr && (list == 0 || list >= upgrade->images.version)) return 2;
  return failure("{} has not been applied here: move it elsewhere", directory.upgrade_motion().string());
}

}  // namespace keelhold
