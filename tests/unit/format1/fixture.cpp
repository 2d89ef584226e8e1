#include "unit/format1/fixture.hpp"

#include <fstream>

#include "os/cluster_files.hpp"
#include "os/disk_files.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

fs::path unpack(const std::string& name) {
  std::string home = fs::temp_directory_path() / "keelhold-fixture-XXXXXX";
  KEELHOLD_ASSERT(::mkdtemp(home.data()) != nullptr);
  const std::string command = fmt::format("tar -xJf '{}/{}.tar.xz' -C '{}'", FORMAT1_FIXTURES, name, home);
  KEELHOLD_ASSERT(std::system(command.c_str()) == 0);
  return home;
}

// The homes of wardens and hosts, of which `many-machines` has the wardens' many times.
std::set<fs::path> homes_under(const fs::path& home) {
  std::set<fs::path> homes;
  for (const fs::path& path : fs::recursive_directory_iterator(home)) {
    const bool is_given_up = path.native().find("/lost-") != std::string::npos ||
                             path.native().find("/abandoned") != std::string::npos;
    if (path.filename().native().starts_with("seat") && !is_given_up) homes.insert(path);
  }
  return homes;
}

Seat seat_of(const fs::path& home) {
  return static_cast<Seat>(home.filename().native()[4] - '0');
}

}  // namespace

Fixture::Fixture(const std::string& name)
    : home(unpack(name)),
      cluster(load_cluster(home / "cluster/genesis").value()),
      answers(nlohmann::json::parse(std::ifstream(home / "answers/answers.json"))) {}

Files& Fixture::open(const fs::path& folder) {
  Files& files = *opened_.emplace_back(open_disk_files(folder).value());
  folders_[&files] = folder;
  return files;
}

std::vector<format1::ReplicaDisk> Fixture::disks(std::string_view role) {
  std::vector<format1::ReplicaDisk> found;
  for (const fs::path& host : homes_under(home)) {
    if (host.filename().native().find(role) == std::string::npos || !fs::exists(host / "disks")) continue;
    for (const fs::path& bay : fs::directory_iterator(host / "disks")) {
      if (fs::is_directory(bay) && !fs::is_empty(bay)) found.push_back({seat_of(host), &open(bay)});
    }
  }
  return found;
}

std::multimap<Seat, format1::BayMark> Fixture::marks() {
  std::multimap<Seat, format1::BayMark> all;
  for (const fs::path& folder : homes_under(home)) {
    if (!fs::is_directory(folder)) continue;
    const std::vector<format1::BayMark> found = format1::read_marks(open(folder)).value();
    for (const format1::BayMark& mark : found) all.emplace(seat_of(folder), mark);
  }
  return all;
}

Bytes Fixture::journal(const format1::Journal& live) {
  std::vector<format1::ReplicaDisk> holders = disks("vault");
  std::ranges::copy(disks(), std::back_inserter(holders));
  Bytes entries;
  for (SegmentNumber number = 0; number < live.segment_roots.size(); ++number) {
    Expected<Bytes> segment = failure("no disk has it");
    if (live.sealed.contains(number)) segment = live.sealed.at(number);
    for (auto disk = holders.begin(); !segment && disk != holders.end(); ++disk)
      segment = format1::read_segment(cluster, *disk->files, number, live.segment_roots.leaf(number));
    entries.insert(entries.end(), segment.value().begin(), segment.value().end());
  }
  entries.insert(entries.end(), live.tail.begin(), live.tail.end());
  return entries;
}

std::map<fs::path, Digest> Fixture::contents() const {
  std::map<fs::path, Digest> all;
  for (const fs::path& path : fs::recursive_directory_iterator(home)) {
    if (fs::is_regular_file(path)) all[path] = sha256({load_file(path, 64 * mib).value()});
  }
  return all;
}

}  // namespace keelhold
