#pragma once

// A store of either back end, for a process outside the sandboxes.
//
// A bucket is reached through a child process, `keelhold-store store serve`. It alone links libcurl, and it
// alone talks to the service.

#include <filesystem>

#include "vault/shell/channels.hpp"

namespace keelhold {

// A bucket's process ends with the last of `reader` and `writer`, or with the thread that opened the store.
struct OpenStore {
  std::shared_ptr<StoreReader> reader;
  std::shared_ptr<StoreWriter> writer;
  // For each sandbox, the lanes over which it reads a bucket. A directory needs none.
  std::vector<std::vector<Descriptor>> lanes;
};

// With `sandboxes`, those read, and the caller only writes.
Expected<OpenStore> open_store(const std::filesystem::path& store, std::size_t sandboxes = 0);

// Fails if the path is neither a bucket's file, a store's directory nor an empty one. Reads that fail are
// repeated.
Expected<std::shared_ptr<StoreReader>> open_existing_store(const std::filesystem::path& store);

// The directory that a sandbox may read: the store itself, or a bucket's stand-in in the agent's home.
std::filesystem::path store_shown(const std::filesystem::path& store, const std::filesystem::path& home);

// Makes a directory that is missing, or checks a bucket's file.
Expected<> prepare_store(const std::filesystem::path& store);

}  // namespace keelhold
