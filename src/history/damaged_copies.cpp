#include "history/damaged_copies.hpp"

#include <bitset>

#include "protocol/limits.hpp"

namespace keelhold {
namespace {

using Seats = std::bitset<limits::seats>;

class HashedCopy {
 public:
  explicit HashedCopy(const DamagedCopy& copy) : copy_(&copy), leaves_(leaves_of(copy.entries)) {}

  Seat seat() const { return copy_->seat; }
  const Digest& leaf(u64 offset) const { return leaves_[offset]; }
  ByteView entry(u64 offset) const {
    return ByteView(copy_->entries)
        .subspan(offset * JournalEntry::encoded_bytes, JournalEntry::encoded_bytes);
  }

  bool has_checksum_of(const Digest& leaf, u64 offset) const {
    return std::memcmp(&copy_->checksums[offset * entry_checksum_bytes], leaf.data(), entry_checksum_bytes) ==
           0;
  }
  bool is_intact(u64 offset) const { return has_checksum_of(leaf(offset), offset); }

  // Damage alone cannot cause this, so one of the two seats lies.
  bool contradicts(const HashedCopy& other) const {
    for (u64 offset = 0; offset < leaves_.size(); ++offset) {
      if (leaf(offset) != other.leaf(offset) && is_intact(offset) && other.is_intact(offset)) return true;
    }
    return false;
  }

 private:
  const DamagedCopy* copy_;
  std::vector<Digest> leaves_;
};

class Search {
 public:
  Search(const SegmentLayout& layout, const Digest& root, std::span<const DamagedCopy> copies)
      : entries_(layout.entries), root_(root), copies_(copies.begin(), copies.end()) {
    for (auto one = copies_.begin(); one != copies_.end(); ++one) {
      for (auto other = copies_.begin(); other != one; ++other) {
        if (one->contradicts(*other)) contradictions_.emplace_back(one->seat(), other->seat());
      }
    }
  }

  // Leaves out one side of each contradiction in turn, which makes 2^liars attempts at most.
  std::optional<Bytes> without(Seats left_out, std::size_t liars) const {
    const auto open = std::ranges::find_if(
        contradictions_, [&](const auto& pair) { return !left_out[pair.first] && !left_out[pair.second]; });
    if (open == contradictions_.end()) return merge_without(left_out);
    if (liars == 0) return std::nullopt;
    auto merged = without(Seats(left_out).set(open->first), liars - 1);
    return merged ? std::move(merged) : without(Seats(left_out).set(open->second), liars - 1);
  }

 private:
  using Copies = std::vector<const HashedCopy*>;

  // A file that was cut short has lost its checksums, but another copy's may still confirm its entries.
  static const HashedCopy& best_at(const Copies& copies, u64 offset) {
    for (const HashedCopy* copy : copies) {
      if (copy->is_intact(offset)) return *copy;
    }
    for (const HashedCopy* copy : copies) {
      const auto confirms = [&](const HashedCopy* other) {
        return other->has_checksum_of(copy->leaf(offset), offset);
      };
      if (std::ranges::any_of(copies, confirms)) return *copy;
    }
    return *copies.front();
  }

  std::optional<Bytes> merge_without(Seats left_out) const {
    Copies kept;
    for (const HashedCopy& copy : copies_) {
      if (!left_out[copy.seat()]) kept.push_back(&copy);
    }
    if (kept.empty()) return std::nullopt;
    Bytes merged;
    for (u64 offset = 0; offset < entries_; ++offset) {
      const ByteView entry = best_at(kept, offset).entry(offset);
      merged.insert(merged.end(), entry.begin(), entry.end());
    }
    if (root_of_entries(merged) != root_) return std::nullopt;
    return merged;
  }

  u64 entries_;
  Digest root_;
  std::vector<HashedCopy> copies_;
  std::vector<std::pair<Seat, Seat>> contradictions_;
};

}  // namespace

void DamagedCopy::append(const Slice& slice) {
  entries.insert(entries.end(), slice.entries->begin(), slice.entries->end());
  checksums.insert(checksums.end(), slice.checksums.begin(), slice.checksums.end());
}

DamagedCopy read_as_is(const SegmentLayout& layout, const SegmentReader& reader, Seat seat) {
  DamagedCopy copy{seat};
  for (u32 index = 0; index < layout.slices(); ++index) copy.append(reader.slice_as_is(index));
  return copy;
}

bool is_intact(const DamagedCopy& copy) {
  const HashedCopy hashed(copy);
  for (u64 offset = 0; offset < copy.entries.size() / JournalEntry::encoded_bytes; ++offset) {
    if (!hashed.is_intact(offset)) return false;
  }
  return true;
}

std::optional<Bytes> piece_together(const SegmentLayout& layout, const Digest& root,
                                    std::span<const DamagedCopy> copies, std::size_t liars) {
  return Search(layout, root, copies).without({}, liars);
}

}  // namespace keelhold
