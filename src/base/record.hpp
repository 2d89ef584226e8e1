#pragma once

// A record is one encoded value in a mirrored file, such as a warden's state.

#include "base/codec.hpp"
#include "base/mirrored_file.hpp"

namespace keelhold {

// For bytes that have matched their checksum. No disk fault keeps those from decoding.
template <class T>
Expected<T> decode_stored(std::string_view what, ByteView checked) {
  auto value = decode<T>(checked);
  if (!value) return from_other_release(what);
  return value;
}

enum class RecordState : u8 {
  intact,
  needs_repair,  // one copy is damaged or unreadable: write the file again
  missing,
  damaged,  // both copies are
};

template <class T>
struct LoadedRecord {
  RecordState state = RecordState::missing;
  std::optional<T> value;  // unless it is missing or damaged
};

// Fails if the file is unreadable or from another release. The caller must then leave it as it is.
template <class T>
Expected<LoadedRecord<T>> load_record(Files& files, const std::string& name, std::size_t max_bytes) {
  const auto file = files.open(name);
  if (is_unreadable(file)) return tl::unexpected(file.error());
  if (!file) return LoadedRecord<T>{RecordState::missing};
  const auto stored = read_mirrored(**file, max_bytes);
  if (is_unreadable(stored)) return tl::unexpected(stored.error());
  if (!stored) return LoadedRecord<T>{RecordState::damaged};
  auto value = decode_stored<T>(fmt::format("the file `{}`", name), stored->contents);
  KEELHOLD_TRY(value);
  return LoadedRecord<T>{stored->needs_repair ? RecordState::needs_repair : RecordState::intact,
                         std::move(*value)};
}

}  // namespace keelhold
