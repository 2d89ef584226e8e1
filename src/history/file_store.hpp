#pragma once

#include "history/store.hpp"

namespace keelhold {

// An object's key, with an underscore for each slash.
std::string file_name_of(const ObjectName& name);
std::optional<ObjectName> object_in_file(std::string file_name);

// Objects as files in one flat directory, beside any others: a replica's recent segments, and what a recovery
// has found. It is for few objects, and for one writer at a time.
class FileStore : public StoreReader, public StoreWriter {
 public:
  explicit FileStore(Files& files) : files_(files) {}

  Expected<Bytes> read(const StoredCopy& copy, u64 offset, std::size_t size) override;
  // It stops at the first number that has no file.
  Expected<std::vector<StoredCopy>> copies(const ObjectId& id) override;
  Expected<> list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) override;

  WriteResult create(const ObjectName& name, ByteView bytes) override;
  WriteResult sync(const ObjectName& name) override;

 private:
  Files& files_;
};

}  // namespace keelhold
