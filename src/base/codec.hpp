#pragma once

// The canonical encoding: every value has exactly one, so it can be hashed and signed.
//
//   integer, time      little-endian, full width       bool, enum   one byte, range-checked
//   array of bytes     as it is                        struct       its fields in order
//   vector, string     u32 count, then the elements    optional     bool, then the value
//   variant            u8 index, then the alternative  shared_ptr   the value (never null)
//
// An enum says where it ends with a function `constexpr E highest(E)` beside it. A class that keeps its own
// encoding has `encoding()` and `decode_from(Reader&)`.

#include <algorithm>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <optional>
#include <type_traits>
#include <variant>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"

namespace keelhold {

static_assert(std::endian::native == std::endian::little);

namespace codec {

// Of a link, and of the ledger: see versioned.hpp.
using Version = u16;
inline constexpr Version first_version = 2;

template <class T>
concept LaterField = requires { T::field_since_version; };

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Args>
inline constexpr bool is_a<Template<Args...>, Template> = true;

template <class T>
inline constexpr bool is_byte_array = false;
template <std::size_t size>
inline constexpr bool is_byte_array<std::array<u8, size>> = true;

template <class T>
concept Raw = (std::is_integral_v<T> && !std::is_same_v<T, bool>) || is_byte_array<T> ||
              std::is_same_v<T, Time> || std::is_same_v<T, Duration>;

template <class T>
concept ByteString = std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>;

template <class T>
concept KeptEncoded = requires(const T& value) { value.encoding(); };

// `put(pointer, size)` receives the encoding piece by piece. For a link, `put.version` is the link's.
template <class T, class Put>
void write(const T& value, Put& put) {
  if constexpr (Raw<T>) {
    put(&value, sizeof value);
  } else if constexpr (std::is_same_v<T, bool> || std::is_enum_v<T>) {
    write(static_cast<u8>(value), put);
  } else if constexpr (ByteString<T>) {
    write(static_cast<u32>(value.size()), put);
    if (!value.empty()) put(value.data(), value.size());
  } else if constexpr (is_a<T, std::vector>) {
    write(static_cast<u32>(value.size()), put);
    for (const auto& element : value) write(element, put);
  } else if constexpr (is_a<T, std::optional>) {
    write(value.has_value(), put);
    if (value) write(*value, put);
  } else if constexpr (is_a<T, std::shared_ptr>) {
    write(*value, put);
  } else if constexpr (is_a<T, std::variant>) {
    write(static_cast<u8>(value.index()), put);
    std::visit([&](const auto& alternative) { write(alternative, put); }, value);
  } else if constexpr (LaterField<T>) {
    if constexpr (requires { put.version; }) {
      if (put.version >= T::field_since_version) write(value.value, put);
    }
  } else if constexpr (KeptEncoded<T>) {
    if (const auto bytes = value.encoding(); !bytes.empty()) put(bytes.data(), bytes.size());
  } else if constexpr (!std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { write(field, put); });
  }
}

// Reads untrusted bytes. What it allocates is bounded by a multiple of their size.
class Reader {
 public:
  explicit Reader(ByteView input) : Reader(input, input.size() * memory_per_byte + 4 * kib) {}
  Reader(ByteView input, std::size_t memory, Version version = first_version)
      : rest_(input), memory_left_(memory), version_(version) {}

  ByteView rest() const { return rest_; }
  bool at_end() const { return rest_.empty(); }
  // Falls by what the values read so far have allocated.
  std::size_t memory_left() const { return memory_left_; }

  bool charge(std::size_t memory) {
    if (memory > memory_left_) return false;
    memory_left_ -= memory;
    return true;
  }

  template <class T>
  bool read(T& value) {
    if constexpr (Raw<T>) {
      return take(&value, sizeof value);
    } else if constexpr (std::is_same_v<T, bool>) {
      return read_small(value, 1);
    } else if constexpr (std::is_enum_v<T>) {
      return read_small(value, static_cast<u8>(highest(T{})));
    } else if constexpr (ByteString<T>) {
      return resize(value) && (value.empty() || take(value.data(), value.size()));
    } else if constexpr (is_a<T, std::vector>) {
      return resize(value) && std::all_of(value.begin(), value.end(), [&](auto& one) { return read(one); });
    } else if constexpr (is_a<T, std::optional>) {
      bool present = false;
      value.reset();
      return read(present) && (!present || read(value.emplace()));
    } else if constexpr (is_a<T, std::shared_ptr>) {
      if (!charge(sizeof(typename T::element_type))) return false;
      auto pointee = std::make_shared<std::remove_const_t<typename T::element_type>>();
      value = pointee;
      return read(*pointee);
    } else if constexpr (is_a<T, std::variant>) {
      u8 index = 0;
      return read(index) &&
             read_alternative(value, index, std::make_index_sequence<std::variant_size_v<T>>{});
    } else if constexpr (LaterField<T>) {
      return version_ < T::field_since_version || read(value.value);
    } else if constexpr (KeptEncoded<T>) {
      return value.decode_from(*this);
    } else if constexpr (std::is_empty_v<T>) {
      return true;
    } else {
      bool good = true;
      boost::pfr::for_each_field(value, [&](auto& field) { good = good && read(field); });
      return good;
    }
  }

 private:
  static constexpr std::size_t memory_per_byte = 64;

  bool take(void* out, std::size_t size) {
    if (rest_.size() < size) return false;
    std::memcpy(out, rest_.data(), size);
    rest_ = rest_.subspan(size);
    return true;
  }

  template <class T>
  bool read_small(T& value, u8 limit) {
    u8 byte = 0;
    if (!read(byte) || byte > limit) return false;
    value = static_cast<T>(byte);
    return true;
  }

  template <class T>
  bool resize(T& sequence) {
    u32 count = 0;
    if (!read(count) || count > rest_.size() || !charge(count * sizeof(typename T::value_type))) return false;
    sequence.resize(count);
    return true;
  }

  template <class T, std::size_t... indexes>
  bool read_alternative(T& value, u8 index, std::index_sequence<indexes...> /*all*/) {
    return ((index == indexes && read(value.template emplace<indexes>())) || ...);
  }

  ByteView rest_;
  std::size_t memory_left_;
  Version version_;
};

struct Counter {
  Version version = first_version;
  std::size_t total = 0;

  void operator()(const void* /*data*/, std::size_t size) { total += size; }
};

struct Copier {
  Version version = first_version;
  u8* out = nullptr;

  void operator()(const void* data, std::size_t size) {
    std::memcpy(out, data, size);
    out += size;
  }
};

}  // namespace codec

template <class T>
[[gnu::flatten]] std::size_t encoded_size(const T& value, codec::Version version = codec::first_version) {
  codec::Counter count{version};
  codec::write(value, count);
  return count.total;
}

// `out` must have room for encoded_size(value, version) bytes.
template <class T>
[[gnu::flatten]] void encode_at(u8* out, const T& value, codec::Version version = codec::first_version) {
  codec::Copier put{version, out};
  codec::write(value, put);
}

template <class T>
void append_encoded(Bytes& out, const T& value, codec::Version version = codec::first_version) {
  const std::size_t start = out.size();
  out.resize(start + encoded_size(value, version));
  encode_at(out.data() + start, value, version);
}

// As a link of that version carries it.
template <class T>
Bytes encode_for(const T& value, codec::Version version) {
  Bytes out;
  append_encoded(out, value, version);
  return out;
}

template <class T>
Bytes encode(const T& value) {
  return encode_for(value, codec::first_version);
}

// A field of a message that travels only on links of that version or later. Everywhere else it has no bytes,
// so it is never signed or stored, and its reader gets the default.
template <codec::Version version, class T>
struct Since {
  static constexpr codec::Version field_since_version = version;

  T value{};
};

template <class T>
Expected<T> decode_for(ByteView input, codec::Version version) {
  T value{};
  codec::Reader reader(input, codec::Reader(input).memory_left(), version);
  if (!reader.read(value) || !reader.at_end()) return failure("malformed encoding");
  return value;
}

template <class T>
Expected<T> decode(ByteView input) {
  return decode_for<T>(input, codec::first_version);
}

}  // namespace keelhold
