#include "client/outbox_file.hpp"

#include <sqlite3.h>
#include <unistd.h>

#include <cerrno>
#include <numeric>

#include "base/hash.hpp"
#include "os/cluster_files.hpp"
#include "os/descriptor.hpp"
#include "os/private_files.hpp"

namespace keelhold {
namespace {

// A month of keys at five a second makes buckets of 50. The sums take 2 MiB of memory.
constexpr u32 bucket_count = 1 << 18;

constexpr const char* settings = R"(
  PRAGMA locking_mode = EXCLUSIVE;
  PRAGMA journal_mode = WAL;
  PRAGMA synchronous = FULL;
  PRAGMA cell_size_check = ON;
)";

constexpr const char* schema = R"(
  CREATE TABLE gateway (one INTEGER PRIMARY KEY, record BLOB NOT NULL);
  CREATE TABLE transfers (id INTEGER PRIMARY KEY, record BLOB NOT NULL);
  CREATE TABLE pinned (id INTEGER PRIMARY KEY, record BLOB NOT NULL);
  CREATE TABLE buckets (number INTEGER PRIMARY KEY, record BLOB NOT NULL);
  CREATE TABLE keys (bucket INTEGER NOT NULL, record BLOB NOT NULL);
  CREATE INDEX keys_by_bucket ON keys (bucket);
  CREATE TABLE origins (first INTEGER PRIMARY KEY, record BLOB NOT NULL);
)";

// The two bytes of SQLite's header that give the journal's mode.
constexpr int mode_offset = 18;
constexpr std::array<u8, 2> rollback_mode{1, 1};
constexpr std::array<u8, 2> wal_mode{2, 2};

// SQLite's files are made for its pages, and take no more than the largest at once.
constexpr sqlite3_int64 longest_write = 1 << 16;
// Of the kernel's cache, which reads and writes no less at once.
constexpr sqlite3_int64 cache_page_bytes = 1 << 12;

struct Bucket {
  u32 number = 0;
  u64 sum = 0;
};

u64 checksum_of(ByteView bytes) {
  return std::bit_cast<std::array<u64, 4>>(sha256({bytes}))[0];
}

u32 bucket_of(std::string_view key) {
  return checksum_of(bytes_of(key)) % bucket_count;
}

// SQLite's numbers are signed, and these must sort as the ids do.
u64 rowid_of_origins(TransferId first) {
  return first ^ u64 { 1 } << 63;
}

// A value's encoding, followed by its checksum.
struct Sealed {
  explicit Sealed(const auto& value) : bytes(encode(value)), checksum(checksum_of(bytes)) {
    append_encoded(bytes, checksum);
  }

  Bytes bytes;
  u64 checksum;
};

// The value and the checksum in the statement's second column, unless they are damaged.
template <class T>
std::optional<std::pair<T, u64>> unseal(sqlite3_stmt* statement) {
  const auto* start = static_cast<const u8*>(sqlite3_column_blob(statement, 1));
  const ByteView bytes(start, static_cast<std::size_t>(sqlite3_column_bytes(statement, 1)));
  if (bytes.size() < sizeof(u64)) return std::nullopt;
  const ByteView encoding = bytes.first(bytes.size() - sizeof(u64));
  const u64 checksum = checksum_of(encoding);
  if (decode<u64>(bytes.last(sizeof(u64))).value() != checksum) return std::nullopt;
  auto value = decode<T>(encoding);
  if (!value) return std::nullopt;
  return std::pair(std::move(*value), checksum);
}

}  // namespace

OutboxFile::OutboxFile(std::filesystem::path path, const Digest& ledger, GatewayId gateway)
    : path_(std::move(path)), record_{.ledger = ledger, .gateway = gateway}, bucket_sums_(bucket_count) {}

void OutboxFile::close() {
  for (const auto& [sql, statement] : std::exchange(statements_, {})) sqlite3_finalize(statement);
  // Leave a damaged file and its log as they were found.
  if (damage_ && handle_ != nullptr) sqlite3_db_config(handle_, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  if (!damage_ && !has_failed_) (void)execute("PRAGMA journal_mode = DELETE");
  sqlite3_close(std::exchange(handle_, nullptr));
}

Expected<OutboxContents> OutboxFile::open() {
  // SQLite gives a new log the mode of its database, but leaves that of an old one.
  KEELHOLD_TRY(make_private_file(path_));
  for (const char* suffix : {"-wal", "-journal", "-wal.of-another-outbox"}) {
    if (const std::string log = path_.string() + suffix; ::access(log.c_str(), F_OK) == 0)
      KEELHOLD_TRY(make_private_file(log));
  }
  if (sqlite3_open(path_.c_str(), &handle_) != SQLITE_OK) return last_error();
  has_failed_ = true;
  KEELHOLD_TRY(check_header());
  KEELHOLD_TRY(execute(settings));
  KEELHOLD_TRY(create_or_check_schema());
  const auto records = select<Record>("SELECT rowid, record FROM gateway");
  KEELHOLD_TRY(records);
  if (records->size() != 1) return damaged("its first record is missing");
  const Record& record = records->front().value;
  if (record.ledger != record_.ledger || record.gateway != record_.gateway) {
    return failure("{} is the outbox of another gateway or cluster", path_.string());
  }
  record_ = record;

  OutboxContents contents{.next_id = record_.next_id, .state = record_.state};
  u64 total = 0;
  const auto transfers = select<Transfer>("SELECT rowid, record FROM transfers");
  KEELHOLD_TRY(transfers);
  for (const auto& [rowid, checksum, transfer] : *transfers) {
    if (rowid != transfer.id) return damaged("a transfer is filed under another id");
    contents.transfers.push_back(transfer);
    transfer_checksums_[transfer.id] = checksum;
    total += checksum;
  }
  std::ranges::sort(contents.transfers, {}, &Transfer::id);
  const auto pinned = select<TransferId>("SELECT rowid, record FROM pinned");
  KEELHOLD_TRY(pinned);
  for (const Row<TransferId>& row : *pinned) {
    pinned_.insert(row.value);
    total += row.checksum;
  }
  const auto buckets = select<Bucket>("SELECT rowid, record FROM buckets");
  KEELHOLD_TRY(buckets);
  for (const auto& [rowid, checksum, bucket] : *buckets) {
    if (rowid != bucket.number || rowid >= bucket_count)
      return damaged("a sum is filed under another number");
    bucket_sums_[bucket.number] = bucket.sum;
    total += bucket.sum;
  }
  const auto newest = select<Origins>("SELECT rowid, record FROM origins ORDER BY rowid DESC LIMIT 1");
  KEELHOLD_TRY(newest);
  if (total != record_.total || (newest->empty() ? 0 : newest->front().checksum) != record_.newest_origins)
    return damaged("rows are missing, or out of date");
  if (::access(damage_note().c_str(), F_OK) == 0 || errno != ENOENT) {
    KEELHOLD_TRY(check_everything());
    ::unlink(damage_note().c_str());
  }
  // Or the log would grow into the bad sector, and every commit would fail there.
  if (has_unreadable_log_) KEELHOLD_TRY(execute("PRAGMA wal_checkpoint(TRUNCATE)"));
  has_failed_ = false;
  return contents;
}

// All that opening leaves to later reads and commits.
Expected<> OutboxFile::check_everything() {
  KEELHOLD_TRY(run("PRAGMA integrity_check(1)", 0, {}, [this](sqlite3_stmt* row) -> Expected<> {
    const bool has_read_failed = errno == EIO;
    const auto* said = reinterpret_cast<const char*>(sqlite3_column_text(row, 0));
    if (said != nullptr && std::string_view(said) == "ok") return {};
    if (has_read_failed) return failure("outbox {}: a read failed. Check its disk", path_.string());
    return damaged("its pages do not fit together");
  }));
  for (u32 bucket = 0; bucket < bucket_count; ++bucket) KEELHOLD_TRY(read_bucket(bucket));
  return run("SELECT rowid, record FROM origins", 0, {}, [this](sqlite3_stmt* statement) -> Expected<> {
    const auto row = unseal<Origins>(statement);
    const auto rowid = static_cast<u64>(sqlite3_column_int64(statement, 0));
    if (row && !row->first.saved.empty() && rowid == rowid_of_origins(row->first.saved.front().id)) return {};
    return damaged("a row of origins is wrong");
  });
}

// Through SQLite's own descriptor, since closing another would drop this process's locks.
Expected<> OutboxFile::check_header() {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(handle_, "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file));
  if (file == nullptr || file->pMethods == nullptr ||
      file->pMethods->xLock(file, SQLITE_LOCK_SHARED) != SQLITE_OK)
    return failure("outbox {} is locked: check that no other process has it open", path_.string());
  const std::unique_ptr<sqlite3_file, void (*)(sqlite3_file*)> unlock(
      file, [](sqlite3_file* locked) { locked->pMethods->xUnlock(locked, SQLITE_LOCK_NONE); });
  std::array<u8, 2> mode{};
  const int status = file->pMethods->xRead(file, mode.data(), mode.size(), mode_offset);
  if (status == SQLITE_IOERR_SHORT_READ) return {};
  if (status != SQLITE_OK) return failure("outbox {}: a read failed. Check its disk", path_.string());
  if (mode == wal_mode) return write_log_again();
  // A power cut in the very first commit leaves a journal, with which SQLite undoes it.
  std::error_code ignored;
  if (mode != rollback_mode && !std::filesystem::exists(path_.string() + "-journal", ignored))
    return damaged("its header is wrong");
  const std::string log = path_.string() + "-wal";
  if (::rename(log.c_str(), (log + ".of-another-outbox").c_str()) != 0 && errno != ENOENT)
    return system_failure("cannot set aside", log);
  return {};
}

// A commit whose sync failed can still be read, but no later sync writes it. A power cut would then end the
// log there, and take every later commit with it.
//
// A page that cannot be read is not in the cache, so it is no such commit. It may lie beyond the log's end.
// If it does not, SQLite's own read fails.
Expected<> OutboxFile::write_log_again() {
  const char* name = sqlite3_filename_wal(sqlite3_db_filename(handle_, "main"));
  if (::access(name, F_OK) != 0 && errno == ENOENT) return {};
  sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
  std::vector<std::max_align_t> room(static_cast<std::size_t>(vfs->szOsFile) / sizeof(std::max_align_t) + 1);
  auto* log = reinterpret_cast<sqlite3_file*>(room.data());
  int status = vfs->xOpen(vfs, name, log, SQLITE_OPEN_READWRITE | SQLITE_OPEN_WAL, nullptr);
  sqlite3_int64 size = 0;
  if (status == SQLITE_OK) status = log->pMethods->xFileSize(log, &size);
  Bytes part(longest_write);
  const auto write_again = [&](sqlite3_int64 at, sqlite3_int64 most) {
    const auto count = static_cast<int>(std::min(size - at, most));
    if (log->pMethods->xRead(log, part.data(), count, at) != SQLITE_OK) return false;
    status = log->pMethods->xWrite(log, part.data(), count, at);
    return true;
  };
  for (sqlite3_int64 at = 0; status == SQLITE_OK && at < size; at += longest_write) {
    if (write_again(at, longest_write)) continue;
    const sqlite3_int64 end = std::min(size, at + longest_write);
    for (sqlite3_int64 page = at; status == SQLITE_OK && page < end; page += cache_page_bytes) {
      if (write_again(page, cache_page_bytes)) continue;
      if (errno != EIO) status = SQLITE_IOERR_READ;
      has_unreadable_log_ = true;
    }
  }
  if (status == SQLITE_OK) status = log->pMethods->xSync(log, SQLITE_SYNC_FULL);
  if (log->pMethods != nullptr) log->pMethods->xClose(log);
  if (status == SQLITE_OK) return {};
  return failure("outbox {}: {}. Check its disk and its owner", path_.string(), sqlite3_errstr(status));
}

Expected<> OutboxFile::create_or_check_schema() {
  KEELHOLD_TRY(execute("BEGIN IMMEDIATE"));
  std::string found = "\n";
  KEELHOLD_TRY(run("SELECT sql FROM sqlite_schema ORDER BY rowid", 0, {}, [&](sqlite3_stmt* row) {
    const auto* sql = reinterpret_cast<const char*>(sqlite3_column_text(row, 0));
    found += fmt::format("  {};\n", sql != nullptr ? sql : "");
    return Expected<>();
  }));
  const bool is_empty = found == "\n";
  if (!is_empty && found != schema) return damaged("its tables are not an outbox's");
  if (is_empty) {
    KEELHOLD_TRY(execute(schema));
    KEELHOLD_TRY(write_record());
  }
  return execute("COMMIT");
}

Expected<> OutboxFile::commit(const Changes& changes) {
  // The sums in memory may be ahead of the file, and must never be written.
  if (has_failed_) return failure("outbox {} failed earlier", path_.string());
  auto written = write(changes);
  has_failed_ = !written;
  return written;
}

Expected<> OutboxFile::write(const Changes& changes) {
  KEELHOLD_TRY(execute("BEGIN"));
  if (changes.state) record_.state = *changes.state;
  record_.running_time += changes.running_time;
  for (const Keyed& keyed : changes.keys) {
    for (const Transfer& transfer : keyed.transfers) {
      if (keyed.saved == never) KEELHOLD_TRY(pin(transfer.id));
    }
  }
  Origins origins{record_.running_time};
  for (const Transfer& transfer : changes.to_save) {
    if (transfer_checksums_.contains(transfer.id)) continue;
    const Sealed row(transfer);
    KEELHOLD_TRY(run("INSERT INTO transfers VALUES (?1, ?2)", transfer.id, row.bytes));
    transfer_checksums_[transfer.id] = row.checksum;
    record_.total += row.checksum;
    if (transfer.id < record_.next_id) continue;  // it is held again
    record_.next_id = transfer.id + 1;
    origins.saved.push_back({transfer.id, transfer.origin});
  }
  if (!origins.saved.empty()) KEELHOLD_TRY(add_origins(origins));
  for (const TransferId id : changes.to_forget) {
    KEELHOLD_TRY(run("DELETE FROM transfers WHERE id = ?1", id));
    if (const auto row = transfer_checksums_.extract(id)) record_.total -= row.mapped();
  }
  for (Keyed keyed : changes.keys) {
    keyed.running_time = record_.running_time;
    const Sealed row(keyed);
    const u32 bucket = bucket_of(keyed.key);
    KEELHOLD_TRY(run("INSERT INTO keys VALUES (?1, ?2)", bucket, row.bytes));
    KEELHOLD_TRY(add_to_bucket(bucket, row.checksum));
    // A damaged old key stops later payments. These ones have been checked, and may go ahead.
    if (auto expired = expire_two_keys(changes.oldest_kept); !expired && !damage_) return expired;
  }
  KEELHOLD_TRY(write_record());
  return execute("COMMIT");
}

Expected<> OutboxFile::write_record() {
  return run("REPLACE INTO gateway VALUES (?1, ?2)", 1, Sealed(record_).bytes);
}

Expected<> OutboxFile::add_to_bucket(u32 bucket, u64 checksum) {
  record_.total += checksum;
  bucket_sums_[bucket] += checksum;
  return run("REPLACE INTO buckets VALUES (?1, ?2)", bucket,
             Sealed(Bucket{bucket, bucket_sums_[bucket]}).bytes);
}

Expected<> OutboxFile::pin(TransferId id) {
  if (!pinned_.insert(id).second) return {};
  const Sealed row(id);
  record_.total += row.checksum;
  return run("INSERT INTO pinned VALUES (?1, ?2)", id, row.bytes);
}

Expected<> OutboxFile::add_origins(const Origins& origins) {
  const Sealed row(origins);
  record_.newest_origins = row.checksum;
  KEELHOLD_TRY(
      run("INSERT INTO origins VALUES (?1, ?2)", rowid_of_origins(origins.saved.front().id), row.bytes));
  // As with keys, damage in an old row stops only later payments.
  if (auto expired = expire_two_origins(); !expired && !damage_) return expired;
  return {};
}

// `recover` may lose the last payments, and make an earlier one the ledger's last again. So origins go only
// when a later transfer has had its own verdict, and is as old as an expired key.
Expected<> OutboxFile::expire_two_origins() {
  const auto next =
      select<Origins>("SELECT rowid, record FROM origins WHERE rowid > ?1 ORDER BY rowid LIMIT 2",
                      rowid_of_origins(origins_examined_));
  KEELHOLD_TRY(next);
  for (const auto& [rowid, checksum, origins] : *next) {
    if (origins.saved.empty() || rowid != rowid_of_origins(origins.saved.front().id))
      return damaged("origins are filed under another id");
    if (record_.running_time - origins.running_time < key_lifetime) break;
    origins_examined_ = origins.saved.front().id;
    if (!is_needed(origins_examined_)) KEELHOLD_TRY(run("DELETE FROM origins WHERE rowid < ?1", rowid));
  }
  return {};
}

Expected<bool> OutboxFile::has_saved(TransferId id, Origin origin) {
  const auto rows =
      select<Origins>("SELECT rowid, record FROM origins WHERE rowid <= ?1 ORDER BY rowid DESC LIMIT 1",
                      rowid_of_origins(id));
  KEELHOLD_TRY(rows);
  return !rows->empty() && std::ranges::count(rows->front().value.saved, SavedOrigin{id, origin}) > 0;
}

// It waits, or was held.
bool OutboxFile::is_needed(TransferId id) const {
  return transfer_checksums_.contains(id) || pinned_.contains(id);
}

bool OutboxFile::is_needed(const Keyed& keyed) const {
  return std::ranges::any_of(keyed.transfers, [this](const Transfer& one) { return is_needed(one.id); });
}

// Run for each new key, so that the file stops growing and no commit takes long.
Expected<> OutboxFile::expire_two_keys(Time oldest_kept) {
  const auto oldest = select<Keyed>("SELECT rowid, record FROM keys ORDER BY rowid LIMIT 2");
  KEELHOLD_TRY(oldest);
  for (const auto& [rowid, checksum, keyed] : *oldest) {
    // Every clock may be wrong together, the ledger's too.
    const bool is_old =
        keyed.saved < oldest_kept && record_.running_time - keyed.running_time >= key_lifetime;
    if (keyed.saved != never && !is_old) continue;
    if (keyed.saved == never || is_needed(keyed)) {
      // To the end of the queue, or two of these would stop all others from expiring.
      KEELHOLD_TRY(run("UPDATE keys SET rowid = (SELECT max(rowid) + 1 FROM keys) WHERE rowid = ?1", rowid));
      continue;
    }
    KEELHOLD_TRY(run("DELETE FROM keys WHERE rowid = ?1", rowid));
    KEELHOLD_TRY(add_to_bucket(bucket_of(keyed.key), -checksum));
  }
  return {};
}

Expected<std::vector<OutboxFile::Row<OutboxFile::Keyed>>> OutboxFile::read_bucket(u32 bucket) {
  auto rows = select<Keyed>("SELECT rowid, record FROM keys WHERE bucket = ?1", bucket);
  KEELHOLD_TRY(rows);
  u64 sum = 0;
  for (const Row<Keyed>& row : *rows) sum += row.checksum;
  if (sum != bucket_sums_[bucket]) return damaged("an idempotency key is missing");
  return rows;
}

Expected<std::vector<Transfer>> OutboxFile::find(std::string_view key) {
  auto rows = read_bucket(bucket_of(key));
  KEELHOLD_TRY(rows);
  for (Row<Keyed>& row : *rows) {
    if (row.value.key == key) return std::move(row.value.transfers);
  }
  return {};
}

Expected<std::vector<std::vector<Transfer>>> OutboxFile::find_with(const std::set<TransferId>& ids) {
  std::vector<std::vector<Transfer>> found;
  u64 sum = 0;
  KEELHOLD_TRY(run("SELECT rowid, record FROM keys", 0, {}, [&](sqlite3_stmt* statement) -> Expected<> {
    auto row = unseal<Keyed>(statement);
    if (!row) return damaged("a row does not match its checksum");
    sum += row->second;
    if (std::ranges::any_of(row->first.transfers, [&](const Transfer& one) { return ids.contains(one.id); }))
      found.push_back(std::move(row->first.transfers));
    return {};
  }));
  if (sum != std::reduce(bucket_sums_.begin(), bucket_sums_.end()))
    return damaged("an idempotency key is missing");
  return found;
}

Expected<> OutboxFile::remove_those_with_keys(std::set<TransferId>& ids) {
  if (ids.empty()) return {};
  const auto read = run("SELECT rowid, record FROM keys ORDER BY rowid DESC", 0, {},
                        [&](sqlite3_stmt* statement) -> Expected<> {
                          const auto row = unseal<Keyed>(statement);
                          if (!row) return damaged("a row does not match its checksum");
                          for (const Transfer& keyed : row->first.transfers) ids.erase(keyed.id);
                          if (ids.empty()) return failure("there is no need to read on");
                          return {};
                        });
  return ids.empty() ? Expected<>() : read;
}

Expected<> OutboxFile::execute(const char* sql) {
  if (handle_ == nullptr) return failure("outbox {} is closed", path_.string());
  errno = 0;
  if (sqlite3_exec(handle_, sql, nullptr, nullptr, nullptr) != SQLITE_OK) return last_error();
  return {};
}

Expected<> OutboxFile::run(const char* sql, u64 number, ByteView blob,
                           const std::function<Expected<>(sqlite3_stmt*)>& on_row) {
  if (handle_ == nullptr) return failure("outbox {} is closed", path_.string());
  errno = 0;
  sqlite3_stmt*& statement = statements_[sql];
  if (statement == nullptr && sqlite3_prepare_v2(handle_, sql, -1, &statement, nullptr) != SQLITE_OK)
    return last_error();
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> reset(statement, sqlite3_reset);
  if (sqlite3_bind_parameter_count(statement) > 0)
    sqlite3_bind_int64(statement, 1, static_cast<sqlite3_int64>(number));
  if (!blob.empty()) sqlite3_bind_blob64(statement, 2, blob.data(), blob.size(), SQLITE_STATIC);
  for (int status = 0; (status = sqlite3_step(statement)) != SQLITE_DONE;) {
    if (status != SQLITE_ROW) return last_error();
    if (on_row) KEELHOLD_TRY(on_row(statement));
  }
  return {};
}

template <class T>
Expected<std::vector<OutboxFile::Row<T>>> OutboxFile::select(const char* sql, u64 number) {
  std::vector<Row<T>> rows;
  KEELHOLD_TRY(run(sql, number, {}, [&](sqlite3_stmt* statement) -> Expected<> {
    auto row = unseal<T>(statement);
    if (!row) return damaged("a row does not match its checksum");
    rows.push_back(
        {static_cast<u64>(sqlite3_column_int64(statement, 0)), row->second, std::move(row->first)});
    return {};
  }));
  return rows;
}

tl::unexpected<Error> OutboxFile::last_error() {
  // SQLite reports EIO from a read as a corrupt database.
  const bool has_read_failed = errno == EIO && sqlite3_errcode(handle_) != SQLITE_IOERR;
  const std::string said = sqlite3_errmsg(handle_);
  constexpr std::array signs_of_damage{SQLITE_CORRUPT, SQLITE_NOTADB, SQLITE_ERROR,   SQLITE_CONSTRAINT,
                                       SQLITE_TOOBIG,  SQLITE_SCHEMA, SQLITE_MISMATCH};
  if (!has_read_failed && std::ranges::count(signs_of_damage, sqlite3_errcode(handle_)) > 0)
    return damaged(said);
  return failure("outbox {}: {}. Check its disk and its owner, and that no other process has it open",
                 path_.string(), has_read_failed ? "a read failed" : said);
}

tl::unexpected<Error> OutboxFile::damaged(std::string_view how) {
  const bool is_first = !damage_;
  damage_ = Error{fmt::format("outbox {} is damaged ({}). {}", path_.string(), how, without_a_good_outbox)};
  if (is_first && !store_file(damage_note(), {}, Readers::owner))
    damage_->message += ". The damage could not be noted on the disk, so do not start this outbox again";
  return tl::unexpected(*damage_);
}

}  // namespace keelhold
