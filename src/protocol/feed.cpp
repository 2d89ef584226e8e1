#include "protocol/feed.hpp"

#include <charconv>

#include "protocol/open_sides.hpp"

namespace keelhold {
namespace {

// Each of these says whether the entry is the next, and if so moves past it.

bool advance(FeedAfter& place, const PageEntry& entry, MemberId member) {
  const SequenceNumber sequence = entry.view.sequence_of(member);
  return sequence != 0 && sequence - 1 == std::exchange(place.sequence, sequence);
}

bool advance(BookAfter& place, const PageEntry& entry, MemberId member) {
  if (!entry.view.head.is_first(member)) return false;
  const auto ids = ids_used_by(entry.view.head, *entry.view.first_side());
  if (!ids || !ids->has(place.book, place.id + 1)) return false;
  place.id = ids->first + ids->count - 1;
  return true;
}

bool advance(EntriesFrom& place, const PageEntry& entry, MemberId /*member*/) {
  return entry.position == place.position++;
}

}  // namespace

FeedCursor FeedCursor::after(SequenceNumber sequence, const Digest& leaf) {
  LeafTag tag;
  std::copy_n(leaf.begin(), tag.size(), tag.begin());
  return {sequence, tag};
}

std::optional<FeedCursor> FeedCursor::parse(std::string_view text) {
  FeedCursor cursor;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), cursor.sequence);
  if (error != std::errc{}) return std::nullopt;
  text.remove_prefix(static_cast<std::size_t>(end - text.data()));
  if (text.empty()) return cursor;
  if (text.front() != '-' || !from_hex(text.substr(1), cursor.tag.emplace())) return std::nullopt;
  return cursor;
}

std::string to_string(const FeedCursor& cursor) {
  return cursor.tag ? fmt::format("{}-{}", cursor.sequence, to_hex(*cursor.tag))
                    : fmt::to_string(cursor.sequence);
}

bool advance(PageStart& place, const PageEntry& entry, MemberId member) {
  return std::visit([&](auto& kind) { return advance(kind, entry, member); }, place);
}

Expected<std::vector<PlacedLeaf>> check_page(const EntryPage& page, MemberId member, const PageStart& start) {
  std::vector<PlacedLeaf> leaves;
  leaves.reserve(page.entries.size());
  PageStart place = start;
  for (const PageEntry& entry : page.entries) {
    const auto leaf = view_leaf(entry.view);
    if (!leaf || !is_open_to(entry.view, member)) {
      return failure("the entry at position {} is malformed, or not this member's", entry.position);
    }
    if (!advance(place, entry, member)) {
      return failure("the entry at position {} is not the next", entry.position);
    }
    leaves.push_back({entry.position, *leaf});
  }
  const BlockHeader& header = page.attested.header;
  if (joint_root(leaves, header.journal_size, page.proof) != header.journal_root) {
    return failure("the page's proof does not lead to the journal's root");
  }
  return leaves;
}

}  // namespace keelhold
