#pragma once

#include <array>
#include <bit>

#include "base/bytes.hpp"

namespace keelhold::bench {

// Counts waits in microseconds: exactly up to 128, then in 64 buckets for each doubling, so that a percentile
// is at most 1.6% too high and never too low.
class Histogram {
 public:
  static constexpr unsigned precision_bits = 6;
  static constexpr unsigned value_bits = 40;
  static constexpr std::size_t buckets = (value_bits - precision_bits + 1) << precision_bits;

  // By bucket. Of fixed size, for shared memory.
  using Counts = std::array<u64, buckets>;

  static std::size_t bucket_of(u64 value);

  void add(u64 value) { add_to_bucket(bucket_of(value), 1); }
  void add_to_bucket(std::size_t bucket, u64 count);
  void add_all(const auto& counts) {
    for (std::size_t bucket = 0; bucket < buckets; ++bucket) add_to_bucket(bucket, counts[bucket]);
  }

  u64 count() const { return count_; }
  // The least value that this share of all values does not exceed. Zero if there are none.
  u64 percentile(double share) const;

 private:
  std::vector<u64> counts_;  // up to the highest bucket in use
  u64 count_ = 0;
};

// For each of very many gateways, most of which send little. A Histogram takes kilobytes from its first value
// on.
class SmallHistogram {
 public:
  void add_to_bucket(std::size_t bucket, u64 count);
  const Histogram& whole();

 private:
  std::vector<u16> unsorted_;  // a bucket for each value that is not in `sorted_` yet
  Histogram sorted_;
};

}  // namespace keelhold::bench
