#include "witness/copy_files.hpp"

#include <set>

#include "protocol/witness_messages.hpp"

namespace keelhold {
namespace {

constexpr std::size_t page_bytes = 4 * kib;
// A sync that need not grow the file skips the file system's own bookkeeping.
constexpr std::size_t growth_bytes = 128 * kib;
// The longest copy, with its owner, the pages' headers, and a part of a page for each piece.
constexpr std::size_t max_file_bytes = WitnessLimits::copy_bytes + 2 * growth_bytes;
static_assert((WitnessLimits::copy_pieces + 8) * page_bytes <= 2 * growth_bytes);

struct PageHeader {
  static constexpr std::size_t encoded_bytes = 47;

  Digest checksum{};  // of the rest of the page
  u64 generation = 0;
  u32 record = 0;
  u16 length = 0;
  bool ends_record = false;
};

constexpr std::size_t page_room = page_bytes - PageHeader::encoded_bytes;

Digest checksum_of(ByteView page, std::size_t length) {
  return sha256({page.first(PageHeader::encoded_bytes + length).subspan(sizeof(Digest))});
}

Bytes pages_of(ByteView record, u64 generation, u32 number) {
  Bytes pages(std::max<std::size_t>((record.size() + page_room - 1) / page_room, 1) * page_bytes);
  for (std::size_t offset = 0; offset < pages.size(); offset += page_bytes) {
    const std::span<u8> page = std::span(pages).subspan(offset, page_bytes);
    const ByteView part = record.first(std::min(record.size(), page_room));
    record = record.subspan(part.size());
    encode_at(page.data(), PageHeader{{}, generation, number, static_cast<u16>(part.size()), record.empty()});
    std::ranges::copy(part, page.subspan(PageHeader::encoded_bytes).begin());
    encode_at(page.data(), checksum_of(page, part.size()));
  }
  return pages;
}

std::optional<PageHeader> header_of(ByteView page) {
  const auto header = decode<PageHeader>(page.first(PageHeader::encoded_bytes));
  if (!header || header->generation == 0 || header->length > page_room ||
      header->checksum != checksum_of(page, header->length))
    return std::nullopt;
  return *header;
}

// It is inverted, which makes its length too great for a header. So it never passes for a record's page.
Bytes parity_of(ByteView pages) {
  Bytes parity(page_bytes, 0xff);
  for (; !pages.empty(); pages = pages.subspan(page_bytes))
    std::ranges::transform(parity, pages, parity.begin(), std::bit_xor<u8>());
  return parity;
}

// Repairs the first bad page, if it is of a record whose other pages and parity are intact.
void repair_last_record(Bytes& file) {
  const std::size_t pages = file.size() / page_bytes;
  const auto page = [&](std::size_t index) {
    return std::span(file).subspan(index * page_bytes, page_bytes);
  };
  std::size_t first = 0;
  std::size_t bad = 0;
  for (; bad < pages; ++bad) {
    const auto header = header_of(page(bad));
    if (!header) break;
    if (header->ends_record) first = bad + 1;
  }
  Bytes others;
  std::set<std::pair<u64, u32>> records;
  for (std::size_t index = first; index < pages; ++index) {
    if (index == bad) continue;
    others.insert(others.end(), page(index).begin(), page(index).end());
    const auto header = header_of(page(index));
    if (!header) break;  // the parity, if there is one
    records.emplace(header->generation, header->record);
  }
  const Bytes repaired = parity_of(others);
  const auto header = header_of(repaired);
  if (!header || bad == pages) return;
  records.emplace(header->generation, header->record);
  if (records.size() == 1) std::ranges::copy(repaired, page(bad).begin());
}

// The latest list of which a file has any page.
struct List {
  u64 generation = 0;
  std::vector<Bytes> records;  // those before the first that is bad
  bool is_damaged = false;
  u64 end = 0;
  Bytes last_pages;
};

List list_in(ByteView file) {
  std::vector<std::optional<PageHeader>> headers;
  List list;
  for (std::size_t offset = 0; offset + page_bytes <= file.size(); offset += page_bytes) {
    const auto& header = headers.emplace_back(header_of(file.subspan(offset, page_bytes)));
    if (header) list.generation = std::max(list.generation, header->generation);
  }
  const auto is_of_list = [&](const std::optional<PageHeader>& header) {
    return header && header->generation == list.generation;
  };
  Bytes record;
  std::size_t offset = 0;
  for (const auto& header : headers) {
    if (!header || !is_of_list(header) || header->record != list.records.size()) break;
    const ByteView part = file.subspan(offset + PageHeader::encoded_bytes, header->length);
    record.insert(record.end(), part.begin(), part.end());
    offset += page_bytes;
    if (!header->ends_record) continue;
    list.records.push_back(std::exchange(record, {}));
    const ByteView pages = file.first(offset).subspan(list.end);
    list.last_pages.assign(pages.begin(), pages.end());
    list.end = offset;
  }
  // No record is begun until the one before it is synced.
  list.is_damaged = std::ranges::any_of(headers, [&](const auto& header) {
    return is_of_list(header) && header->record > list.records.size();
  });
  return list;
}

// No record is ever written to a file's last page.
bool is_cut_short(ByteView file) {
  const std::size_t pages = file.size() / page_bytes;
  return file.size() < growth_bytes || header_of(file.subspan((pages - 1) * page_bytes, page_bytes));
}

std::string file_name(std::size_t slot, std::size_t half) {
  return fmt::format("copy-{}{}", slot, half == 0 ? 'a' : 'b');
}

}  // namespace

Expected<std::vector<std::size_t>> CopyFiles::slots(Files& files) {
  const auto names = files.list();
  KEELHOLD_TRY(names);
  std::vector<std::size_t> found;
  for (std::size_t slot = 0; slot < WitnessLimits::replica_bays; ++slot) {
    if (std::ranges::binary_search(*names, file_name(slot, 0)) ||
        std::ranges::binary_search(*names, file_name(slot, 1)))
      found.push_back(slot);
  }
  return found;
}

Expected<CopyFiles> CopyFiles::read(Files& files, std::size_t slot) {
  CopyFiles copy(files, slot);
  std::array<List, 2> lists;
  for (const std::size_t half : {0, 1}) {
    const auto file = files.open(file_name(slot, half));
    if (is_unreadable(file)) return tl::unexpected(file.error());
    if (!file) {
      copy.in_use_ = half;
      return copy;
    }
    auto bytes = (*file)->size().and_then(
        [&](u64 size) { return (*file)->read(0, std::min<u64>(size, max_file_bytes)); });
    KEELHOLD_TRY(bytes);
    if (is_cut_short(*bytes)) {
      copy.in_use_ = half;
      return copy;
    }
    repair_last_record(*bytes);
    lists.at(half) = list_in(*bytes);
  }
  copy.in_use_ = lists[1].generation > lists[0].generation ? 1 : 0;
  copy.generation_ = lists.at(copy.in_use_).generation;
  // A list whose first record is torn was never answered for, so the one before it stands.
  if (const List& latest = lists.at(copy.in_use_); latest.records.empty() && !latest.is_damaged)
    copy.in_use_ = 1 - copy.in_use_;
  List& list = lists.at(copy.in_use_);
  if (list.is_damaged || list.records.empty()) return copy;
  copy.has_list_ = true;
  copy.found_ = std::move(list.records);
  copy.last_found_ = std::move(list.last_pages);
  copy.end_ = list.end;
  return copy;
}

Expected<> CopyFiles::make_durable() {
  if (!has_list_) return {};
  const Bytes pages = std::exchange(last_found_, {});
  return write(in_use_, end_ - pages.size(), pages);
}

// The file that is not in use may hold an earlier list, which must not come back, so it is emptied first.
Expected<> CopyFiles::create_both() {
  halves_ = {};
  for (const std::size_t half : {1 - in_use_, in_use_}) {
    const auto file = files_->create(file_name(slot_, half));
    KEELHOLD_TRY(file);
    KEELHOLD_TRY((*file)->write(0, Bytes(growth_bytes)));
    KEELHOLD_TRY((*file)->sync());
  }
  return files_->sync_names();
}

// A file that has been removed or replaced still takes every write and sync, and keeps none.
Expected<> CopyFiles::open_again() {
  for (const std::size_t half : {0, 1}) {
    const u64 known_size = std::exchange(halves_.at(half), {}).size;
    auto file = files_->open(file_name(slot_, half));
    const auto size = file.and_then([](const auto& opened) { return opened->size(); });
    if (is_unreadable(size)) return tl::unexpected(size.error());
    has_list_ = has_list_ && size && *size >= growth_bytes;
    if (has_list_) halves_.at(half) = {std::move(*file), std::clamp<u64>(known_size, growth_bytes, *size)};
  }
  return {};
}

Expected<> CopyFiles::begin_list(ByteView record) {
  records_ = 0;
  if (has_list_) KEELHOLD_TRY(open_again());
  if (!has_list_) KEELHOLD_TRY(create_both());
  const Bytes pages = pages_of(record, ++generation_, 0);
  landmarks_.clear();
  KEELHOLD_TRY(write(1 - in_use_, 0, pages));
  has_list_ = true;
  in_use_ = 1 - in_use_;
  records_ = 1;
  end_ = pages.size();
  return check_written(pages);
}

Expected<> CopyFiles::append(ByteView record) {
  const u32 number = std::exchange(records_, 0);
  KEELHOLD_ASSERT(number > 0);
  const Bytes pages = pages_of(record, generation_, number);
  KEELHOLD_TRY(write(in_use_, end_, pages));
  records_ = number + 1;
  end_ += pages.size();
  return check_written(pages);
}

// The record before it is looked for too, since an older copy of the file may have been written over this
// one.
Expected<> CopyFiles::check_written(ByteView pages) {
  const ByteView checksum = pages.last(page_bytes).first(sizeof(Digest));
  landmarks_[end_ - page_bytes].assign(checksum.begin(), checksum.end());
  if (landmarks_.size() > 2) landmarks_.erase(landmarks_.begin());
  return check_still_there();
}

// It goes by the files' names, as read() would.
Expected<> CopyFiles::check_still_there() const {
  if (landmarks_.empty()) return {};
  for (const std::size_t half : {0, 1}) {
    const std::string name = file_name(slot_, half);
    const auto file = files_->open(name);
    KEELHOLD_TRY(file);
    const auto size = (*file)->size();
    KEELHOLD_TRY(size);
    if (*size < growth_bytes || (half == in_use_ && *size <= end_))
      return failure("{} has been cut short", name);
    if (half != in_use_) continue;
    for (const auto& [offset, checksum] : landmarks_) {
      const auto found = (*file)->read(offset, checksum.size());
      KEELHOLD_TRY(found);
      if (*found != checksum) return failure("{} has been replaced", name);
    }
  }
  return {};
}

Expected<> CopyFiles::write(std::size_t half, u64 offset, ByteView pages) {
  const u64 end = offset + pages.size() + page_bytes;
  if (end > max_file_bytes) return failure("the copy is too long");
  // A file that has failed once refuses every later sync, so it is kept open only after a success.
  Half open = std::exchange(halves_.at(half), {});
  if (!open.file) {
    auto file = files_->open(file_name(slot_, half));
    KEELHOLD_TRY(file);
    open = {std::move(*file), growth_bytes};
  }
  // The room is synced first, or a power cut could leave a record in the last page.
  if (end > open.size) {
    const auto size = open.file->size();
    KEELHOLD_TRY(size);
    open.size = std::max<u64>(*size, (end + growth_bytes - 1) / growth_bytes * growth_bytes);
    if (*size < open.size) KEELHOLD_TRY(open.file->write(*size, Bytes(open.size - *size)));
    KEELHOLD_TRY(open.file->sync());
  }
  Bytes with_parity = parity_of(pages);
  with_parity.insert(with_parity.begin(), pages.begin(), pages.end());
  KEELHOLD_TRY(open.file->write(offset, with_parity));
  KEELHOLD_TRY(open.file->sync());
  halves_.at(half) = std::move(open);
  return {};
}

}  // namespace keelhold
