#include "gateway/old_outbox.hpp"

#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <set>

#include "base/files.hpp"
#include "os/descriptor.hpp"

namespace keelhold {
namespace {

// The records of format 1. SQLite checks neither its rows nor its indexes. So every row ends in a checksum,
// and the first record has the sum of them all.

struct GatewayRecord {
  Digest ledger{};
  GatewayId gateway = 0;
  TransferId next_id = 0;
  OldAdmission admission;
  TransferId held_below = 0;
  u64 total = 0;  // of the checksums in the tables `keys`, `transfers` and `pinned`
  Duration running_time{};
  u64 newest_origins = 0;  // that row's checksum
};

struct KeyRecord {
  std::string key;
  Time saved;
  std::vector<OldTransfer> transfers;
  Duration running_time{};

  // No caller's key had a space, so the outbox used such keys for its own notes.
  bool is_note() const { return key.find(' ') != std::string::npos; }
};

struct OriginsRecord {
  struct Saved {
    TransferId id = 0;
    u64 origin = 0;

    bool operator==(const Saved&) const = default;
  };

  Duration running_time{};
  std::vector<Saved> saved;
};

// In SQLite's header.
constexpr off_t journal_mode_offset = 18;
constexpr u8 wal_mode = 2;

std::string uri_of(const std::filesystem::path& file, std::string_view query) {
  std::string uri = "file:";
  for (const char byte : file.native()) uri += fmt::format("%{:02x}", static_cast<u8>(byte));
  return fmt::format("{}?{}", uri, query);
}

class OutboxScan {
 public:
  explicit OutboxScan(std::filesystem::path file) : file_(std::move(file)) {}

  // The keys are read twice, since a release may come before or after the key that it belongs to.
  Expected<std::vector<OldRecord>> run(const OutboxOwner& owner, const OnOldKey& take) {
    KEELHOLD_TRY(connect());
    KEELHOLD_TRY(read_small_tables(owner));
    if (owner.last_payment != 0) KEELHOLD_TRY(check_has_last_payment(owner));
    KEELHOLD_TRY(for_each_key([&](const KeyRecord& record) {
      if (record.is_note()) notes_.emplace(record.key, record.transfers.front());
      return Expected<>();
    }));
    const auto is_unfinished = [&](const OldTransfer& transfer) {
      return transfer.id > owner.last_payment || once_held_.contains(transfer.id);
    };
    for (const OldTransfer& transfer : awaited_) KEELHOLD_TRY(add_unfinished(transfer));
    for (const auto& [name, transfer] : notes_) {
      if (is_unfinished(transfer)) KEELHOLD_TRY(add_unfinished(transfer));
    }
    KEELHOLD_TRY(for_each_key([&](const KeyRecord& record) -> Expected<> {
      if (record.is_note()) return {};
      OldKey key{.admission = first_.admission, .held_below = first_.held_below};
      for (const OldTransfer& transfer : record.transfers) {
        if (is_unfinished(transfer)) KEELHOLD_TRY(add_unfinished(transfer));
        if (const auto known = unfinished_by_id_.find(transfer.id); known != unfinished_by_id_.end()) {
          unfinished_[known->second].key = record.key;
          unfinished_[known->second].index = key.transfers.size();
        }
        auto releases = releases_from(transfer);
        KEELHOLD_TRY(releases);
        key.transfers.push_back(std::move(*releases));
      }
      return take(record.key, std::move(key));
    }));
    return std::move(unfinished_);
  }

 private:
  // A gateway that stopped took the file out of WAL mode, so a `-wal` file beside that is another outbox's,
  // and `immutable` has SQLite ignore it.
  Expected<> connect() {
    const Descriptor file(::open(file_.c_str(), O_RDONLY | O_CLOEXEC));
    u8 mode = 0;
    if (!file || ::pread(file.get(), &mode, 1, journal_mode_offset) < 0)
      return unreadable(system_failure("cannot read", file_.native()));
    const bool has_log =
        mode == wal_mode && (::access(log_of_outbox(file_).c_str(), F_OK) == 0 || errno != ENOENT);
    sqlite3* database = nullptr;
    const int status = sqlite3_open_v2(uri_of(file_, has_log ? "vfs=unix-none" : "immutable=1").c_str(),
                                       &database, SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, nullptr);
    database_.reset(database);
    // In exclusive mode SQLite keeps the log's index in memory, and not in a third file.
    if (status != SQLITE_OK ||
        sqlite3_db_config(database, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr) != SQLITE_OK ||
        sqlite3_exec(database, "PRAGMA locking_mode = EXCLUSIVE; PRAGMA cell_size_check = ON", nullptr,
                     nullptr, nullptr) != SQLITE_OK)
      return last_error();
    return {};
  }

  Expected<> read_small_tables(const OutboxOwner& owner) {
    std::vector<GatewayRecord> first;
    KEELHOLD_TRY(load("SELECT record FROM gateway", first));
    if (first.empty()) return damaged("its first record is missing");
    first_ = first.back();
    if (first_.ledger != owner.ledger || first_.gateway != owner.book)
      return failure("{} is the outbox of another gateway or cluster", file_.string());
    std::vector<TransferId> pinned;
    std::vector<OriginsRecord> newest;
    const auto of_transfers = load("SELECT record FROM transfers", awaited_);
    KEELHOLD_TRY(of_transfers);
    const auto of_pinned = load("SELECT record FROM pinned", pinned);
    KEELHOLD_TRY(of_pinned);
    const auto of_origins = load("SELECT record FROM origins ORDER BY rowid DESC LIMIT 1", newest);
    KEELHOLD_TRY(of_origins);
    if (*of_origins != first_.newest_origins) return damaged("rows are missing, or out of date");
    once_held_ = {pinned.begin(), pinned.end()};
    sum_of_keys_ = first_.total - *of_transfers - *of_pinned;
    return {};
  }

  // Each row has the origins that one commit took in, under the first id with its highest bit flipped.
  Expected<> check_has_last_payment(const OutboxOwner& owner) const {
    const auto row = static_cast<sqlite3_int64>(owner.last_payment ^ (u64{1} << 63));
    std::vector<OriginsRecord> origins;
    KEELHOLD_TRY(
        load(fmt::format("SELECT record FROM origins WHERE rowid <= {} ORDER BY rowid DESC LIMIT 1", row),
             origins));
    const OriginsRecord::Saved last{owner.last_payment, owner.last_origin};
    if (!origins.empty() && std::ranges::count(origins.front().saved, last) > 0) return {};
    return failure("the old outbox {} lacks the book's payment with id {}, so a retry could pay again",
                   file_.string(), last.id);
  }

  Expected<> for_each_key(const std::function<Expected<>(const KeyRecord&)>& visit) const {
    const auto sum = select<KeyRecord>("SELECT record FROM keys", [&](const KeyRecord& record) {
      return record.transfers.empty() ? Expected<>() : visit(record);
    });
    KEELHOLD_TRY(sum);
    if (*sum != sum_of_keys_) return damaged("rows are missing, or out of date");
    return {};
  }

  const OldTransfer* note(std::string_view kind, TransferId id) const {
    const auto found = notes_.find(fmt::format("{} {}", kind, id));
    return found != notes_.end() ? &found->second : nullptr;
  }

  Expected<std::vector<OldTransfer>> releases_from(const OldTransfer& first) const {
    std::vector releases{first};
    while (const OldTransfer* release = note("release of", releases.back().id)) {
      if (release->id <= releases.back().id) return damaged("a release goes back to an earlier id");
      releases.push_back(*release);
    }
    return releases;
  }

  // Takes the payment under any of the ids that it has had.
  Expected<> add_unfinished(OldTransfer transfer) {
    if (unfinished_by_id_.contains(transfer.id)) return {};
    while (const OldTransfer* replaced = note("replaced by", transfer.id)) {
      if (replaced->id >= transfer.id) return damaged("a release goes back to an earlier id");
      transfer = *replaced;
    }
    auto releases = releases_from(transfer);
    KEELHOLD_TRY(releases);
    for (const OldTransfer& release : *releases) unfinished_by_id_[release.id] = unfinished_.size();
    unfinished_.push_back({std::move(*releases)});
    return {};
  }

  // `sql` yields one blob for each row. Both return the sum of the rows' checksums.

  template <class Record>
  Expected<u64> load(const std::string& sql, std::vector<Record>& records) const {
    return select<Record>(sql, [&](const Record& record) {
      records.push_back(record);
      return Expected<>();
    });
  }

  template <class Record>
  Expected<u64> select(const std::string& sql, const std::function<Expected<>(const Record&)>& visit) const {
    errno = 0;
    sqlite3_stmt* statement = nullptr;
    if (sqlite3_prepare_v2(database_.get(), sql.c_str(), -1, &statement, nullptr) != SQLITE_OK)
      return last_error();
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> owner(statement, sqlite3_finalize);
    u64 sum = 0;
    for (int status = sqlite3_step(statement); status != SQLITE_DONE; status = sqlite3_step(statement)) {
      if (status != SQLITE_ROW) return last_error();
      const auto* start = static_cast<const u8*>(sqlite3_column_blob(statement, 0));
      const ByteView row(start, static_cast<std::size_t>(sqlite3_column_bytes(statement, 0)));
      const ByteView value = row.first(row.size() - std::min(row.size(), sizeof(u64)));
      const u64 checksum = std::bit_cast<std::array<u64, 4>>(sha256({value}))[0];
      if (decode<u64>(row.subspan(value.size())) != checksum)
        return damaged("a row does not match its checksum");
      const auto record = decode<Record>(value);
      if (!record) return damaged("a row is malformed");
      KEELHOLD_TRY(visit(*record));
      sum += checksum;
    }
    return sum;
  }

  tl::unexpected<Error> last_error() const {
    // SQLite reports EIO from a read as a corrupt database.
    const bool has_read_failed = errno == EIO;
    const int code = sqlite3_errcode(database_.get());
    const std::string said = sqlite3_errmsg(database_.get());
    if (!has_read_failed && (code == SQLITE_CORRUPT || code == SQLITE_NOTADB || code == SQLITE_ERROR))
      return damaged(said);
    return unreadable(failure("cannot read the old outbox {}: {}", file_.string(), said));
  }

  tl::unexpected<Error> damaged(std::string_view how) const {
    return failure("the old outbox {} is damaged: {}", file_.string(), how);
  }

  std::filesystem::path file_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_{nullptr, sqlite3_close};
  GatewayRecord first_;
  u64 sum_of_keys_ = 0;
  std::vector<OldTransfer> awaited_;
  std::set<TransferId> once_held_;
  std::map<std::string, OldTransfer> notes_;
  std::vector<OldRecord> unfinished_;
  std::map<TransferId, std::size_t> unfinished_by_id_;  // by each id that it has had
};

}  // namespace

Expected<std::vector<OldRecord>> read_outbox(const std::filesystem::path& file, const OutboxOwner& owner,
                                             const OnOldKey& take) {
  return OutboxScan(file).run(owner, take);
}

}  // namespace keelhold
