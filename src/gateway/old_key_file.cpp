#include "gateway/old_key_file.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "os/descriptor.hpp"
#include "os/disk_files.hpp"
#include "protocol/key_forms.hpp"

namespace keelhold {
namespace {

namespace fs = std::filesystem;

// Change it with the file's layout or with bare_key(), and every outbox is converted anew.
constexpr std::string_view domain = "keelhold/old-keys-1";
constexpr u64 record_alignment = 16;
constexpr std::size_t write_bytes = mib;

struct RecordHead {
  u32 size = 0;
  u64 checksum = 0;
};

struct Record {
  std::string name;
  OldKey key;
};

struct Trailer {
  u64 index_offset = 0;
  Digest checksum{};
};

template <class Number>
Number start_of(const Digest& digest) {
  return std::bit_cast<std::array<Number, sizeof(Digest) / sizeof(Number)>>(digest)[0];
}

u32 hash_of(std::string_view key) {
  return start_of<u32>(sha256({bytes_of(bare_key(key))}));
}

// A record that is intact, but belongs elsewhere, would hide the key that belongs here.
u64 checksum_of(const Digest& source, u64 offset, ByteView record) {
  return start_of<u64>(sha256({source, encode(offset), record}));
}

Expected<Digest> describe_source(const fs::path& outbox, const OutboxOwner& owner) {
  Bytes source = encode(owner);
  for (const fs::path& file : {outbox, log_of_outbox(outbox)}) {
    struct stat status{};
    if (::stat(file.c_str(), &status) != 0) {
      if (errno != ENOENT) return unreadable(system_failure("cannot read", file.native()));
      if (file == outbox) return failure("the old outbox {} is missing", outbox.string());
    }
    for (const auto number : {status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec})
      append_encoded(source, static_cast<u64>(number));
  }
  return sha256({bytes_of(domain), source});
}

// A failure of the converted file says nothing about the outbox, so the caller may try again.
template <class T>
Expected<T> of_conversion(Expected<T> result) {
  if (result) return result;
  return unreadable(in_context("the old outbox cannot be converted", result.error()));
}

}  // namespace

OldKeyFile::OldKeyFile(fs::path path, std::shared_ptr<File> file, Index index)
    : path_(std::move(path)), file_(std::move(file)), index_(std::move(index)) {
  KEELHOLD_ASSERT(std::ranges::is_sorted(index_.slots));
  for (std::size_t number = 0; number < index_.unfinished.size(); ++number) {
    for (const OldTransfer& release : index_.unfinished[number].releases)
      unfinished_by_id_[release.id] = number;
  }
}

Expected<OldKeyFile> OldKeyFile::open(const fs::path& outbox, const OutboxOwner& owner) {
  const auto source = describe_source(outbox, owner);
  KEELHOLD_TRY(source);
  const auto files = of_conversion(open_disk_files(outbox.parent_path()));
  KEELHOLD_TRY(files);
  const fs::path path = fs::path(outbox).replace_extension("keys");
  if (auto loaded = load(**files, path, *source)) return loaded;

  // Of programs that start together, one converts, and the others then find its file.
  const Descriptor lock(::open(outbox.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_EX) != 0)
    return unreadable(system_failure("cannot lock", outbox.native()));
  if (auto loaded = load(**files, path, *source)) return loaded;
  const std::string partial = path.filename().native() + std::string(partial_suffix);
  (void)(*files)->remove(partial);  // another user's run may have left it
  const auto file = of_conversion((*files)->create(partial));
  KEELHOLD_TRY(file);
  if (const auto written = write(**file, outbox, owner, *source); !written) {
    (void)(*files)->remove(partial);
    return tl::unexpected(written.error());
  }
  KEELHOLD_TRY(of_conversion(publish(**files, **file, path.filename())));
  return of_conversion(load(**files, path, *source));
}

Expected<> OldKeyFile::write(File& file, const fs::path& outbox, const OutboxOwner& owner,
                             const Digest& source) {
  Index index{source};
  Bytes buffer;
  u64 written = 0;
  const auto flush = [&] {
    const u64 offset = std::exchange(written, written + buffer.size());
    return of_conversion(file.write(offset, std::exchange(buffer, {})));
  };
  auto unfinished = read_outbox(outbox, owner, [&](const std::string& name, OldKey key) -> Expected<> {
    const u64 offset = written + buffer.size();
    if (!std::in_range<u32>(offset / record_alignment))
      return failure("the old outbox {} has more than 64 GiB of keys", outbox.string());
    index.slots.push_back({hash_of(name), static_cast<u32>(offset / record_alignment)});
    const Bytes record = encode(Record{name, std::move(key)});
    append_encoded(buffer, RecordHead{static_cast<u32>(record.size()), checksum_of(source, offset, record)});
    buffer.insert(buffer.end(), record.begin(), record.end());
    buffer.resize((buffer.size() + record_alignment - 1) / record_alignment * record_alignment);
    return buffer.size() < write_bytes ? Expected<>() : flush();
  });
  KEELHOLD_TRY(unfinished);
  KEELHOLD_TRY(flush());
  index.unfinished = std::move(*unfinished);
  std::ranges::sort(index.slots);
  buffer = encode(index);
  append_encoded(buffer, Trailer{written, sha256({buffer})});
  return flush();
}

Expected<OldKeyFile> OldKeyFile::load(Files& files, const fs::path& path, const Digest& source) {
  const auto file = files.open(path.filename());
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  const u64 end = *size - std::min<u64>(*size, encoded_size(Trailer{}));
  const auto trailer = (*file)->read(end, *size - end).and_then(decode<Trailer>);
  KEELHOLD_TRY(trailer);
  const u64 start = std::min(trailer->index_offset, end);
  const auto bytes = (*file)->read(start, end - start);
  KEELHOLD_TRY(bytes);
  if (sha256({*bytes}) != trailer->checksum) return failure("{} is damaged", path.string());
  auto index = decode<Index>(*bytes);
  KEELHOLD_TRY(index);
  if (index->source != source) return failure("{} was made from another copy", path.string());
  return OldKeyFile(path, *file, std::move(*index));
}

std::span<const OldKeyFile::Slot> OldKeyFile::slots_for(std::string_view key) const {
  const auto [first, end] = std::ranges::equal_range(index_.slots, hash_of(key), {}, &Slot::hash);
  return {first, end};
}

Expected<OldKeyMatch> OldKeyFile::find(std::string_view key) const {
  const auto read = [&](u64 offset) -> Expected<Record> {
    const std::size_t head_size = encoded_size(RecordHead{});
    const auto head = file_->read(offset, head_size).and_then(decode<RecordHead>);
    KEELHOLD_TRY(head);
    // The largest batch has well under this, with all its releases.
    const auto bytes = file_->read(offset + head_size, std::min<std::size_t>(head->size, 64 * mib));
    KEELHOLD_TRY(bytes);
    if (checksum_of(index_.source, offset, *bytes) != head->checksum) return failure("it is damaged");
    return decode<Record>(*bytes);
  };
  OldKeyMatch match;
  for (const Slot& slot : slots_for(key)) {
    auto record = read(slot.place * record_alignment);
    if (!record) {
      std::error_code ignored;
      fs::remove(path_, ignored);
      return unreadable(in_context(path_.string() + " will be made again", record.error()));
    }
    if (record->name == key) return OldKeyMatch{std::move(record->key)};
    match.has_other_form = match.has_other_form || bare_key(record->name) == bare_key(key);
  }
  return match;
}

const OldRecord* OldKeyFile::trace(TransferId id) const {
  const auto known = unfinished_by_id_.find(id);
  return known != unfinished_by_id_.end() ? &index_.unfinished[known->second] : nullptr;
}

}  // namespace keelhold
