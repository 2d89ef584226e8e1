#include "history/store.hpp"

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <charconv>

namespace keelhold {
namespace {

constexpr std::array<std::string_view, 6> kind_names{"segment",    "page",  "index",
                                                     "checkpoint", "piece", "owner"};

// What does not parse gives a name with another key.
template <class Number>
Number number_from(std::string_view text) {
  Number number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

}  // namespace

std::string_view name_of(ObjectKind kind) {
  return kind_names.at(static_cast<std::size_t>(kind));
}

std::string folder_key(ObjectKind kind, u8 level, u64 folder) {
  return fmt::format("{}/{}/{}/{}/", name_of(kind), level, folder / numbers_per_folder,
                     folder % numbers_per_folder);
}

std::string key_prefix(const ObjectId& id) {
  const auto [level, number] = id.node;
  return fmt::format("{}{}-{}.", folder_key(id.kind, level, number / numbers_per_folder), number,
                     to_hex(id.root));
}

std::string key_of(const ObjectName& name) {
  return key_prefix(name.id) + std::to_string(name.copy);
}

std::optional<ObjectName> name_with_key(std::string_view key) {
  std::vector<std::string> parts;
  boost::split(parts, key, boost::is_any_of("/-."));
  if (parts.size() != 7) return std::nullopt;
  const auto* const kind = std::ranges::find(kind_names, parts[0]);
  if (kind == kind_names.end()) return std::nullopt;
  ObjectName name{{static_cast<ObjectKind>(kind - kind_names.begin()),
                   {number_from<u8>(parts[1]), number_from<u64>(parts[4])}},
                  number_from<u32>(parts[6])};
  if (!from_hex(parts[5], name.id.root) || key_of(name) != key) return std::nullopt;
  return name;
}

Expected<std::vector<ObjectId>> StoreReader::list_folder(ObjectKind kind, u8 level, u64 folder) {
  std::vector<ObjectId> found;
  KEELHOLD_TRY(list(kind, level, [&](const ObjectId& id) {
    if (id.node.number / numbers_per_folder == folder) found.push_back(id);
    return true;
  }));
  return found;
}

}  // namespace keelhold
