#pragma once

#include <filesystem>
#include <functional>

#include "gateway/old_keys.hpp"

struct sqlite3;

namespace keelhold {

// One payment of an outbox.
struct OldRecord {
  std::vector<OldTransfer> releases;  // itself, and then each release that took its place
  // `keelhold transfer` paid without one.
  std::optional<std::string> key;
  std::size_t index = 0;  // among that key's transfers
};

// Reads the SQLite file in which a gateway of 607c68a6 kept its keys. It writes nothing and takes no lock, so
// any number of gateways may share one file. Calls block, and must not overlap.
//
// SQLite checks neither its rows nor its indexes. So every row ends in a checksum, keys are hashed into
// buckets with a sum of checksums each, and one record has the total. An error that is not is_unreadable()
// means that this copy is damaged, old or another book's.
class OldOutbox {
 public:
  // What the ledger remembers of the last payment that the book made from an outbox. Id 0 is none.
  struct LastPayment {
    TransferId id = 0;
    u64 origin = 0;
  };

  // Fails unless the file has that payment, and so every key that has an entry in the old journal.
  static Expected<OldOutbox> open(const std::filesystem::path& file, const Digest& ledger, GatewayId book,
                                  const LastPayment& last);

  // Nothing only if it is certain that the outbox lacks the key.
  Expected<std::optional<OldKey>> find(std::string_view key) const;
  // What may lack a verdict: it was still awaited, was ever held, or came after the last payment.
  const std::vector<OldRecord>& unfinished() const { return unfinished_; }
  // The payment that once had this id, if it is unfinished.
  std::optional<OldRecord> trace(TransferId id) const;

 private:
  using Visitor = std::function<Expected<>(ByteView value, u64 checksum)>;

  explicit OldOutbox(std::filesystem::path file);

  Expected<> connect();
  Expected<> check_totals(const Digest& ledger, GatewayId book);
  Expected<> check_has(const LastPayment& last) const;
  Expected<std::vector<OldTransfer>> transfers_under(std::string_view key) const;
  Expected<> add_unfinished(const OldTransfer& transfer);
  Expected<> load_unfinished(TransferId last_payment);
  Expected<std::vector<OldTransfer>> releases_from(const OldTransfer& first) const;
  Expected<std::vector<OldTransfer>> releases_around(OldTransfer any) const;
  // `sql` yields one blob for each row, and takes `number` as ?1.
  Expected<> select(const char* sql, u64 number, const Visitor& visit) const;
  tl::unexpected<Error> last_error() const;
  tl::unexpected<Error> damaged(std::string_view how) const;

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  std::map<u32, u64> bucket_sums_;
  OldAdmission admission_;
  TransferId held_below_ = 0;
  TransferId next_id_ = 0;
  std::vector<OldRecord> unfinished_;
  std::map<TransferId, std::size_t> unfinished_by_id_;  // by each id that it has had
};

}  // namespace keelhold
