#include "ledger/journal.hpp"

namespace keelhold {

Digest leaf_of(ByteView encoded_entry) {
  static constexpr std::array<u8, 1> separator{0};
  return sha256({bytes_of(JournalEntry::domain), separator, encoded_entry});
}

MerkleTree tree_of(ByteView encoded_entries) {
  constexpr std::size_t stride = JournalEntry::encoded_bytes;
  KEELHOLD_ASSERT(encoded_entries.size() % stride == 0);
  MerkleTree tree;
  tree.reserve(encoded_entries.size() / stride);
  for (std::size_t offset = 0; offset < encoded_entries.size(); offset += stride) {
    tree.append(leaf_of(encoded_entries.subspan(offset, stride)));
  }
  return tree;
}

Journal::Journal(u64 segment_entries, std::span<const Digest> segment_roots)
    : segment_entries_(segment_entries) {
  for (const Digest& root : segment_roots) add_segment_root(root);
  start_tail();
}

Expected<Journal> Journal::restore(u64 segment_entries, u64 size, UnreadPages& unread) {
  const auto roots = PagedTable<Digest>::restore(size / segment_entries, unread);
  KEELHOLD_TRY(roots);
  const auto tail = Entries::restore(size % segment_entries, unread);
  KEELHOLD_TRY(tail);
  Journal journal(segment_entries);
  for (u64 index = 0; index < roots->size(); ++index) journal.add_segment_root((*roots)[index]);
  for (u64 index = 0; index < tail->size(); ++index) journal.append((*tail)[index]);
  return journal;
}

Position Journal::append(const JournalEntry& entry) {
  const Position position = append_unhashed(entry);
  hash_appended();
  return position;
}

Position Journal::append_unhashed(const JournalEntry& entry) {
  const Position position = size();
  std::array<u8, JournalEntry::encoded_bytes> encoded;
  encode_at(encoded.data(), entry);
  tail_.push_back_encoded(encoded);
  tail_entries_.insert(tail_entries_.end(), encoded.begin(), encoded.end());
  if (tail_.size() == segment_entries_) seal();
  return position;
}

void Journal::hash_appended() {
  constexpr std::size_t stride = JournalEntry::encoded_bytes;
  while (tail_tree_.size() < tail_.size()) {
    tail_tree_.append(leaf_of(tail_entries().subspan(tail_tree_.size() * stride, stride)));
  }
}

Digest Journal::root() const {
  KEELHOLD_ASSERT(tail_tree_.size() == tail_.size());
  if (tail_.size() == 0) return segment_roots_.root();
  return segment_roots_.root(segment_roots_.size(), tail_tree_.root());
}

void Journal::share_into(Snapshot& snapshot) {
  roots_.share_into(snapshot);
  tail_.share_into(snapshot);
}

void Journal::add_segment_root(const Digest& root) {
  roots_.push_back(root);
  segment_roots_.append(root);
}

void Journal::start_tail() {
  tail_ = {};
  tail_entries_ = Bytes();
  tail_entries_.reserve(segment_entries_ * JournalEntry::encoded_bytes);
  tail_tree_ = {};
  tail_tree_.reserve(segment_entries_);
}

void Journal::seal() {
  hash_appended();
  const Digest root = tail_tree_.root();
  sealed_.push_back({.number = segment_roots_.size(),
                     .root = root,
                     .entries = std::make_shared<const Bytes>(std::move(tail_entries_)),
                     .tree = std::make_shared<const MerkleTree>(std::move(tail_tree_))});
  add_segment_root(root);
  start_tail();
}

}  // namespace keelhold
