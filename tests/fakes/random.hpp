#pragma once

#include <iterator>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold::fakes {

// SplitMix64. The standard library's distributions differ between builds, and a seed must not.
class Random {
 public:
  explicit Random(u64 seed) : state_(seed) {}

  u64 next() {
    u64 mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }

  u64 below(u64 bound) { return bound == 0 ? 0 : next() % bound; }
  // Both ends are included.
  u64 between(u64 low, u64 high) { return low + below(high - low + 1); }
  Duration between(Duration low, Duration high) {
    return low + Duration(below(static_cast<u64>((high - low).count()) + 1));
  }
  bool percent(u64 chance) { return below(100) < chance; }
  bool per_mille(u64 chance) { return chance > 0 && below(1000) < chance; }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }

  // `range` must not be empty.
  template <class Range>
  auto& pick(Range& range) {
    return *std::next(range.begin(), static_cast<std::ptrdiff_t>(below(range.size())));
  }

  template <std::size_t size>
  std::array<u8, size> bytes() {
    std::array<u8, size> out{};
    for (u8& byte : out) byte = static_cast<u8>(next());
    return out;
  }

 private:
  u64 state_;
};

}  // namespace keelhold::fakes
