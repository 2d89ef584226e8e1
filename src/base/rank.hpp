#pragma once

#include <algorithm>
#include <functional>
#include <vector>

namespace keelhold {

// Rank 1 is the highest. With one value from each seat, rank f + 1 is no higher than some honest seat's.
template <class T>
T nth_highest(std::vector<T> values, std::size_t rank) {
  const auto nth = values.begin() + static_cast<std::ptrdiff_t>(rank - 1);
  std::nth_element(values.begin(), nth, values.end(), std::greater{});
  return *nth;
}

// So no key comes twice. It is how a list shows that each of its signatures is another signer's.
template <class Range, class Key>
bool is_increasing(const Range& range, Key key) {
  return std::ranges::adjacent_find(range, std::greater_equal{}, key) == std::ranges::end(range);
}

}  // namespace keelhold
