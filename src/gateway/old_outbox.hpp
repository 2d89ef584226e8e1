#pragma once

// Reads the SQLite file in which a gateway of format 1 kept its keys, from end to end. It writes nothing.
// Only the conversion in old_key_file.hpp uses it.

#include <filesystem>
#include <functional>

#include "gateway/old_keys.hpp"

namespace keelhold {

// Which outbox is wanted. One that has the book's last old payment has every key of the old journal.
struct OutboxOwner {
  Digest ledger{};
  GatewayId book = 0;
  TransferId last_payment = 0;  // as the ledger remembers it; 0 is none
  u64 last_origin = 0;
};

// One payment of an outbox.
struct OldRecord {
  std::vector<OldTransfer> releases;  // itself, and then each release that took its place
  // `keelhold transfer` paid without one.
  std::optional<std::string> key;
  std::size_t index = 0;  // among that key's transfers
};

using OnOldKey = std::function<Expected<>(const std::string& name, OldKey key)>;

// Gives every key to `take`. Returns the payments that may lack a verdict: those that were still awaited,
// were ever held, or came after the last payment. Only success shows that no key was missing.
// An error that is not is_unreadable() means that this copy is damaged, old or another book's.
Expected<std::vector<OldRecord>> read_outbox(const std::filesystem::path& file, const OutboxOwner& owner,
                                             const OnOldKey& take);

// Where a gateway that was killed has left its last commits.
inline std::filesystem::path log_of_outbox(std::filesystem::path file) {
  return file += "-wal";
}

}  // namespace keelhold
