#pragma once

// An immutable file with the keys of consecutive ids of one book. It is never synced, so any part of it may
// be missing or stale. Every part has a checksum that covers the header too.
//
//   pages     4 KiB each: up to 145 records, sorted, and a checksum
//   index     for each page, its last key and a Bloom filter. It stays in memory: 1.4 bytes a key
//   trailer   the header, the number of records, and a checksum of those and the index

#include "base/files.hpp"
#include "protocol/key_digest.hpp"

namespace keelhold {

// The start of a KeyDigest.
using KeyPrefix = std::array<u8, 8>;

struct CachedKey {
  static constexpr std::size_t encoded_bytes = 28;

  KeyDigest key{};
  TransferId id = 0;  // the call's first
  u32 seconds = 0;    // its time since 1970, rounded up

  auto operator<=>(const CachedKey&) const = default;

  static CachedKey of(const KeyDigest& key, TransferId id, Time time);
  Time time() const { return Time{std::chrono::seconds(seconds)}; }
};

// Finds the oldest call with this key that is not dated before `since`.
struct KeySearch {
  KeyDigest key{};
  Time since;
  std::optional<TransferId> found;
  bool is_by_prefix = false;  // only a KeyPrefix counts, and the rest of `key` is zeros

  bool matches(const KeyDigest& other) const;
  void offer(const CachedKey& record);
};

// A pause in a book ages its keys by a day at most, since it may be a leap of every clock.
inline Duration idle_between(Time earlier, Time later) {
  return std::max<Duration>(later - earlier - std::chrono::days{1}, {});
}

// The ids (after, last] of a book.
struct KeySpan {
  TransferId after = 0;
  TransferId last = 0;
  Time before;      // every call up to `after` had executed by then
  Time newest;      // of its own calls
  Duration idle{};  // by how much the pauses before its calls exceeded a day, in all

  Time end() const { return std::max(before, newest); }
};

struct KeyFileHeader {
  static constexpr std::string_view domain = "keelhold/key-file";

  Digest ledger{};
  BookId book = 0;
  KeySpan span;
  Digest journal{};  // a hash of the whole journal, up to the entry that has the id `span.last`
  Digest cluster{};  // under which it was written. Only a recovery, which founds another, can lose entries

  // It was written without waiting for that hash.
  bool is_draft() const { return journal == Digest{}; }
};

// Any thread may use one. What returns an Expected blocks.
class KeyFile {
 public:
  using Shared = std::shared_ptr<const KeyFile>;

  static Expected<Shared> open(Files& files, const std::string& name);
  static Expected<Shared> write(Files& files, const std::string& name, const KeyFileHeader& header,
                                std::vector<CachedKey> records);
  // The two spans must touch or overlap, and `older` must not begin later.
  static KeyFileHeader merged_header(const KeyFile& older, const KeyFile& newer);
  static Expected<Shared> merge(Files& files, const std::string& name, const KeyFile& older,
                                const KeyFile& newer);

  const std::string& name() const { return name_; }
  const KeyFileHeader& header() const { return header_; }
  u64 size() const { return records_; }

  // From memory. It is true for under 1% of the keys that are not there.
  bool may_hold(const KeyDigest& key) const;
  // Reads one page, as a rule.
  Expected<> find(KeySearch& search) const;
  // Reads all of them.
  Expected<> verify() const;

 private:
  class Writer;
  class Cursor;

  struct PageIndex {
    KeyDigest last{};
    std::array<u8, 192> filter{};
  };

  KeyFile(std::string name, std::shared_ptr<File> file, const KeyFileHeader& header);

  std::size_t first_page_for(const KeyDigest& key) const;
  Digest page_checksum(u64 page, ByteView body) const;
  Digest index_checksum() const;
  ByteView index_bytes() const;
  Expected<std::vector<CachedKey>> read_pages(std::size_t first, std::size_t max_count) const;

  std::string name_;
  std::shared_ptr<File> file_;
  KeyFileHeader header_;
  Digest seed_;
  u64 records_ = 0;
  std::vector<PageIndex> index_;
};

}  // namespace keelhold
