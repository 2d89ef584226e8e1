#include "storage/bad_files.hpp"

#include <algorithm>

namespace keelhold {
namespace {

constexpr Duration read_beat = 1s;
constexpr u64 read_step = 1 * mib;
// More than any log or checkpoint. An attacker may have left a vast file of holes.
constexpr u64 read_bytes_max = u64{16'384} * mib;

Expected<> read_through(Files& files, const std::string& name) {
  const auto file = files.open(name);
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  if (*size > read_bytes_max) return failure("it is too large");
  for (u64 offset = 0; offset < *size; offset += read_step)
    KEELHOLD_TRY((*file)->read(offset, std::min(read_step, *size - offset)));
  return {};
}

}  // namespace

void BadFiles::add(const std::string& name, const Error& error) {
  if (!errors_.try_emplace(name, error).second) return;
  runtime_.warn("{} is {}, and is set aside: {}", name, error.unreadable ? "unreadable" : "damaged",
                error.message);
}

void BadFiles::restart_if_readable() {
  if (reading_ || runtime_.now() < next_read_) return;
  std::vector<std::string> names;
  for (const auto& [name, error] : errors_) {
    if (error.unreadable) names.push_back(name);
  }
  if (names.empty()) return;
  reading_ = true;
  runtime_.run(
      Queue::bulk_read,
      [&files = files_, names = std::move(names)] {
        return std::ranges::any_of(names,
                                   [&](const auto& name) { return read_through(files, name).has_value(); });
      },
      [this](bool is_readable) {
        reading_ = false;
        next_read_ = runtime_.now() + read_beat;
        if (is_readable) runtime_.halt({"the disk can be read again, so this replica starts afresh"});
      });
}

}  // namespace keelhold
