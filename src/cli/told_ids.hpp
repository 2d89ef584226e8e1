#pragma once

#include <variant>

#include "gateway/old_keys.hpp"
#include "gateway/transfer_name.hpp"

namespace keelhold::cli {

// Whether the entry that has the name's number tells what became of the payment that was told this name. A
// void id does not, nor one that another payment took: the payment may have been released, or lost in a
// recovery and retried, under another id. A recovery may also have executed one that was discarded later.
inline bool is_verdict_on(const TransferName& told, const std::variant<JournalEntry, EntryView>& entry) {
  if (const auto* old = std::get_if<JournalEntry>(&entry)) {
    return old->kind != EntryKind::void_ids && !is_old_discard(*old) &&
           (told.check == 0 || told.check == old->origin);
  }
  const auto decoded = decode_view(std::get<EntryView>(entry));
  return told.check == 0 && (!decoded || decoded->type() != EntryType::void_ids);
}

inline std::string why_no_verdict(const TransferName& told) {
  return fmt::format(
      "no entry under id {0} decides its payment, which may have been made under another. See the statement, "
      "or "
      "ask the HTTP gateway with GET /v1/transfers/{0}",
      to_string(told));
}

}  // namespace keelhold::cli
