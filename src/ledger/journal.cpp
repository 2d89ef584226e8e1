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

Journal::Journal(u64 segment_entries) : Journal(OpenPages(TreeShape(std::countr_zero(segment_entries)))) {}

Journal::Journal(OpenPages pages)
    : segment_entries_(pages.shape().segment_entries()), pages_(std::move(pages)) {
  copy_roots();
  start_tail();
}

Expected<Journal> Journal::restore(u64 segment_entries, u64 size, UnreadPages& unread) {
  const TreeShape shape(std::countr_zero(segment_entries));
  const auto roots =
      PagedTable<Digest>::restore(OpenPages::root_count(shape, size / segment_entries), unread);
  KEELHOLD_TRY(roots);
  const auto tail = Entries::restore(size % segment_entries, unread);
  KEELHOLD_TRY(tail);
  std::vector<Digest> open;
  while (open.size() < roots->size()) open.push_back((*roots)[open.size()]);
  auto pages = OpenPages::restore(shape, size / segment_entries, open);
  if (!pages) return failure("the journal is too long");
  Journal journal(std::move(*pages));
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
  return pages_.root(tail_.size() > 0 ? std::optional(tail_tree_.root()) : std::nullopt);
}

void Journal::share_into(Snapshot& snapshot) {
  roots_.share_into(snapshot);
  tail_.share_into(snapshot);
}

void Journal::copy_roots() {
  roots_ = {};
  for (const Digest& root : pages_.roots()) roots_.push_back(root);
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
  sealed_.push_back({.number = sealed(),
                     .root = root,
                     .entries = std::make_shared<const Bytes>(std::move(tail_entries_)),
                     .tree = std::make_shared<const MerkleTree>(std::move(tail_tree_))});
  sealed_.back().closed = pages_.add(root);
  copy_roots();
  start_tail();
}

}  // namespace keelhold
