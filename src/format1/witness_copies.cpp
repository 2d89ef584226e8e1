#include "format1/witness_copies.hpp"

#include <map>
#include <ranges>
#include <set>

namespace keelhold::format1 {
namespace {

constexpr std::size_t page_bytes = 4 * kib;
constexpr u64 min_file_bytes = 128 * kib;
constexpr u64 max_file_bytes = 1280 * kib;
constexpr std::size_t slots = 128;
// A replica prepared a block only once it had executed the one so far below.
constexpr u64 pipeline_depth = 8;

struct PageHeader {
  static constexpr std::size_t encoded_bytes = 47;

  Digest checksum{};  // of the rest of the page
  u64 generation = 0;
  u32 record = 0;
  u16 length = 0;
  bool ends_record = false;
};

// A list's first record. The others are pieces.
struct ListStart {
  Digest cluster{};
  Seat seat = 0;
  Incarnation incarnation;
  PublicKey first_key{};
  Address bay;
  std::optional<Lease> lease;
  Bytes piece;  // empty until a seat's first replica has run
};

struct Piece {
  Height executed;
  Digest chain{};
  Epoch oldest;
  Epoch newest;
  std::vector<std::variant<Reservation, Lock, EnteredView>> records;
};

// A copy is a list of records. Two files took turns to hold it, and each new list had the next generation.
struct List {
  std::vector<Bytes> records;  // those before the first that is bad
  Bytes unfinished;
  std::size_t end = 0;
  bool is_damaged = false;  // a later record was begun, so the bad one had been synced
};

std::string file_name(std::size_t slot, char half) {
  return fmt::format("copy-{}{}", slot, half);
}

Expected<std::set<std::size_t>> slots_in(Files& folder) {
  const auto names = folder.list();
  KEELHOLD_TRY(names);
  std::set<std::size_t> found;
  for (std::size_t slot = 0; slot < slots; ++slot) {
    for (const char half : {'a', 'b'}) {
      if (std::ranges::binary_search(*names, file_name(slot, half))) found.insert(slot);
    }
  }
  return found;
}

void add_pages(ByteView file, std::map<u64, List>& lists) {
  for (std::size_t offset = 0; offset + page_bytes <= file.size(); offset += page_bytes) {
    const ByteView page = file.subspan(offset, page_bytes);
    const auto header = decode<PageHeader>(page.first(PageHeader::encoded_bytes));
    if (!header || header->generation == 0 || header->length > page_bytes - PageHeader::encoded_bytes)
      continue;
    const ByteView used = page.first(PageHeader::encoded_bytes + header->length);
    if (header->checksum != sha256({used.subspan(sizeof(Digest))})) continue;
    List& list = lists[header->generation];
    list.is_damaged = list.is_damaged || header->record > list.records.size();
    if (offset != list.end || header->record != list.records.size()) continue;
    list.end += page_bytes;
    list.unfinished.insert(list.unfinished.end(), used.begin() + PageHeader::encoded_bytes, used.end());
    if (header->ends_record) list.records.push_back(std::exchange(list.unfinished, {}));
  }
}

Expected<List> read_list(Files& folder, std::size_t slot) {
  std::map<u64, List> lists;
  bool is_damaged = false;
  for (const char half : {'a', 'b'}) {
    const auto bytes = folder.open(file_name(slot, half)).and_then([](const std::shared_ptr<File>& file) {
      return file->size().and_then([&](u64 size) { return file->read(0, std::min(size, max_file_bytes)); });
    });
    if (is_unreadable(bytes)) return tl::unexpected(bytes.error());
    is_damaged = is_damaged || !bytes || bytes->size() < min_file_bytes;
    if (bytes) add_pages(*bytes, lists);
  }
  // A list whose first record is torn was never answered for, so the one before it stands.
  for (List& list : lists | std::views::values | std::views::reverse) {
    is_damaged = list.is_damaged = is_damaged || list.is_damaged;
    if (!list.records.empty()) return std::move(list);
  }
  return List{};
}

void add_piece(ByteView bytes, WitnessCopy& copy) {
  auto piece = bytes.empty() ? Piece{} : decode<Piece>(bytes);
  copy.is_whole = copy.is_whole && piece;
  if (!piece) return;
  copy.executed = std::max(copy.executed, piece->executed);
  for (auto& record : piece->records) {
    if (auto* lock = std::get_if<Lock>(&record)) copy.locks.push_back(std::move(*lock));
  }
}

}  // namespace

Height WitnessCopy::reach() const {
  Height height = executed;
  for (const Lock& lock : locks) height = std::max(height, lock.block.height - pipeline_depth);
  return height;
}

Expected<bool> has_witness_copies(Files& folder) {
  return slots_in(folder).map([](const std::set<std::size_t>& found) { return !found.empty(); });
}

Expected<std::vector<WitnessCopy>> read_witness_copies(const Digest& cluster, Seat seat, Files& folder) {
  const auto used = slots_in(folder);
  KEELHOLD_TRY(used);
  std::vector<WitnessCopy> copies;
  for (const std::size_t slot : *used) {
    auto list = read_list(folder, slot);
    KEELHOLD_TRY(list);
    if (list->records.empty()) continue;
    auto start = decode<ListStart>(list->records.front());
    if (!start) return failure("a witness's copy is not of format 2");
    if (start->cluster != cluster || start->seat != seat) continue;
    list->records.front() = std::move(start->piece);
    copies.push_back(
        {.incarnation = start->incarnation, .first_key = start->first_key, .is_whole = !list->is_damaged});
    for (const Bytes& piece : list->records) add_piece(piece, copies.back());
  }
  return copies;
}

}  // namespace keelhold::format1
