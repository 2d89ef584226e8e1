#include "host/image_list.hpp"

#include <cstring>
#include <filesystem>
#include <map>
#include <set>

namespace keelhold {
namespace {

constexpr u8 max_seat_groups = 8;

}  // namespace

u8 seat_groups(const Thresholds& thresholds) {
  return static_cast<u8>((thresholds.seats() + thresholds.f() - 1) / thresholds.f());
}

u8 group_of(const Thresholds& thresholds, Seat seat) {
  return static_cast<u8>(seat % seat_groups(thresholds));
}

Expected<> check_compilations_suffice(const Thresholds& thresholds) {
  if (seat_groups(thresholds) <= max_seat_groups) return {};
  return failure(
      "at most {} of these {} seats may share a compilation, and there are only {}: use fewer seats, or more "
      "faults",
      thresholds.f(), thresholds.seats(), max_seat_groups);
}

std::vector<Variant> variants_for(const Thresholds& thresholds, const ImageList& list, Seat seat) {
  std::vector<Variant> variants;
  for (const Compilation& compilation : list.compilations) {
    if (compilation.seat_group != group_of(thresholds, seat)) continue;
    for (const ImageFile& allocator : compilation.allocators) {
      const std::string stem = std::filesystem::path(allocator.name).stem();
      variants.push_back({compilation.name + "-" + stem, &compilation, &allocator});
    }
  }
  return variants;
}

Expected<> check_diversity(const Thresholds& thresholds, const ImageList& list) {
  const u8 groups = seat_groups(thresholds);
  std::map<Digest, const Compilation*> owners;
  for (const Compilation& compilation : list.compilations) {
    if (compilation.seat_group >= groups) return failure("{:?} is for no seat of this cluster", compilation.name);
    const Compilation& first = list.compilations.front();
    if (!std::ranges::equal(compilation.programs, first.programs, {}, &ImageFile::name, &ImageFile::name))
      return failure("{:?} and {:?} do not have the same programs", first.name, compilation.name);
    for (const ImageFile& program : compilation.programs) {
      const Compilation* owner = owners.try_emplace(program.digest, &compilation).first->second;
      if (owner != &compilation)
        return failure("{:?} and {:?} are the same compilation", owner->name, compilation.name);
    }
  }
  std::set<std::string> names;
  for (Seat seat = 0; seat < groups; ++seat) {
    const std::vector<Variant> variants = variants_for(thresholds, list, seat);
    if (variants.size() < 2) {
      return failure(
          "these images give seat {} fewer than two variants: each of the {} groups of seats needs a "
          "compilation of its own, with two allocators. Approve all that `make{}` builds",
          seat, groups, thresholds.spares() > 0 ? " spare-seats" : "");
    }
    for (const Variant& variant : variants) {
      if (!names.insert(variant.name).second) return failure("two variants are named {:?}", variant.name);
    }
  }
  return {};
}

std::optional<u8> built_for_group(ByteView object) {
  std::optional<u8> found;
  for (u8 group = 0; group < max_seat_groups; ++group) {
    const std::string symbol = fmt::format("keelhold_seat_group_{}", group);
    if (::memmem(object.data(), object.size(), symbol.data(), symbol.size()) == nullptr) continue;
    if (found) return {};
    found = group;
  }
  return found;
}

}  // namespace keelhold
