#include "gateway/old_outbox.hpp"

#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <set>

#include "base/files.hpp"
#include "os/descriptor.hpp"

namespace keelhold {
namespace {

// The constants and records of 607c68a6.
constexpr u32 bucket_count = 1 << 18;

struct GatewayRecord {
  Digest ledger{};
  GatewayId gateway = 0;
  TransferId next_id = 0;
  OldAdmission admission;
  TransferId held_below = 0;
  u64 total = 0;
  Duration running_time{};
  u64 newest_origins = 0;  // that row's checksum
};

struct BucketRecord {
  u32 number = 0;
  u64 sum = 0;
};

struct KeyRecord {
  std::string key;
  Time saved;
  std::vector<OldTransfer> transfers;
  Duration running_time{};
};

struct OriginsRecord {
  Duration running_time{};
  std::vector<OldOutbox::LastPayment> saved;
};

// In SQLite's header.
constexpr off_t journal_mode_offset = 18;
constexpr u8 wal_mode = 2;

u64 checksum_of(ByteView bytes) {
  return std::bit_cast<std::array<u64, 4>>(sha256({bytes}))[0];
}

// No caller's key had a space, so the outbox used such keys for its own notes.
bool is_note(std::string_view key) {
  return key.find(' ') != std::string_view::npos;
}

std::string uri_of(const std::filesystem::path& file, std::string_view query) {
  std::string uri = "file:";
  for (const char byte : file.native()) uri += fmt::format("%{:02x}", static_cast<u8>(byte));
  return fmt::format("{}?{}", uri, query);
}

}  // namespace

OldOutbox::OldOutbox(std::filesystem::path file)
    : file_(std::move(file)), database_(nullptr, sqlite3_close) {}

Expected<OldOutbox> OldOutbox::open(const std::filesystem::path& file, const Digest& ledger, GatewayId book,
                                    const LastPayment& last) {
  OldOutbox outbox(file);
  KEELHOLD_TRY(outbox.connect());
  KEELHOLD_TRY(outbox.check_totals(ledger, book));
  if (last.id != 0) KEELHOLD_TRY(outbox.check_has(last));
  KEELHOLD_TRY(outbox.load_unfinished(last.id));
  return outbox;
}

// A gateway that was killed has left its last commits in a `-wal` file. One that stopped took the file out of
// WAL mode, so a `-wal` file beside that is another outbox's, and `immutable` has SQLite ignore it.
Expected<> OldOutbox::connect() {
  const Descriptor file(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return failure("the old outbox {} is missing", file_.string());
  u8 mode = 0;
  if (!file || ::pread(file.get(), &mode, 1, journal_mode_offset) < 0)
    return unreadable(system_failure("cannot read", file_.native()));
  const std::string log = file_.string() + "-wal";
  const bool has_log = mode == wal_mode && (::access(log.c_str(), F_OK) == 0 || errno != ENOENT);
  sqlite3* database = nullptr;
  const int status = sqlite3_open_v2(uri_of(file_, has_log ? "vfs=unix-none" : "immutable=1").c_str(),
                                     &database, SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, nullptr);
  database_.reset(database);
  // In exclusive mode SQLite keeps the log's index in memory, and not in a third file.
  if (status != SQLITE_OK ||
      sqlite3_db_config(database, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr) != SQLITE_OK ||
      sqlite3_exec(database, "PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON", nullptr, nullptr,
                   nullptr) != SQLITE_OK)
    return last_error();
  return {};
}

Expected<> OldOutbox::check_totals(const Digest& ledger, GatewayId book) {
  Expected<GatewayRecord> record = failure("it is missing");
  KEELHOLD_TRY(select("SELECT record FROM gateway", 0, [&](ByteView value, u64 /*checksum*/) {
    record = decode<GatewayRecord>(value);
    return Expected<>();
  }));
  if (!record) return damaged("its first record is missing");
  if (record->ledger != ledger || record->gateway != book)
    return failure("{} is the outbox of another gateway or cluster", file_.string());
  admission_ = record->admission;
  held_below_ = record->held_below;
  next_id_ = record->next_id;
  u64 total = 0;
  u64 newest_origins = 0;
  const auto adding_to = [](u64& sum) {
    return [&sum](ByteView /*value*/, u64 checksum) {
      sum += checksum;
      return Expected<>();
    };
  };
  KEELHOLD_TRY(
      select("SELECT record FROM transfers UNION ALL SELECT record FROM pinned", 0, adding_to(total)));
  KEELHOLD_TRY(
      select("SELECT record FROM origins ORDER BY rowid DESC LIMIT 1", 0, adding_to(newest_origins)));
  KEELHOLD_TRY(select("SELECT record FROM buckets", 0, [&](ByteView value, u64 /*checksum*/) -> Expected<> {
    const auto bucket = decode<BucketRecord>(value);
    if (!bucket || !bucket_sums_.emplace(bucket->number, bucket->sum).second)
      return damaged("a bucket's sum is wrong");
    total += bucket->sum;
    return {};
  }));
  if (total != record->total || newest_origins != record->newest_origins)
    return damaged("rows are missing, or out of date");
  return {};
}

// Each row has the origins that one commit took in, under the first id with its highest bit flipped.
Expected<> OldOutbox::check_has(const LastPayment& last) const {
  bool is_there = false;
  const auto search = [&](ByteView value, u64 /*checksum*/) {
    for (const LastPayment& saved : decode<OriginsRecord>(value).value_or(OriginsRecord{}).saved)
      is_there = is_there || (saved.id == last.id && saved.origin == last.origin);
    return Expected<>();
  };
  KEELHOLD_TRY(select("SELECT record FROM origins WHERE rowid <= ?1 ORDER BY rowid DESC LIMIT 1",
                      last.id ^ (u64{1} << 63), search));
  if (is_there) return {};
  return failure("the old outbox {} lacks the book's payment with id {}, so a retry could pay again",
                 file_.string(), last.id);
}

Expected<std::optional<OldKey>> OldOutbox::find(std::string_view key) const {
  if (is_note(key)) return std::nullopt;
  const auto first = transfers_under(key);
  KEELHOLD_TRY(first);
  if (first->empty()) return std::nullopt;
  OldKey found{.admission = admission_, .held_below = held_below_};
  for (const OldTransfer& transfer : *first) {
    auto releases = releases_from(transfer);
    KEELHOLD_TRY(releases);
    found.transfers.push_back(std::move(*releases));
  }
  return found;
}

std::optional<OldRecord> OldOutbox::trace(TransferId id) const {
  const auto known = unfinished_by_id_.find(id);
  return known != unfinished_by_id_.end() ? std::optional(unfinished_[known->second]) : std::nullopt;
}

Expected<> OldOutbox::add_unfinished(const OldTransfer& transfer) {
  if (unfinished_by_id_.contains(transfer.id)) return {};
  auto releases = releases_around(transfer);
  KEELHOLD_TRY(releases);
  for (const OldTransfer& release : *releases) unfinished_by_id_[release.id] = unfinished_.size();
  unfinished_.push_back({std::move(*releases)});
  return {};
}

// Keys are not indexed by id, so this reads them all, unless none can be unfinished.
Expected<> OldOutbox::load_unfinished(TransferId last_payment) {
  KEELHOLD_TRY(select("SELECT record FROM transfers", 0, [&](ByteView value, u64 /*checksum*/) -> Expected<> {
    const auto transfer = decode<OldTransfer>(value);
    return transfer ? add_unfinished(*transfer) : damaged("a transfer's row is malformed");
  }));
  std::set<TransferId> once_held;
  KEELHOLD_TRY(select("SELECT record FROM pinned", 0, [&](ByteView value, u64 /*checksum*/) {
    return decode<TransferId>(value).map([&](TransferId id) { once_held.insert(id); });
  }));
  if (unfinished_.empty() && once_held.empty() && next_id_ <= last_payment + 1) return {};
  return select("SELECT record FROM keys", 0, [&](ByteView value, u64 /*checksum*/) -> Expected<> {
    const auto record = decode<KeyRecord>(value);
    if (!record) return damaged("a key's row is malformed");
    for (std::size_t index = 0; index < record->transfers.size(); ++index) {
      const OldTransfer& transfer = record->transfers[index];
      if (transfer.id > last_payment || once_held.contains(transfer.id))
        KEELHOLD_TRY(add_unfinished(transfer));
      const auto known = unfinished_by_id_.find(transfer.id);
      if (known == unfinished_by_id_.end() || is_note(record->key)) continue;
      unfinished_[known->second].key = record->key;
      unfinished_[known->second].index = index;
    }
    return {};
  });
}

Expected<std::vector<OldTransfer>> OldOutbox::releases_from(const OldTransfer& first) const {
  for (std::vector releases{first};;) {
    const auto release = transfers_under(fmt::format("release of {}", releases.back().id));
    KEELHOLD_TRY(release);
    if (release->empty()) return releases;
    if (release->front().id <= releases.back().id) return damaged("a release goes back to an earlier id");
    releases.push_back(release->front());
  }
}

Expected<std::vector<OldTransfer>> OldOutbox::releases_around(OldTransfer any) const {
  while (true) {
    const auto replaced = transfers_under(fmt::format("replaced by {}", any.id));
    KEELHOLD_TRY(replaced);
    if (replaced->empty()) return releases_from(any);
    if (replaced->front().id >= any.id) return damaged("a release goes back to an earlier id");
    any = replaced->front();
  }
}

Expected<std::vector<OldTransfer>> OldOutbox::transfers_under(std::string_view key) const {
  const auto bucket = static_cast<u32>(checksum_of(bytes_of(key)) % bucket_count);
  std::vector<OldTransfer> transfers;
  u64 sum = 0;
  const auto take = [&](ByteView value, u64 checksum) -> Expected<> {
    auto record = decode<KeyRecord>(value);
    if (!record) return damaged("a key's row is malformed");
    if (record->key == key && transfers.empty()) transfers = std::move(record->transfers);
    sum += checksum;
    return {};
  };
  KEELHOLD_TRY(select("SELECT record FROM keys WHERE bucket = ?1", bucket, take));
  const auto known = bucket_sums_.find(bucket);
  if (sum != (known != bucket_sums_.end() ? known->second : 0))
    return damaged("an idempotency key is missing");
  return transfers;
}

Expected<> OldOutbox::select(const char* sql, u64 number, const Visitor& visit) const {
  errno = 0;
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v2(database_.get(), sql, -1, &statement, nullptr) != SQLITE_OK) return last_error();
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> owner(statement, sqlite3_finalize);
  if (sqlite3_bind_parameter_count(statement) > 0)
    sqlite3_bind_int64(statement, 1, static_cast<sqlite3_int64>(number));
  for (int status = sqlite3_step(statement); status != SQLITE_DONE; status = sqlite3_step(statement)) {
    if (status != SQLITE_ROW) return last_error();
    const auto* start = static_cast<const u8*>(sqlite3_column_blob(statement, 0));
    const ByteView row(start, static_cast<std::size_t>(sqlite3_column_bytes(statement, 0)));
    const ByteView value = row.first(row.size() - std::min(row.size(), sizeof(u64)));
    const u64 checksum = checksum_of(value);
    if (decode<u64>(row.subspan(value.size())) != checksum)
      return damaged("a row does not match its checksum");
    KEELHOLD_TRY(visit(value, checksum));
  }
  return {};
}

tl::unexpected<Error> OldOutbox::last_error() const {
  // SQLite reports EIO from a read as a corrupt database.
  const bool has_read_failed = errno == EIO;
  const int code = sqlite3_errcode(database_.get());
  const std::string said = sqlite3_errmsg(database_.get());
  if (!has_read_failed && (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR))
    return damaged(said);
  return unreadable(failure("cannot read the old outbox {}: {}", file_.string(), said));
}

tl::unexpected<Error> OldOutbox::damaged(std::string_view how) const {
  return failure("the old outbox {} is damaged: {}", file_.string(), how);
}

}  // namespace keelhold
