#pragma once

#include <gtest/gtest.h>

#include "host/image_list.hpp"
#include "os/cluster_files.hpp"

namespace keelhold {

// Writes what the build would for one compilation, with `object` as every program. Its variants are
// <folder's name>-a and -b, and its bytes differ from those under any other name.
inline void write_compilation(const std::filesystem::path& folder, u8 group, Bytes object) {
  *std::ranges::search(object, bytes_of("keelhold_seat_group_")).end() = '0' + group;
  const std::string name = folder.filename();
  object.insert(object.end(), name.begin(), name.end());
  for (const char* program : {"keelhold-replica.o", "keelhold-vault.o"}) {
    ASSERT_TRUE(store_file(folder / program, object, Readers::everyone));
    object.push_back(0);
  }
  for (const char* allocator : {"a.a", "b.a"})
    ASSERT_TRUE(store_file(folder / allocator, bytes_of("!<arch>\n"), Readers::everyone));
}

// A compilation for each group: <name>0, <name>1 and so on. The default will do where nothing is linked.
inline void write_images(const std::filesystem::path& source, const std::string& name,
                         ByteView object = bytes_of("keelhold_seat_group_0 keelhold_runs_ledger_999_"),
                         u8 groups = 4) {
  for (u8 group = 0; group < groups; ++group)
    write_compilation(source / fmt::format("{}{}", name, group), group, {object.begin(), object.end()});
}

}  // namespace keelhold
