#include "bench/histogram.hpp"

#include <cmath>

namespace keelhold::bench {
namespace {

constexpr u64 per_doubling = u64{1} << Histogram::precision_bits;

u64 highest_in(std::size_t bucket) {
  if (bucket < per_doubling) return bucket;
  const u64 shift = bucket / per_doubling - 1;
  return ((per_doubling + bucket % per_doubling + 1) << shift) - 1;
}

}  // namespace

std::size_t Histogram::bucket_of(u64 value) {
  value = std::min(value, (u64{1} << value_bits) - 1);
  if (value < per_doubling) return value;
  const auto shift = static_cast<unsigned>(std::bit_width(value)) - 1 - precision_bits;
  return shift * per_doubling + (value >> shift);
}

void Histogram::add_to_bucket(std::size_t bucket, u64 count) {
  if (count == 0) return;
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  counts_[bucket] += count;
  count_ += count;
}

u64 Histogram::percentile(double share) const {
  const auto wanted = std::max<u64>(1, static_cast<u64>(std::ceil(share * static_cast<double>(count_))));
  u64 seen = 0;
  for (std::size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (seen >= wanted) return highest_in(bucket);
  }
  return 0;
}

void SmallHistogram::add_to_bucket(std::size_t bucket, u64 count) {
  constexpr std::size_t max_unsorted = 2048;
  if (unsorted_.size() + count > max_unsorted) return sorted_.add_to_bucket(bucket, count);
  unsorted_.insert(unsorted_.end(), count, static_cast<u16>(bucket));
}

const Histogram& SmallHistogram::whole() {
  for (const u16 bucket : unsorted_) sorted_.add_to_bucket(bucket, 1);
  unsorted_.clear();
  return sorted_;
}

}  // namespace keelhold::bench
