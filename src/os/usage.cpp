#include "os/usage.hpp"

#include <unistd.h>

#include <fstream>
#include <sstream>

namespace keelhold {

Usage usage_of(pid_t pid) {
  // Fields by their numbers in proc(5). The second is a name that the process chooses: it may hold anything,
  // but no zero.
  constexpr std::size_t first_after_name = 3;
  constexpr std::size_t user_ticks = 14;
  constexpr std::size_t system_ticks = 15;
  constexpr std::size_t resident_pages = 24;

  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), text, '\0');
  std::istringstream rest(text.substr(text.rfind(')') + 1));
  std::array<long long, resident_pages + 1> fields{};
  std::string word;
  for (std::size_t field = first_after_name; field < fields.size() && rest >> word; ++field) {
    fields[field] = std::atoll(word.c_str());
  }
  return {.processor = Duration(1s) * (fields[user_ticks] + fields[system_ticks]) / ::sysconf(_SC_CLK_TCK),
          .resident_bytes = static_cast<u64>(fields[resident_pages] * ::sysconf(_SC_PAGESIZE))};
}

pid_t process_of_thread(pid_t thread) {
  constexpr std::string_view label = "Tgid:";
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::atoi(line.c_str() + label.size());
  }
  return 0;
}

}  // namespace keelhold
