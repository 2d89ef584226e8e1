#pragma once

// A small file that nobody else has a copy of, such as a warden's state. It holds its contents twice, each
// time with a checksum and in sectors of its own, so that a flipped bit or a bad sector costs nothing.

#include "base/files.hpp"

namespace keelhold {

struct Mirrored {
  Bytes contents;
  bool needs_repair = false;  // one copy is damaged or unreadable: write the file again
};

// Atomic, as write_atomically() is.
Expected<> write_mirrored(Files& files, const std::string& name, ByteView contents);

// For contents as long as those in the file. It takes no new space, so it works on a full disk, unless the
// file system copies on write. After a power cut the file holds these contents, or those from before.
Expected<> overwrite_mirrored(Files& files, const std::string& name, ByteView contents);

// To get a value out of one, use load_record().
Expected<Mirrored> read_mirrored(File& file, std::size_t max_bytes);
Expected<Mirrored> read_mirrored(Files& files, const std::string& name, std::size_t max_bytes);

}  // namespace keelhold
