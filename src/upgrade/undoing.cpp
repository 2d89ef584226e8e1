#include "upgrade/undoing.hpp"

#include "client/default_books.hpp"
#include "upgrade/home_census.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

Expected<Bytes> digest_of_files(const Home& home, format1::Format format) {
  const Changeover changeover = changeover_of(home, format);
  std::set<fs::path> paths;
  for (const std::string& name : changeover.names()) {
    if (name != upgrade_mark_name) paths.insert(home.path / name);
    if (fs::is_directory(home.path / name))
      paths.insert(fs::recursive_directory_iterator(home.path / name), {});
  }
  Digest digest{};
  for (const fs::path& path : paths) {
    if (!fs::is_regular_file(path)) continue;
    const auto contents = load_file(path, fs::file_size(path));
    KEELHOLD_TRY(contents);
    digest = sha256({digest, encode(path.lexically_relative(home.path).string()), *contents});
  }
  return encode(digest);
}

// A home that joined later has no old files, and may have voted.
Expected<> check_has_not_run(const Home& home, const Motion& applied, format1::Format format) {
  const bool is_marked = has_mark_of(home, applied);
  if (!is_marked && (home.line.stage != UpgradeStage::current || !home.is_in_use())) return {};
  if (!is_marked || !fs::exists(changeover_of(home, format).kept()))
    return failure("{} has no files of the old release, so there is no way back", home.path.string());
  const auto digest = digest_of_files(home, format);
  KEELHOLD_TRY(digest);
  if (load_file(home.path / converted_files_name, kib) == *digest) return {};
  return failure("this release has run in {}, so there is no way back", home.path.string());
}

}  // namespace

Expected<> note_converted_files(const Home& home, format1::Format format) {
  return digest_of_files(home, format).and_then([&](const Bytes& digest) {
    return store_file(home.path / converted_files_name, digest, Readers::everyone);
  });
}

Expected<> undo_upgrade(const Cluster& cluster, const Inventory& machine, format1::Format format) {
  const ClusterDirectory& directory = machine.directory();
  const std::vector<Home>& homes = machine.homes();
  const Changeover images = changeover_of(directory, format);
  KEELHOLD_TRY(machine.check_no_home_is_missing());
  if (fs::exists(directory.applied_upgrade())) {
    const auto applied = load_signed_upgrade(cluster.id(), directory.applied_upgrade());
    KEELHOLD_TRY(applied);
    if (!fs::exists(images.kept()))
      return failure("{} is gone, so there is no way back", images.kept().string());
    for (const Home& home : homes) KEELHOLD_TRY(check_has_not_run(home, *applied, format));
  } else if (std::ranges::any_of(homes, [&](const Home& home) {
               return home.line.stage == UpgradeStage::current ||
                      fs::exists(changeover_of(home, format).kept());
             })) {
    return failure("{} is missing: put it back", directory.applied_upgrade().string());
  }
  const auto write_lines = [&](UpgradeStage stage) -> Expected<> {
    for (const Home& home : homes) KEELHOLD_TRY(write_format_line(home.config_file, {stage, format}));
    return fs::exists(directory.plan()) ? write_format_line(directory.plan(), {stage, format}) : Expected<>{};
  };
  KEELHOLD_TRY(write_lines(UpgradeStage::fenced));
  for (const Home& home : homes) {
    KEELHOLD_TRY(changeover_of(home, format).put_back());
    fs::remove(home.path / converted_files_name);
  }
  fs::remove(directory.applied_upgrade());
  fs::remove(directory.root() / default_books_name);
  KEELHOLD_TRY(images.put_back());
  return write_lines(UpgradeStage::old);
}

}  // namespace keelhold
