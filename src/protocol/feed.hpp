#pragma once

// How a member reads its own entries: its feed by sequence number, a book by id, or a call by position.

#include "protocol/entry_view.hpp"
#include "protocol/joint_proof.hpp"
#include "protocol/result.hpp"

namespace keelhold {

// A place in a member's feed. The tag shows whether a recovery has lost that entry.
struct FeedCursor {
  using LeafTag = std::array<u8, 8>;

  SequenceNumber sequence = 0;  // of the last entry read
  std::optional<LeafTag> tag;   // the start of its leaf

  bool operator==(const FeedCursor&) const = default;

  static FeedCursor after(SequenceNumber sequence, const Digest& leaf);
  // Takes "41-9f2c...", or a bare "41".
  static std::optional<FeedCursor> parse(std::string_view text);
};

std::string to_string(const FeedCursor& cursor);

struct FeedAfter {
  SequenceNumber sequence = 0;
};

// Starts with the entry that uses up the next id, which may be a run of void ids that began earlier.
struct BookAfter {
  BookId book = 0;
  TransferId id = 0;
};

// Consecutive entries, such as a call's, as far as they name the member.
struct EntriesFrom {
  Position position = 0;
};

using PageStart = std::variant<FeedAfter, BookAfter, EntriesFrom>;

struct PageQuery {
  static constexpr u16 max_entries = 1000;
  // A waiting query gets an empty page after about this long. Ask again at once.
  static constexpr Duration max_wait = 2s;
  // A replica looks this often for a waiting query's news, unless a full page is there at once. So a follower
  // may ask again as soon as it has a page.
  static constexpr Duration wait_interval = 100ms;

  GatewayId gateway = 0;
  PageStart start;
  u16 count = 0;
  bool waits = false;  // until there is an entry, if there is none yet. Only with FeedAfter
};

struct PageEntry {
  Position position = 0;
  EntryView view;
};

// It may stop short. It never proves that there is no more: only an ordered read does.
//
// An empty page means "not from here, not now", unless its header's journal is not empty. It is then the
// seat's word that the entry at the start is another member's, or of format 1. No proof of that could hide
// the entry.
struct EntryPage {
  // It ends with the entry that makes it, or may make it, this long.
  static constexpr std::size_t full_bytes = 512 * kib;

  std::vector<PageEntry> entries;  // by rising position
  JointProof proof;
  AttestedHeader attested;
};

// Whether the entry is the member's next at that place. If so, the place moves past it.
bool advance(PageStart& place, const PageEntry& entry, MemberId member);

// The entries' leaves, if the page has entries, its header's journal holds them, they are the member's, and
// they follow `start` with none left out. The page is untrusted. Whether its header is attested is for
// Verifier::attests to say.
Expected<std::vector<PlacedLeaf>> check_page(const EntryPage& page, MemberId member, const PageStart& start);

}  // namespace keelhold
