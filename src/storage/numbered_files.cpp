#include "storage/numbered_files.hpp"

#include <charconv>

namespace keelhold {

std::string numbered_name(std::string_view prefix, u64 number) {
  return fmt::format("{}{:020}", prefix, number);
}

std::optional<u64> number_in(std::string_view name, std::string_view prefix) {
  u64 number = 0;
  if (name.starts_with(prefix))
    std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  return name == numbered_name(prefix, number) ? std::optional(number) : std::nullopt;
}

Expected<std::vector<u64>> list_numbered(Files& files, std::string_view prefix) {
  const auto names = files.list();
  KEELHOLD_TRY(names);
  std::vector<u64> numbers;
  for (const std::string& name : *names) {
    if (!name.starts_with(prefix)) continue;
    if (name.ends_with(partial_suffix)) (void)files.remove(name);  // a leftover only takes room
    if (const auto number = number_in(name, prefix)) numbers.push_back(*number);
  }
  return numbers;
}

}  // namespace keelhold
