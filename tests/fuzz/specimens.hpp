#pragma once

// Well-formed values of any type that the codec takes, so that a new kind of message has examples at once.

#include <set>

#include "base/codec.hpp"
#include "fakes/random.hpp"
#include "protocol/batch.hpp"
#include "warden/alarms.hpp"

namespace keelhold::fuzz {

template <class T>
void fill(T& value, fakes::Random& random) {
  if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(random.between(0, static_cast<u64>(highest(T{}))));
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(random.below(3));
  } else if constexpr (codec::is_a<T, std::vector> || std::is_same_v<T, std::string>) {
    value.resize(random.between(1, 2));
    for (auto& element : value) fill(element, random);
  } else if constexpr (std::is_same_v<T, IpAddress>) {
    value = static_cast<u32>(random.below(3));
  } else if constexpr (std::is_same_v<T, Batch>) {
    BatchHeader header;
    std::vector<Request> requests;
    fill(header, random);
    fill(requests, random);
    value = Batch(header, requests);
  } else if constexpr (std::is_same_v<T, Alarm>) {
    fill(value.name, random);
    fill(value.detail, random);
  } else if constexpr (codec::is_a<T, std::optional>) {
    fill(value.emplace(), random);
  } else if constexpr (codec::is_a<T, std::shared_ptr>) {
    const auto pointee = std::make_shared<std::remove_const_t<typename T::element_type>>();
    fill(*pointee, random);
    value = pointee;
  } else if constexpr (codec::is_a<T, std::variant>) {
    const u64 chosen = random.below(std::variant_size_v<T>);
    [&]<std::size_t... index>(std::index_sequence<index...>) {
      ((index == chosen ? fill(value.template emplace<index>(), random) : void()), ...);
    }(std::make_index_sequence<std::variant_size_v<T>>{});
  } else if constexpr (!codec::Raw<T> && !std::is_empty_v<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { fill(field, random); });
  }
}

// A number below 256 for each alternative of a variant, and of a variant within that.
template <class T>
u8 kind_of(const T& value) {
  constexpr std::size_t kinds_per_family = 32;
  if constexpr (codec::is_a<T, std::variant>) {
    const auto inner = []<class Inner>(const Inner& family) -> std::optional<std::size_t> {
      if constexpr (codec::is_a<Inner, std::variant>) return family.index();
      return std::nullopt;
    };
    const std::optional<std::size_t> member = std::visit(inner, value);
    return static_cast<u8>(member ? (value.index() + 1) * kinds_per_family + *member : value.index());
  }
  return 0;
}

// One of each kind.
template <class T>
std::vector<T> specimens() {
  constexpr int draws = 1000;
  fakes::Random random(1);
  std::set<u8> kinds;
  std::vector<T> found;
  for (int draw = 0; draw < draws; ++draw) {
    T value{};
    fill(value, random);
    if (kinds.insert(kind_of(value)).second) found.push_back(std::move(value));
  }
  return found;
}

}  // namespace keelhold::fuzz
