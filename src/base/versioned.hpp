#pragma once

// How a later release adds to what travels or is stored, while earlier ones still run. See
// docs/internals/versions.md.

#include "base/codec.hpp"

namespace keelhold {

struct VersionRange {
  codec::Version oldest = codec::first_version;
  codec::Version newest = codec::first_version;

  bool operator==(const VersionRange&) const = default;

  bool has(codec::Version version) const { return oldest <= version && version <= newest; }
};

// The version of a link: the newest that both ends speak.
Expected<codec::Version> common_version(VersionRange own, VersionRange other);

// A new kind of message has a constant `since_version`. A link of an earlier version drops it, since the
// other end would hang up.
template <class Message>
bool exists_in(const Message& message, codec::Version version) {
  if constexpr (codec::is_a<Message, std::variant>) {
    return std::visit([&](const auto& kind) { return exists_in(kind, version); }, message);
  } else if constexpr (requires { Message::since_version; }) {
    return Message::since_version <= version;
  } else {
    return true;
  }
}

// A new last field of a stored record. Without a value it has no bytes, so earlier releases read the record.
template <class T>
struct Appended {
  std::optional<T> value;

  Bytes encoding() const { return value ? encode(*value) : Bytes{}; }

  bool decode_from(codec::Reader& reader) {
    value.reset();
    return reader.at_end() || reader.read(value.emplace());
  }
};

}  // namespace keelhold
