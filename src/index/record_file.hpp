#pragma once

#include <filesystem>
#include <mutex>

#include "base/hash.hpp"

struct sqlite3;
struct sqlite3_stmt;

namespace keelhold {

// Numbered records in a SQLite file, which threads and processes may share.
//
// SQLite checks neither its rows nor its indexes. So each record has a checksum over its number and this very
// file, and callers ask only for records that must exist. Then no damage can pass for an answer.
//
// An error that is_unreadable() may pass, as when the disk is full. Any other means that the file is useless.
class RecordFile {
 public:
  using Number = std::int64_t;  // from 1
  using Record = std::pair<Number, Bytes>;

  // Makes it if it is missing. It fails if it was made for another `owner`.
  static Expected<std::shared_ptr<RecordFile>> open(const std::filesystem::path& path, const Digest& owner);
  static void remove(const std::filesystem::path& path);

  // The highest number, or 0.
  Expected<Number> last();
  Expected<Bytes> read(Number number);
  // All or none.
  Expected<> write(std::vector<Record> records);
  // Removes it, unless another file has taken its name.
  void discard();

 private:
  using Statement = std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>;

  explicit RecordFile(std::filesystem::path path);

  Expected<> connect(const Digest& owner);
  Expected<Statement> prepare(const char* sql);
  Expected<> execute(const char* sql);
  Expected<> insert(const char* sql, std::span<const Record> records);
  Expected<Bytes> select(Number number);
  Bytes sealed(Number number, ByteView contents) const;
  Digest checksum(Number number, ByteView packed) const;
  bool has_moved();
  tl::unexpected<Error> last_error() const;
  tl::unexpected<Error> useless(std::string_view why) const;

  std::filesystem::path path_;
  Digest salt_{};
  std::mutex mutex_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> database_;
  Statement select_;
};

}  // namespace keelhold
