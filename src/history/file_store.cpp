#include "history/file_store.hpp"

namespace keelhold {
namespace {

WriteResult result_of(const Expected<>& outcome) {
  return outcome ? WriteResult{} : WriteResult{WriteResult::Status::failed, outcome.error().message};
}

}  // namespace

std::string file_name_of(const ObjectName& name) {
  std::string key = key_of(name);
  std::ranges::replace(key, '/', '_');
  return key;
}

std::optional<ObjectName> object_in_file(std::string file_name) {
  std::ranges::replace(file_name, '_', '/');
  return name_with_key(file_name);
}

Expected<Bytes> FileStore::read(const StoredCopy& copy, u64 offset, std::size_t size) {
  return files_.open(file_name_of(copy.name)).and_then([&](const auto& file) {
    return file->read(offset, size);
  });
}

Expected<std::vector<StoredCopy>> FileStore::copies(const ObjectId& id) {
  std::vector<StoredCopy> found;
  for (ObjectName name{id};; ++name.copy) {
    const auto file = files_.open(file_name_of(name));
    if (is_unreadable(file)) return tl::unexpected(file.error());
    if (!file) return found;
    found.push_back({name});
  }
}

Expected<> FileStore::list(ObjectKind kind, u8 level, const std::function<bool(const ObjectId&)>& visit) {
  const auto names = files_.list();
  KEELHOLD_TRY(names);
  for (const std::string& file : *names) {
    const auto name = object_in_file(file);
    if (name && name->id.kind == kind && name->id.node.level == level && !visit(name->id)) break;
  }
  return {};
}

WriteResult FileStore::create(const ObjectName& name, ByteView bytes) {
  const auto there = files_.open(file_name_of(name));
  if (there) return {WriteResult::Status::exists};
  if (is_unreadable(there)) return result_of(tl::unexpected(there.error()));
  return result_of(write_atomically(files_, file_name_of(name), bytes));
}

WriteResult FileStore::sync(const ObjectName& name) {
  return result_of(
      files_.open(file_name_of(name)).and_then([](const auto& file) { return file->sync(); }).and_then([&] {
        return files_.sync_names();
      }));
}

}  // namespace keelhold
