#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "client/core/outbox.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace keelhold {

// The SQLite file behind a SqliteOutbox. Calls block, and must not overlap.
//
// SQLite checks neither its rows nor its indexes, and a row that it cannot find looks like one that was never
// written. So every row ends in a checksum, and sums of checksums show that none is missing or stale. Keys
// are hashed into buckets with a sum each, and one record has the total of those sums and of the other rows.
// Opening checks that total; looking for a key checks the key's whole bucket.
//
// Damage that is found is noted in a `.damaged` file. While that is there, opening checks everything, so a
// restart does not forget the damage, and an intact file is not blamed for it.
//
// SQLite lays any `-wal` file that it finds over the database, even another's. So closing takes the file out
// of WAL mode, and a log that is found beside such a file is set aside.
//
// A key outlives its term while one of its transfers waits, and for ever once a key that never expires has
// named one. Its caller is told to retry a held payment after the release, however late that comes.
class OutboxFile {
 public:
  struct Keyed {
    std::string key;
    Time saved;  // `never` for one that does not expire
    std::vector<Transfer> transfers;
    Duration running_time{};  // the file's, when it was saved. Set by commit()
  };

  struct Changes {
    std::optional<OutboxState> state;
    std::vector<Transfer> to_save;
    std::vector<TransferId> to_forget;
    std::vector<Keyed> keys;
    Time oldest_kept;         // of the keys
    Duration running_time{};  // since the last commit, by a clock that nobody sets
  };

  // An idempotency key is remembered for at least this long, by the date and in running time.
  static constexpr Duration key_lifetime = 30 * 24h;

  OutboxFile(std::filesystem::path path, const Digest& ledger, GatewayId gateway);
  OutboxFile(const OutboxFile&) = delete;
  ~OutboxFile() { close(); }

  // Creates the file if it is missing.
  Expected<OutboxContents> open();
  void close();
  // All or nothing. After one has failed, so does every other.
  Expected<> commit(const Changes& changes);
  // Empty only if it is certain that the key was never saved, or has expired.
  Expected<std::vector<Transfer>> find(std::string_view key);
  // The transfers of each key that has one of these ids. It reads every key.
  Expected<std::vector<std::vector<Transfer>>> find_with(const std::set<TransferId>& ids);
  // Leaves the ids that no key stands for. It reads the newest keys first, and stops when no id is left.
  Expected<> remove_those_with_keys(std::set<TransferId>& ids);
  // See Outbox::has_saved(). A row that is lost can only make it say no.
  Expected<bool> has_saved(TransferId id, Origin origin);

  // Set once a call has failed because of what is stored, and not because the disk would not answer.
  const std::optional<Error>& damage() const { return damage_; }

 private:
  struct Record {
    Digest ledger{};
    GatewayId gateway = 0;
    TransferId next_id = 1;
    OutboxState state;
    u64 total = 0;
    Duration running_time{};
    u64 newest_origins = 0;  // that row's checksum
  };

  struct SavedOrigin {
    TransferId id = 0;
    Origin origin = 0;

    bool operator==(const SavedOrigin&) const = default;
  };

  // Of the transfers that one commit took in, by increasing id.
  struct Origins {
    Duration running_time{};
    std::vector<SavedOrigin> saved;
  };

  template <class T>
  struct Row {
    u64 rowid = 0;
    u64 checksum = 0;
    T value;
  };

  Expected<> check_header();
  Expected<> write_log_again();
  Expected<> create_or_check_schema();
  Expected<> check_everything();
  std::filesystem::path damage_note() const { return path_.string() + ".damaged"; }
  Expected<> write(const Changes& changes);
  Expected<> write_record();
  Expected<std::vector<Row<Keyed>>> read_bucket(u32 bucket);
  Expected<> add_to_bucket(u32 bucket, u64 checksum);
  Expected<> pin(TransferId id);
  Expected<> add_origins(const Origins& origins);
  Expected<> expire_two_origins();
  bool is_needed(TransferId id) const;
  bool is_needed(const Keyed& keyed) const;
  Expected<> expire_two_keys(Time oldest_kept);

  Expected<> execute(const char* sql);
  // Binds `number` to ?1 and `blob` to ?2, and calls `on_row` for each row of the result.
  Expected<> run(const char* sql, u64 number = 0, ByteView blob = {},
                 const std::function<Expected<>(sqlite3_stmt*)>& on_row = {});
  // `sql` yields a rowid and a blob.
  template <class T>
  Expected<std::vector<Row<T>>> select(const char* sql, u64 number = 0);
  tl::unexpected<Error> last_error();
  tl::unexpected<Error> damaged(std::string_view how);

  std::filesystem::path path_;
  Record record_;
  std::map<TransferId, u64> transfer_checksums_;
  std::set<TransferId> pinned_;      // named by a key that never expires
  TransferId origins_examined_ = 0;  // for expiry, up to the row with this id
  std::vector<u64> bucket_sums_;
  sqlite3* handle_ = nullptr;
  std::map<const char*, sqlite3_stmt*> statements_;  // by the literal that each was prepared from
  std::optional<Error> damage_;
  bool has_failed_ = false;
  bool has_unreadable_log_ = false;
};

}  // namespace keelhold
