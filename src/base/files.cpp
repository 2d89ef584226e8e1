#include "base/files.hpp"

namespace keelhold {

tl::unexpected<Error> from_other_release(std::string_view what) {
  return tl::unexpected(Error{
      .message = fmt::format("{} is from another release of Keelhold, and is left as it is: if that is a "
                             "later release, run it again; if an earlier one, upgrade as CHANGELOG.md says",
                             what),
      .unreadable = true,
      .other_release = true});
}

Expected<> write_atomically(Files& files, const std::string& name, ByteView bytes) {
  auto file = files.create(name + std::string(partial_suffix));
  KEELHOLD_TRY(file);
  KEELHOLD_TRY((*file)->write(0, bytes));
  return publish(files, **file, name);
}

Expected<> publish(Files& files, File& file, const std::string& name) {
  KEELHOLD_TRY(file.sync());
  KEELHOLD_TRY(files.rename(name + std::string(partial_suffix), name));
  return files.sync_names();
}

Expected<Bytes> read_whole(Files& files, const std::string& name, std::size_t max_bytes) {
  auto file = files.open(name);
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  if (*size > max_bytes) return failure("{} has {} bytes, more than the limit of {}", name, *size, max_bytes);
  return (*file)->read(0, *size);
}

}  // namespace keelhold
