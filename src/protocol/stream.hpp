#pragma once

#include <compare>

#include "base/bytes.hpp"

namespace keelhold {

// A series of numbers, each of which one journal entry takes.
struct Stream {
  enum class Kind : u8 {
    book,  // the ids of the book that has the gateway's number `owner`
    feed,  // the sequence numbers of the member `owner`
  };

  Kind kind = Kind::book;
  u32 owner = 0;

  auto operator<=>(const Stream&) const = default;
};
constexpr Stream::Kind highest(Stream::Kind /*kind*/) {
  return Stream::Kind::feed;
}

}  // namespace keelhold
