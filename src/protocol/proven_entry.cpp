#include "protocol/proven_entry.hpp"

namespace keelhold {

std::optional<ShownEntry> show_entry(ByteView entry, MemberId member) {
  if (auto view = view_of(entry, member)) return std::move(*view);
  if (const auto old = decode<JournalEntry>(entry)) return *old;
  return std::nullopt;
}

std::optional<Digest> leaf_of(const ShownEntry& entry) {
  if (const auto* old = std::get_if<JournalEntry>(&entry)) return digest_of(*old);
  return view_leaf(std::get<EntryView>(entry));
}

std::optional<Position> previous_on_statement(const ShownEntry& entry, AccountId account) {
  if (const auto* old = std::get_if<JournalEntry>(&entry)) {
    return old->moves_money_in(account) ? std::optional(old->previous_of(account)) : std::nullopt;
  }
  const auto& view = std::get<EntryView>(entry);
  const auto decoded = decode_view(view);
  if (!decoded || !decoded->moves_money_in(account)) return std::nullopt;
  // A sealed side would read as the statement's end.
  const bool is_open =
      decoded->is_first_side(account) ? view.first_side() != nullptr : view.second_side() != nullptr;
  return is_open ? std::optional(decoded->previous_of(account)) : std::nullopt;
}

bool decides(const ShownEntry& entry, BookId book, TransferId id) {
  if (const auto* old = std::get_if<JournalEntry>(&entry)) return old->decides(book, id);
  const auto& view = std::get<EntryView>(entry);
  if (view.first_side() == nullptr) return false;
  const auto ids = ids_used_by(view.head, *view.first_side());
  return ids && ids->has(book, id);
}

bool is_included(const ProvenEntry& proven, const BlockHeader& header) {
  const auto leaf = leaf_of(proven.entry);
  return leaf &&
         merkle_root_from(*leaf, proven.position, header.journal_size, proven.path) == header.journal_root;
}

}  // namespace keelhold
