#include "disaster/abandoned_recovery.hpp"

#include <algorithm>
#include <set>

#include "audit/any_entry.hpp"

namespace keelhold {
namespace {

bool has_type(ByteView entry, EntryType type) {
  const auto frame = frame_of(entry);
  return frame && frame->head.type == static_cast<u8>(type);
}

// What Stragglers::finish() can write. None of it pays anybody.
bool may_be_restated(ByteView entry) {
  constexpr EntryType types[] = {EntryType::expiry, EntryType::version, EntryType::delegation,
                                 EntryType::revocation, EntryType::suspension};
  return std::ranges::any_of(types, [&](EntryType type) { return has_type(entry, type); });
}

bool only_restates_in_place_of(ByteView segment, ByteView other) {
  const std::vector<ByteView> ours = split_entries(segment);
  const std::vector<ByteView> theirs = split_entries(other);
  const auto [our_fork, their_fork] = std::ranges::mismatch(ours, theirs, std::ranges::equal);
  return std::all_of(our_fork, ours.end(), may_be_restated) &&
         !std::all_of(their_fork, theirs.end(), may_be_restated);
}

}  // namespace

// A leap is a `recovery` entry and a run of `void_ids`. A cluster that serves writes no `recovery` entry, and
// `void_ids` only just after an admission.
bool ends_in_a_leap(ByteView segment) {
  const std::vector<ByteView> entries = split_entries(segment);
  if (entries.size() < 2) return false;
  const ByteView before = entries[entries.size() - 2];
  return has_type(entries.back(), EntryType::recovery) ||
         (has_type(entries.back(), EntryType::void_ids) &&
          (has_type(before, EntryType::recovery) || has_type(before, EntryType::void_ids)));
}

void drop_restatements(std::map<Digest, Bytes>& versions) {
  std::set<Digest> dropped;
  for (const auto& [root, segment] : versions) {
    for (const auto& [other_root, other] : versions) {
      if (root != other_root && only_restates_in_place_of(segment, other)) dropped.insert(root);
    }
  }
  for (const Digest& root : dropped) versions.erase(root);
}

}  // namespace keelhold
