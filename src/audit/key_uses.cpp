#include "audit/key_uses.hpp"

#include "protocol/key_forms.hpp"

namespace keelhold {
namespace {

auto rank_of(const KeyUses::Use& use) {
  const auto words = std::bit_cast<std::array<u64, 2>>(use.key);
  return std::tuple(words[0], words[1], use.book, use.call);
}

}  // namespace

Expected<> KeyUses::add(BookId book, const KeyDigest& key, Position position) {
  uses.push_back({stem_of(key), book, calls++, position});
  return calls - compared < span ? Expected<>() : compare();
}

Expected<> KeyUses::compare() {
  std::ranges::sort(uses, {}, [](const Use& use) { return rank_of(use); });
  for (std::size_t index = 1; index < uses.size(); ++index) {
    const Use& earlier = uses[index - 1];
    const Use& later = uses[index];
    if (later.call < compared || later.key != earlier.key || later.book != earlier.book) continue;
    if (later.call - earlier.call <= ring) {
      return failure("the call at position {} has the key of the call at position {}", later.position,
                     earlier.position);
    }
    ++repeats;
    first_repeat = std::min(first_repeat, later.position);
  }
  compared = calls;
  std::erase_if(uses, [&](const Use& use) { return calls - use.call > span; });
  return {};
}

}  // namespace keelhold
