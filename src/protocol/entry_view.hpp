#pragma once

#include "protocol/entry.hpp"

namespace keelhold {

// A format 3 entry as a member gets it: enough to compute the leaf, with nothing of another member's side.
struct EntryView {
  EntryHead head;
  std::variant<Seal, OpenSide<FirstSide>> first;
  std::variant<Seal, OpenSide<SecondSide>> second;
  Bytes tail;

  bool operator==(const EntryView&) const = default;

  // Null if it is sealed.
  const FirstSide* first_side() const;
  const SecondSide* second_side() const;
  // The entry's number in that member's feed. 0 unless the head names it, and its side is open.
  SequenceNumber sequence_of(MemberId member) const;
};

// Opens the sides that are the member's. With no member it opens none, as for a receipt that will be handed
// on. Takes one whole entry, and gives nothing in format 1 or if it is malformed.
std::optional<EntryView> view_of(ByteView entry, std::optional<MemberId> member);

// The view is untrusted. Nothing if it cannot be a format 3 entry's.
std::optional<Digest> view_leaf(const EntryView& view);

// The seed and any sealed side are left at their defaults. Fails for an entry from a later release.
Expected<Entry> decode_view(const EntryView& view);

}  // namespace keelhold
