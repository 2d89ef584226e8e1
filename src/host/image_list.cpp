#include "host/image_list.hpp"

#include <cstring>
#include <filesystem>
#include <map>
#include <set>

namespace keelhold {

std::vector<Variant> variants_for(const ImageList& list, Seat seat) {
  std::vector<Variant> variants;
  for (const Compilation& compilation : list.compilations) {
    if (compilation.seat_group != group_of(seat)) continue;
    for (const ImageFile& allocator : compilation.allocators) {
      const std::string stem = std::filesystem::path(allocator.name).stem();
      variants.push_back({compilation.name + "-" + stem, &compilation, &allocator});
    }
  }
  return variants;
}

Expected<> check_diversity(const ImageList& list) {
  std::map<Digest, const Compilation*> owners;
  for (const Compilation& compilation : list.compilations) {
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
  for (Seat seat = 0; seat < seat_groups; ++seat) {
    const std::vector<Variant> variants = variants_for(list, seat);
    if (variants.size() < 2) {
      return failure(
          "these images give seat {} fewer than two variants: each of the {} groups of seats needs a "
          "compilation of its own, with two allocators. Approve all that `make` builds",
          seat, seat_groups);
    }
    for (const Variant& variant : variants) {
      if (!names.insert(variant.name).second) return failure("two variants are named {:?}", variant.name);
    }
  }
  return {};
}

std::optional<u8> built_for_group(ByteView object) {
  std::optional<u8> found;
  for (u8 group = 0; group < seat_groups; ++group) {
    const std::string symbol = fmt::format("keelhold_seat_group_{}", group);
    if (::memmem(object.data(), object.size(), symbol.data(), symbol.size()) == nullptr) continue;
    if (found) return {};
    found = group;
  }
  return found;
}

}  // namespace keelhold
