#include "cluster/key_folder.hpp"

#include <fmt/ranges.h>

#include <map>

#include "base/text.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t max_file_bytes = 4 * kib;
constexpr std::size_t max_names_shown = 8;

Expected<PublicKey> load_public_key(const fs::path& file) {
  const auto text = load_text(file, max_file_bytes);
  KEELHOLD_TRY(text);
  if (PublicKey key{}; from_hex(trimmed(*text), key)) return key;
  return failure(
      "{} must hold only the 64 digits that `keelhold admin make-key` printed. If it "
      "is the secret half, have its holder make a new key",
      file.string());
}

// By their names without an extension.
Expected<std::map<std::string, PublicKey>> load_all(const fs::path& folder) {
  std::map<std::string, PublicKey> keys;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().stem();
    if (name.starts_with('.')) continue;
    const auto key = load_public_key(entry->path());
    KEELHOLD_TRY(key);
    if (!keys.emplace(name, *key).second) return failure("{} has two files for {:?}", folder.string(), name);
  }
  if (error) return failure("cannot list the folder of keys {}: {}", folder.string(), error.message());
  return keys;
}

std::string list_of(const std::vector<std::string>& names) {
  const std::span shown = std::span(names).first(std::min(names.size(), max_names_shown));
  const std::size_t rest = names.size() - shown.size();
  return fmt::format("{}{}", fmt::join(shown, ", "), rest > 0 ? fmt::format(" and {} more", rest) : "");
}

}  // namespace

Expected<PlanKeys> load_key_folder(const fs::path& folder, const std::vector<SeatPlan>& seats) {
  auto left = load_all(folder);
  KEELHOLD_TRY(left);
  std::vector<std::string> missing;
  const auto take = [&](const std::string& name) {
    const auto file = left->extract(name);
    if (file.empty()) missing.push_back(name + ".pub");
    return file.empty() ? PublicKey{} : file.mapped();
  };
  const auto take_numbered = [&](const std::string& prefix, std::size_t count) {
    std::vector<PublicKey> keys;
    while (keys.size() < count) keys.push_back(take(prefix + std::to_string(keys.size())));
    return keys;
  };
  const auto take_all = [&](const std::string& prefix, std::size_t at_least) {
    const std::size_t count =
        std::ranges::count_if(*left, [&](const auto& file) { return file.first.starts_with(prefix); });
    return take_numbered(prefix, std::max(count, at_least));
  };
  PlanKeys keys{take_all("operator-", 1), take("clerk"), take("console"), take_all("gateway-", 0)};
  for (const SeatPlan& seat : seats) {
    const std::string name = fmt::format("seat{}", keys.seats.size());
    keys.seats.push_back({take(name), take_numbered(name + "-replica", seat.replica_hosts.size()),
                          take_numbered(name + "-vault", seat.vault_hosts.size()),
                          take_numbered(name + "-door", seat.door_hosts.size())});
  }
  std::vector<std::string> unknown;
  for (const auto& [name, key] : *left) unknown.push_back(fmt::format("{:?}", name));
  std::vector<std::string> faults;
  if (!missing.empty()) faults.push_back("lacks " + list_of(missing));
  if (!unknown.empty()) faults.push_back("has keys for which the plan has no place: " + list_of(unknown));
  if (!faults.empty()) return failure("{} {}", folder.string(), fmt::join(faults, ", and "));
  return keys;
}

}  // namespace keelhold
