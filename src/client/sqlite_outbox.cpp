#include "client/sqlite_outbox.hpp"

#include <sqlite3.h>

#include <mutex>

namespace keelhold {
namespace {

// Forgetting is not urgent, so it waits for a save to share a sync with, or for this many.
constexpr std::size_t most_uncommitted_forgets = 1024;

constexpr const char* schema = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  BEGIN IMMEDIATE;
  CREATE TABLE IF NOT EXISTS gateway (one INTEGER PRIMARY KEY, record BLOB NOT NULL);
  CREATE TABLE IF NOT EXISTS transfers (id INTEGER PRIMARY KEY, transfer BLOB NOT NULL);
  CREATE TABLE IF NOT EXISTS keys (saved_us INTEGER NOT NULL, transfers BLOB NOT NULL, key BLOB NOT NULL UNIQUE);
  COMMIT;
)";

// Run for each new key, so that the file stops growing and no commit takes long.
constexpr const char* expire_two_keys =
    "DELETE FROM keys WHERE saved_us < ?1 AND rowid IN (SELECT rowid FROM keys ORDER BY rowid LIMIT 2)";

struct GatewayRecord {
  Digest cluster{};
  GatewayId gateway = 0;
  TransferId next_id = 1;
};

using Statement = std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)>;

}  // namespace

class SqliteOutbox::Database {
 public:
  Database(std::string path, GatewayRecord record) : path_(std::move(path)), record_(record) {}
  Database(const Database&) = delete;
  ~Database() { close(); }

  void close() {
    const std::scoped_lock lock(mutex_);
    sqlite3_close(std::exchange(handle_, nullptr));
  }

  Expected<OutboxContents> open() {
    if (sqlite3_open(path_.c_str(), &handle_) != SQLITE_OK) return last_error();
    KEELHOLD_TRY(execute(schema));
    const auto records = select<GatewayRecord>("SELECT record FROM gateway");
    KEELHOLD_TRY(records);
    for (const GatewayRecord& record : *records) {
      if (record.cluster != record_.cluster || record.gateway != record_.gateway) {
        return failure("{} is the outbox of another gateway or cluster", path_);
      }
      record_.next_id = std::max(record_.next_id, record.next_id);
    }
    auto transfers = select<Transfer>("SELECT transfer FROM transfers");
    KEELHOLD_TRY(transfers);
    std::ranges::sort(*transfers, {}, &Transfer::id);
    return OutboxContents{record_.next_id, std::move(*transfers)};
  }

  Expected<> commit(const Changes& changes) {
    const std::scoped_lock lock(mutex_);
    if (handle_ == nullptr) return failure("outbox {} is closed", path_);
    const Statement insert = prepare("INSERT INTO transfers VALUES (?1, ?2)");
    const Statement remove = prepare("DELETE FROM transfers WHERE id = ?1");
    const Statement update = prepare("REPLACE INTO gateway VALUES (?1, ?2)");
    if (!insert || !remove || !update) return last_error();
    KEELHOLD_TRY(execute("BEGIN"));
    for (const Transfer& transfer : changes.to_save) {
      KEELHOLD_TRY(run(insert, transfer.id, encode(transfer)));
      record_.next_id = std::max(record_.next_id, transfer.id + 1);
    }
    for (const TransferId id : changes.to_forget) KEELHOLD_TRY(run(remove, id));
    for (const Keyed& keyed : changes.keys) KEELHOLD_TRY(remember(keyed));
    KEELHOLD_TRY(run(update, 1, encode(record_)));
    return execute("COMMIT");
  }

  Expected<> find(std::string_view key, std::vector<Transfer>& transfers) {
    const std::scoped_lock lock(mutex_);
    if (handle_ == nullptr) return failure("outbox {} is closed", path_);
    auto rows = select<std::vector<Transfer>>("SELECT transfers FROM keys WHERE key = ?1", bytes_of(key));
    KEELHOLD_TRY(rows);
    if (!rows->empty()) transfers = std::move(rows->front());
    return {};
  }

 private:
  Expected<> remember(const Keyed& keyed) {
    const Statement insert = prepare("INSERT INTO keys VALUES (?1, ?2, ?3)");
    const Statement expire = prepare(expire_two_keys);
    if (!insert || !expire) return last_error();
    sqlite3_bind_blob64(insert.get(), 3, keyed.key.data(), keyed.key.size(), SQLITE_STATIC);
    KEELHOLD_TRY(run(insert, keyed.saved.time_since_epoch().count(), encode(keyed.transfers)));
    return run(expire, keyed.oldest_kept.time_since_epoch().count());
  }

  tl::unexpected<Error> last_error() const {
    return failure("outbox {}: {}", path_, sqlite3_errmsg(handle_));
  }

  Expected<> execute(const char* sql) {
    if (sqlite3_exec(handle_, sql, nullptr, nullptr, nullptr) != SQLITE_OK) return last_error();
    return {};
  }

  Statement prepare(const char* sql) {
    sqlite3_stmt* statement = nullptr;
    sqlite3_prepare_v2(handle_, sql, -1, &statement, nullptr);
    return {statement, sqlite3_finalize};
  }

  Expected<> run(const Statement& statement, u64 key, ByteView value = {}) {
    sqlite3_reset(statement.get());
    sqlite3_bind_int64(statement.get(), 1, static_cast<sqlite3_int64>(key));
    if (!value.empty()) sqlite3_bind_blob64(statement.get(), 2, value.data(), value.size(), SQLITE_STATIC);
    if (sqlite3_step(statement.get()) != SQLITE_DONE) return last_error();
    return {};
  }

  template <class T>
  Expected<std::vector<T>> select(const char* sql, ByteView argument = {}) {
    const Statement statement = prepare(sql);
    if (!statement) return last_error();
    if (!argument.empty())
      sqlite3_bind_blob64(statement.get(), 1, argument.data(), argument.size(), SQLITE_STATIC);
    std::vector<T> values;
    for (int status = 0; (status = sqlite3_step(statement.get())) != SQLITE_DONE;) {
      if (status != SQLITE_ROW) return last_error();
      const auto* bytes = static_cast<const u8*>(sqlite3_column_blob(statement.get(), 0));
      const auto value =
          decode<T>({bytes, static_cast<std::size_t>(sqlite3_column_bytes(statement.get(), 0))});
      if (!value) return failure("outbox {} is damaged", path_);
      values.push_back(*value);
    }
    return values;
  }

  std::string path_;
  GatewayRecord record_;
  sqlite3* handle_ = nullptr;
  std::mutex mutex_;  // the outbox's destructor commits too
};

Expected<std::unique_ptr<SqliteOutbox>> SqliteOutbox::open(Runtime& runtime,
                                                           const std::filesystem::path& path,
                                                           const Cluster& cluster, GatewayId gateway,
                                                           TransferId least_id) {
  auto database =
      std::make_shared<Database>(path.string(), GatewayRecord{cluster.ledger_id(), gateway, least_id});
  auto contents = database->open();
  KEELHOLD_TRY(contents);
  return std::unique_ptr<SqliteOutbox>(new SqliteOutbox(runtime, std::move(database), std::move(*contents)));
}

SqliteOutbox::~SqliteOutbox() {
  *is_alive_ = false;
  // If this fails, the caller is told those verdicts once more.
  if (!changes_.to_forget.empty()) (void)database_->commit({.to_forget = std::move(changes_.to_forget)});
  // A job that has not run yet shares the database, and must not keep the file locked.
  database_->close();
}

void SqliteOutbox::save(std::span<const Transfer> transfers, std::function<void()> saved) {
  changes_.to_save.insert(changes_.to_save.end(), transfers.begin(), transfers.end());
  if (keyed_) {
    keyed_->transfers.assign(transfers.begin(), transfers.end());
    changes_.keys.push_back(*std::exchange(keyed_, {}));
  }
  on_saved_.push_back(std::move(saved));
  commit_if_due();
}

void SqliteOutbox::forget(TransferId id) {
  changes_.to_forget.push_back(id);
  commit_if_due();
}

Expected<> SqliteOutbox::save_under(std::string key, Time ledger_time,
                                    const std::function<Expected<>()>& call) {
  const Time now = runtime_.now();
  keyed_ = Keyed{std::move(key), std::max(now, ledger_time), std::min(now, ledger_time) - key_lifetime};
  auto called = call();
  keyed_.reset();
  return called;
}

void SqliteOutbox::find(std::string key, std::function<void(std::vector<Transfer>)> found) {
  const auto transfers = std::make_shared<std::vector<Transfer>>();
  runtime_.run(
      Queue::log,
      [database = database_, key = std::move(key), transfers] { return database->find(key, *transfers); },
      [this, is_alive = is_alive_, found = std::move(found), transfers](const Expected<>& read) {
        if (!*is_alive) return;
        if (!read) return runtime_.halt(read.error());
        found(std::move(*transfers));
      });
}

void SqliteOutbox::commit_if_due() {
  if (is_committing_ || (on_saved_.empty() && changes_.to_forget.size() < most_uncommitted_forgets)) return;
  is_committing_ = true;
  runtime_.run(
      Queue::log,
      [database = database_, changes = std::exchange(changes_, {})] { return database->commit(changes); },
      [this, is_alive = is_alive_, on_saved = std::exchange(on_saved_, {})](const Expected<>& committed) {
        if (!*is_alive) return;
        if (!committed) return runtime_.halt(committed.error());
        is_committing_ = false;
        commit_if_due();
        for (const auto& saved : on_saved) saved();
      });
}

}  // namespace keelhold
