#pragma once

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace keelhold {

// Whatever reads a disk ends in one of three ways: with the data; with proof that the data is missing or
// damaged; or unreadable, when the system would not list, open, measure or read it. Unreadable data may be
// intact, so the caller tries again later, and meanwhile neither deletes it, overwrites it nor concludes that
// it is lost.
//
// KEELHOLD_TRY and and_then() keep the distinction. To reword an error and keep it, use in_context().
template <class T>
bool is_unreadable(const Expected<T>& result) {
  return !result && result.error().unreadable;
}

// For implementations of File and Files.
inline tl::unexpected<Error> unreadable(tl::unexpected<Error> cause) {
  cause.value().unreadable = true;
  return cause;
}

// For data that has a good checksum and does not decode. It counts as unreadable, since it is intact. Trying
// again cannot help, so a program that finds it among its own files stops.
tl::unexpected<Error> from_other_release(std::string_view what);

template <class T>
bool is_from_other_release(const Expected<T>& result) {
  return !result && result.error().other_release;
}

inline tl::unexpected<Error> in_context(std::string_view context, Error cause) {
  cause.message = fmt::format("{}: {}", context, cause.message);
  return tl::unexpected(std::move(cause));
}

// An open file. It stays readable after its name is removed. Reads may overlap a write to other bytes.
class File {
 public:
  virtual ~File() = default;

  virtual Expected<u64> size() = 0;
  // Fails unless all `size` bytes are there.
  virtual Expected<Bytes> read(u64 offset, std::size_t size) = 0;
  virtual Expected<> write(u64 offset, ByteView bytes) = 0;
  virtual Expected<> truncate(u64 size) = 0;
  // Until this returns, a power cut may keep any part of what was written, or none.
  virtual Expected<> sync() = 0;
};

// One flat directory. Calls block, so logic makes them only at its start or inside Runtime jobs.
class Files {
 public:
  virtual ~Files() = default;

  // Empties the file if it exists.
  virtual Expected<std::shared_ptr<File>> create(const std::string& name) = 0;
  virtual Expected<std::shared_ptr<File>> open(const std::string& name) = 0;
  // Sorted.
  virtual Expected<std::vector<std::string>> list() = 0;
  virtual Expected<> rename(const std::string& from, const std::string& to) = 0;
  virtual Expected<> remove(const std::string& name) = 0;
  // Makes earlier creations, renames and removals survive a power cut.
  virtual Expected<> sync_names() = 0;
};

// Ends the name of a file that is still being written. One found at start-up can be removed.
inline constexpr std::string_view partial_suffix = ".partial";

// After a power cut, `name` holds all of `bytes` or what it held before.
Expected<> write_atomically(Files& files, const std::string& name, ByteView bytes);

// Syncs `file`, which was created as `name` + partial_suffix, and gives it its name for good.
Expected<> publish(Files& files, File& file, const std::string& name);

Expected<Bytes> read_whole(Files& files, const std::string& name, std::size_t max_bytes);

}  // namespace keelhold
