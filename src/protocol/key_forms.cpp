#include "protocol/key_forms.hpp"

#include <algorithm>
#include <cctype>

namespace keelhold {
namespace {

bool is_escaped(char letter) {
  return letter == '"' || letter == '\\';
}

std::string unescaped(std::string_view text) {
  std::string plain;
  for (; !text.empty(); text.remove_prefix(1)) {
    if (text.size() > 1 && text[0] == '\\' && is_escaped(text[1])) text.remove_prefix(1);
    plain += text[0];
  }
  return plain;
}

bool is_uuid(std::string_view key) {
  constexpr std::string_view shape = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
  return std::ranges::equal(key, shape, [](unsigned char letter, char wanted) {
    return wanted == '-' ? letter == '-' : std::isxdigit(letter) != 0;
  });
}

}  // namespace

std::string bare_key(std::string_view key) {
  std::string bare(key);
  while (bare.size() > 2 && bare.starts_with('"') && bare.ends_with('"'))
    bare = unescaped(std::string_view(bare).substr(1, bare.size() - 2));
  if (is_uuid(bare)) {
    for (char& letter : bare) letter = static_cast<char>(std::tolower(letter));
  }
  return bare;
}

}  // namespace keelhold
