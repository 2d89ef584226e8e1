#pragma once

#include "vault/s3/s3_client.hpp"
#include "vault/shell/bucket_lanes.hpp"

namespace keelhold {

// A store that is an S3 bucket, with each object under the key that key_of() gives.
class S3Store final : public BucketReads, public StoreWriter {
 public:
  explicit S3Store(S3Client& client) : client_(client) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override;
  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override;
  Expected<ListingPage> list(const ListingRequest& request) override;

  WriteResult create(const ObjectName& name, ByteView bytes) override;
  WriteResult sync(const ObjectName& name) override;

 private:
  Expected<bool> has(const ObjectName& name);

  S3Client& client_;
};

}  // namespace keelhold
