#pragma once

// How a process reads a bucket without a key or a network: it asks the bucket's process, over lanes.

#include <filesystem>

#include "vault/shell/channels.hpp"

namespace keelhold {

// Of one reader. A vault's start makes about 1,200 reads, of 20 ms each.
inline constexpr int read_lanes = 16;

struct ListingRequest {
  ObjectKind kind = ObjectKind::segment;
  u8 level = 0;
  std::optional<u64> folder;
  std::string next;  // from the page before
};

struct ListingPage {
  std::vector<ObjectId> ids;
  std::string next;  // empty on the last
};

// All that such a lane can ask for. The first two are as in StoreReader.
class BucketReads {
 public:
  virtual ~BucketReads() = default;

  virtual Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) = 0;
  virtual Expected<std::vector<StoredCopy>> copies(const ObjectId& id) = 0;
  virtual Expected<ListingPage> list(const ListingRequest& request) = 0;
};

// `on_broken` is as in CallLanes.
std::unique_ptr<StoreReader> bucket_reader(std::vector<Descriptor> lanes,
                                           std::function<void(const Error&)> on_broken);

// A sandbox never sees a bucket's file, which has the key. It gets an empty folder of this name for its
// store.
inline constexpr std::string_view bucket_stand_in = "store-is-a-bucket";

// For a sandboxed process, whichever the back end. A bucket's lanes come after so many others.
std::unique_ptr<StoreReader> inherited_reader(const std::filesystem::path& store, int skipped,
                                              std::function<void(const Error&)> on_broken);

// Answers the lane until it closes or carries nonsense, and then says which. The caller may be hostile.
Error serve_reads(const Descriptor& lane, BucketReads& bucket);

}  // namespace keelhold
