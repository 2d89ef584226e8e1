#pragma once

// What the operators approve, and which seats may run what.

#include "protocol/lease.hpp"

namespace keelhold {

// A compilation serves one group of seats. No group has more than f, so neither has any compilation, whatever
// wardens order and however often processes crash. That takes four groups for 3f + 1 seats.
u8 seat_groups(const Thresholds& thresholds);
u8 group_of(const Thresholds& thresholds, Seat seat);

// Fails if the seats need more compilations than cmake/Variants.cmake has.
Expected<> check_compilations_suffice(const Thresholds& thresholds);

struct ImageFile {
  std::string name;
  Digest digest{};
};

struct Compilation {
  std::string name;
  u8 seat_group = 0;
  std::vector<ImageFile> programs;    // keelhold-replica.o, ...
  std::vector<ImageFile> allocators;  // jemalloc.a, ...
};

struct ImageList {
  static constexpr std::string_view domain = "keelhold/image-list";

  u64 version = 0;  // a host never goes back to a lower one
  std::vector<Compilation> compilations;
  u64 replaces = 0;  // the version that was in force when this was proposed; it may not replace a later one
  std::optional<Digest> withdraws;  // except the abandoned list that has this digest
};

// One compilation with one of its allocators. It points into a list.
struct Variant {
  std::string name;  // "gcc-jemalloc"
  const Compilation* compilation = nullptr;
  const ImageFile* allocator = nullptr;
};

std::vector<Variant> variants_for(const Thresholds& thresholds, const ImageList& list, Seat seat);

// Refuses a list that would put one program in two groups, or leave a seat no other variant to change to.
Expected<> check_diversity(const Thresholds& thresholds, const ImageList& list);

// The group that the build wrote into a program's object. Since it is part of the approved bytes, a
// compilation cannot move to other seats from one list to the next, while some hosts still have the older.
std::optional<u8> built_for_group(ByteView object);

}  // namespace keelhold
