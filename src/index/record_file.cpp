#include "index/record_file.hpp"

#include <sodium.h>
#include <sqlite3.h>
#include <zstd.h>

#include "base/files.hpp"
#include "os/private_files.hpp"

namespace keelhold {
namespace {

constexpr std::size_t checksum_bytes = 16;
constexpr std::size_t max_record_bytes = 16 * mib;
// It holds the salt of all the others.
constexpr RecordFile::Number first_record = 0;
// For another process's commit.
constexpr int busy_timeout_ms = 10'000;

}  // namespace

RecordFile::RecordFile(std::filesystem::path path)
    : path_(std::move(path)), database_(nullptr, sqlite3_close_v2), select_(nullptr, sqlite3_finalize) {}

Expected<std::shared_ptr<RecordFile>> RecordFile::open(const std::filesystem::path& path,
                                                       const Digest& owner) {
  if (const auto made = make_private_file(path); !made) return unreadable(tl::unexpected(made.error()));
  std::shared_ptr<RecordFile> file(new RecordFile(path));
  KEELHOLD_TRY(file->connect(owner));
  return file;
}

// With a rollback journal, since a write-ahead log is mapped into memory, where a disk's error is a signal.
Expected<> RecordFile::connect(const Digest& owner) {
  sqlite3* database = nullptr;
  const int status = sqlite3_open_v2(std::filesystem::absolute(path_).c_str(), &database,
                                     SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  database_.reset(database);
  if (status != SQLITE_OK) return last_error();
  sqlite3_busy_timeout(database, busy_timeout_ms);
  sqlite3_limit(database, SQLITE_LIMIT_LENGTH, max_record_bytes);
  KEELHOLD_TRY(
      execute("PRAGMA page_size = 8192; PRAGMA synchronous = NORMAL; PRAGMA cell_size_check = ON;"
              "CREATE TABLE IF NOT EXISTS records (number INTEGER PRIMARY KEY, record BLOB NOT NULL)"));
  auto statement = prepare("SELECT record FROM records WHERE number = ?");
  KEELHOLD_TRY(statement);
  select_ = std::move(*statement);

  salt_ = owner;
  Digest salt;
  randombytes_buf(salt.data(), salt.size());
  KEELHOLD_TRY(insert("INSERT OR IGNORE INTO records VALUES (?, ?)",
                      std::array{Record{first_record, sealed(first_record, salt)}}));
  const auto stored = read(first_record);
  if (is_unreadable(stored)) return tl::unexpected(stored.error());
  if (!stored) return useless("is damaged, or was made for another cluster or by another release");
  salt_ = sha256({owner, *stored});
  return {};
}

void RecordFile::remove(const std::filesystem::path& path) {
  std::error_code next_open_tells;
  std::filesystem::remove(path.native() + "-journal", next_open_tells);
  std::filesystem::remove(path, next_open_tells);
}

void RecordFile::discard() {
  const std::scoped_lock lock(mutex_);
  if (!has_moved()) remove(path_);
}

Expected<RecordFile::Number> RecordFile::last() {
  const std::scoped_lock lock(mutex_);
  const auto statement = prepare("SELECT max(number) FROM records");
  KEELHOLD_TRY(statement);
  if (sqlite3_step(statement->get()) != SQLITE_ROW) return last_error();
  return std::max<Number>(sqlite3_column_int64(statement->get(), 0), 0);
}

Expected<Bytes> RecordFile::read(Number number) {
  const auto row = select(number);
  KEELHOLD_TRY(row);
  const ByteView packed = ByteView(*row).subspan(std::min(row->size(), checksum_bytes));
  const Digest expected = checksum(number, packed);
  const auto size = ZSTD_getFrameContentSize(packed.data(), packed.size());
  if (size > max_record_bytes || !std::equal(row->begin(), row->begin() + checksum_bytes, expected.begin()))
    return useless(fmt::format("has a damaged record, number {}", number));
  Bytes contents(size);
  if (ZSTD_decompress(contents.data(), contents.size(), packed.data(), packed.size()) != size)
    return useless(fmt::format("has a malformed record, number {}", number));
  return contents;
}

Expected<Bytes> RecordFile::select(Number number) {
  const std::scoped_lock lock(mutex_);
  if (has_moved()) return useless("was deleted or replaced");
  const Statement in_use(select_.get(), sqlite3_reset);
  sqlite3_bind_int64(in_use.get(), 1, number);
  const int status = sqlite3_step(in_use.get());
  if (status == SQLITE_DONE) return useless(fmt::format("lacks record number {}", number));
  if (status != SQLITE_ROW) return last_error();
  const auto* start = static_cast<const u8*>(sqlite3_column_blob(in_use.get(), 0));
  return Bytes(start, start + sqlite3_column_bytes(in_use.get(), 0));
}

Expected<> RecordFile::write(std::vector<Record> records) {
  for (auto& [number, contents] : records) contents = sealed(number, contents);
  const std::scoped_lock lock(mutex_);
  if (has_moved()) return useless("was deleted or replaced");
  KEELHOLD_TRY(execute("BEGIN IMMEDIATE"));
  auto written = insert("INSERT OR REPLACE INTO records VALUES (?, ?)", records).and_then([&] {
    return execute("COMMIT");
  });
  if (!written) sqlite3_exec(database_.get(), "ROLLBACK", nullptr, nullptr, nullptr);
  return written;
}

Expected<> RecordFile::insert(const char* sql, std::span<const Record> records) {
  const auto statement = prepare(sql);
  KEELHOLD_TRY(statement);
  for (const auto& [number, row] : records) {
    sqlite3_bind_int64(statement->get(), 1, number);
    sqlite3_bind_blob64(statement->get(), 2, row.data(), row.size(), SQLITE_STATIC);
    if (sqlite3_step(statement->get()) != SQLITE_DONE) return last_error();
    sqlite3_reset(statement->get());
  }
  return {};
}

Bytes RecordFile::sealed(Number number, ByteView contents) const {
  Bytes row(checksum_bytes + ZSTD_compressBound(contents.size()));
  const std::size_t size = ZSTD_compress(row.data() + checksum_bytes, row.size() - checksum_bytes,
                                         contents.data(), contents.size(), 1);
  KEELHOLD_ASSERT(ZSTD_isError(size) == 0);
  row.resize(checksum_bytes + size);
  std::copy_n(checksum(number, ByteView(row).subspan(checksum_bytes)).begin(), checksum_bytes, row.begin());
  return row;
}

Digest RecordFile::checksum(Number number, ByteView packed) const {
  return sha256({salt_, encode(number), packed});
}

Expected<RecordFile::Statement> RecordFile::prepare(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr) != SQLITE_OK) return last_error();
  return Statement(statement, sqlite3_finalize);
}

Expected<> RecordFile::execute(const char* sql) {
  if (sqlite3_exec(database_.get(), sql, nullptr, nullptr, nullptr) != SQLITE_OK) return last_error();
  return {};
}

// SQLite would take the journal of a new file by that name for this one's.
bool RecordFile::has_moved() {
  int has_moved = 0;
  sqlite3_file_control(database_.get(), "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
  return has_moved != 0;
}

tl::unexpected<Error> RecordFile::last_error() const {
  constexpr std::array passing{SQLITE_BUSY,  SQLITE_NOMEM,    SQLITE_FULL,
                               SQLITE_IOERR, SQLITE_CANTOPEN, SQLITE_PERM};
  const int code = sqlite3_errcode(database_.get());
  const int cause = sqlite3_extended_errcode(database_.get());
  const std::string said = sqlite3_errmsg(database_.get());
  // A damaged header can make a file read-only too.
  const bool is_protected = cause == SQLITE_READONLY_DIRECTORY;
  if (is_protected || (std::ranges::count(passing, code) > 0 && cause != SQLITE_IOERR_READ))
    return unreadable(failure("cannot use the index {}: {}", path_.string(), said));
  return useless(fmt::format("is damaged ({})", said));
}

tl::unexpected<Error> RecordFile::useless(std::string_view why) const {
  return failure("the index {} {}", path_.string(), why);
}

}  // namespace keelhold
