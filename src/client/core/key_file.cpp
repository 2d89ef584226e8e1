#include "client/core/key_file.hpp"

#include <limits>

#include "protocol/key_forms.hpp"

namespace keelhold {
namespace {

constexpr std::size_t page_bytes = 4 * kib;
constexpr std::size_t body_bytes = page_bytes - sizeof(Digest);
constexpr std::size_t records_per_page = body_bytes / CachedKey::encoded_bytes;
// A merge holds this much of each file.
constexpr std::size_t pages_per_step = 64;

struct Trailer {
  KeyFileHeader header;
  u64 records = 0;
  Digest checksum{};
};

// Seven of the filter's bits. The keys of one page share their first bytes, so these come from the stem's
// last.
template <std::size_t filter_bytes>
std::array<std::size_t, 7> filter_bits(const KeyDigest& key, const std::array<u8, filter_bytes>& /*filter*/) {
  const auto words = std::bit_cast<std::array<u32, 4>>(key);
  std::array<std::size_t, 7> bits{};
  u32 next = words[2];
  for (std::size_t& bit : bits) {
    bit = (u64{next} * filter_bytes * 8) >> 32;
    next += words[1];
  }
  return bits;
}

}  // namespace

CachedKey CachedKey::of(const KeyDigest& key, TransferId id, Time time) {
  const std::int64_t seconds = std::chrono::ceil<std::chrono::seconds>(time.time_since_epoch()).count();
  return {key, id, static_cast<u32>(std::clamp<std::int64_t>(seconds, 0, std::numeric_limits<u32>::max()))};
}

bool KeySearch::matches(const KeyDigest& other) const {
  return is_by_prefix ? std::equal(key.begin(), key.begin() + sizeof(KeyPrefix), other.begin())
                      : stem_of(key) == stem_of(other);
}

void KeySearch::offer(const CachedKey& record) {
  if (!matches(record.key) || record.time() < since) return;
  if (!found || record.id < *found) found = record.id;
}

class KeyFile::Writer {
 public:
  static Expected<Writer> create(Files& files, const std::string& name, const KeyFileHeader& header,
                                 u64 max_records) {
    auto file = files.create(name + std::string(partial_suffix));
    KEELHOLD_TRY(file);
    KeyFile made(name, std::move(*file), header);
    made.index_.reserve(max_records / records_per_page + 1);
    return Writer(std::move(made));
  }

  // In rising order.
  Expected<> add(const CachedKey& record) {
    const std::size_t slot = made_.records_++ % records_per_page;
    if (slot == 0) {
      if (pages_.size() == pages_per_step * page_bytes) KEELHOLD_TRY(write_pages());
      pages_.resize(pages_.size() + page_bytes);
      made_.index_.emplace_back();
    }
    encode_at(&pages_[pages_.size() - page_bytes + slot * CachedKey::encoded_bytes], record);
    PageIndex& page = made_.index_.back();
    page.last = record.key;
    for (const std::size_t bit : filter_bits(record.key, page.filter)) page.filter[bit / 8] |= 1 << bit % 8;
    return {};
  }

  Expected<Shared> finish(Files& files) {
    KEELHOLD_TRY(write_pages());
    const u64 index_at = pages_written_ * page_bytes;
    KEELHOLD_TRY(made_.file_->write(index_at, made_.index_bytes()));
    KEELHOLD_TRY(made_.file_->write(index_at + made_.index_bytes().size(),
                                    encode(Trailer{made_.header_, made_.records_, made_.index_checksum()})));
    // Another process may have removed it, having those ids already. The open file serves all the same.
    std::ignore = files.rename(made_.name_ + std::string(partial_suffix), made_.name_);
    return std::make_shared<const KeyFile>(std::move(made_));
  }

 private:
  explicit Writer(KeyFile made) : made_(std::move(made)) {}

  Expected<> write_pages() {
    const u64 offset = pages_written_ * page_bytes;
    for (std::size_t at = 0; at < pages_.size(); at += page_bytes) {
      encode_at(&pages_[at + body_bytes], made_.page_checksum(pages_written_++, {&pages_[at], body_bytes}));
    }
    return made_.file_->write(offset, std::exchange(pages_, {}));
  }

  KeyFile made_;
  Bytes pages_;
  u64 pages_written_ = 0;
};

class KeyFile::Cursor {
 public:
  explicit Cursor(const KeyFile& file) : file_(file) {}

  // Null at the end. It is valid until the next peek().
  Expected<const CachedKey*> peek() {
    if (next_ == records_.size() && page_ < file_.index_.size()) {
      auto records = file_.read_pages(page_, pages_per_step);
      KEELHOLD_TRY(records);
      records_ = std::move(*records);
      page_ += pages_per_step;
      next_ = 0;
    }
    return next_ < records_.size() ? &records_[next_] : nullptr;
  }
  void advance() { ++next_; }

 private:
  const KeyFile& file_;
  std::vector<CachedKey> records_;
  std::size_t page_ = 0;
  std::size_t next_ = 0;
};

KeyFile::KeyFile(std::string name, std::shared_ptr<File> file, const KeyFileHeader& header)
    : name_(std::move(name)), file_(std::move(file)), header_(header), seed_(digest_of(header)) {}

Expected<KeyFile::Shared> KeyFile::open(Files& files, const std::string& name) {
  const auto file = files.open(name);
  KEELHOLD_TRY(file);
  const auto size = (*file)->size();
  KEELHOLD_TRY(size);
  const std::size_t trailer_bytes = encoded_size(Trailer{});
  if (*size < trailer_bytes) return failure("{} is cut short", name);
  const auto trailer = (*file)->read(*size - trailer_bytes, trailer_bytes).and_then(decode<Trailer>);
  KEELHOLD_TRY(trailer);
  const u64 pages = (*size - trailer_bytes) / (page_bytes + sizeof(PageIndex));
  if (pages != (trailer->records + records_per_page - 1) / records_per_page) {
    return failure("{} has the wrong length", name);
  }
  const auto index = (*file)->read(pages * page_bytes, pages * sizeof(PageIndex));
  KEELHOLD_TRY(index);

  KeyFile opened(name, *file, trailer->header);
  opened.records_ = trailer->records;
  opened.index_.resize(pages);
  std::ranges::copy(*index, reinterpret_cast<u8*>(opened.index_.data()));
  if (opened.index_checksum() != trailer->checksum) return failure("the index of {} is damaged", name);
  return std::make_shared<const KeyFile>(std::move(opened));
}

Expected<KeyFile::Shared> KeyFile::write(Files& files, const std::string& name, const KeyFileHeader& header,
                                         std::vector<CachedKey> records) {
  std::ranges::sort(records);
  auto writer = Writer::create(files, name, header, records.size());
  KEELHOLD_TRY(writer);
  for (const CachedKey& record : records) KEELHOLD_TRY(writer->add(record));
  return writer->finish(files);
}

KeyFileHeader KeyFile::merged_header(const KeyFile& older, const KeyFile& newer) {
  const KeySpan& first = older.header_.span;
  const KeySpan& second = newer.header_.span;
  KEELHOLD_ASSERT(first.after <= second.after && second.after <= first.last);
  KeyFileHeader header = first.last > second.last ? older.header_ : newer.header_;
  header.span = {first.after, header.span.last, first.before, std::max(first.newest, second.newest),
                 first.idle + idle_between(first.end(), second.before) + second.idle};
  return header;
}

Expected<KeyFile::Shared> KeyFile::merge(Files& files, const std::string& name, const KeyFile& older,
                                         const KeyFile& newer) {
  auto writer = Writer::create(files, name, merged_header(older, newer), older.size() + newer.size());
  KEELHOLD_TRY(writer);
  Cursor left(older);
  Cursor right(newer);
  while (true) {
    const auto first = left.peek();
    KEELHOLD_TRY(first);
    const auto second = right.peek();
    KEELHOLD_TRY(second);
    if (*first == nullptr && *second == nullptr) return writer->finish(files);
    const bool takes_first = *second == nullptr || (*first != nullptr && **first <= **second);
    KEELHOLD_TRY(writer->add(takes_first ? **first : **second));
    if (takes_first) left.advance();
    if (!takes_first || (*second != nullptr && **second == **first)) right.advance();
  }
}

bool KeyFile::may_hold(const KeyDigest& key) const {
  const std::size_t page = first_page_for(key);
  if (page == index_.size()) return false;
  const auto& filter = index_[page].filter;
  return std::ranges::all_of(filter_bits(key, filter),
                             [&](std::size_t bit) { return (filter[bit / 8] >> bit % 8 & 1) != 0; });
}

Expected<> KeyFile::find(KeySearch& search) const {
  for (std::size_t page = first_page_for(search.key); page < index_.size(); ++page) {
    const auto records = read_pages(page, 1);
    KEELHOLD_TRY(records);
    for (const CachedKey& record : *records) search.offer(record);
    if (!search.matches(index_[page].last)) break;
  }
  return {};
}

Expected<> KeyFile::verify() const {
  for (std::size_t page = 0; page < index_.size(); page += pages_per_step) {
    KEELHOLD_TRY(read_pages(page, pages_per_step));
  }
  return {};
}

std::size_t KeyFile::first_page_for(const KeyDigest& key) const {
  return static_cast<std::size_t>(std::ranges::lower_bound(index_, stem_of(key), {}, &PageIndex::last) -
                                  index_.begin());
}

Digest KeyFile::page_checksum(u64 page, ByteView body) const {
  return sha256({seed_, encode(page), body});
}

Digest KeyFile::index_checksum() const {
  return sha256({seed_, encode(records_), index_bytes()});
}

ByteView KeyFile::index_bytes() const {
  return {reinterpret_cast<const u8*>(index_.data()), index_.size() * sizeof(PageIndex)};
}

Expected<std::vector<CachedKey>> KeyFile::read_pages(std::size_t first, std::size_t max_count) const {
  const std::size_t end = std::min(first + max_count, index_.size());
  const auto bytes = file_->read(first * page_bytes, (end - first) * page_bytes);
  KEELHOLD_TRY(bytes);
  std::vector<CachedKey> records;
  records.reserve((end - first) * records_per_page);
  for (std::size_t page = first; page < end; ++page) {
    const ByteView stored = ByteView(*bytes).subspan((page - first) * page_bytes, page_bytes);
    if (!std::ranges::equal(page_checksum(page, stored.first(body_bytes)), stored.subspan(body_bytes))) {
      return failure("page {} of {} is damaged", page, name_);
    }
    codec::Reader reader(stored);
    for (u64 left = std::min<u64>(records_per_page, records_ - page * records_per_page); left > 0; --left) {
      KEELHOLD_ASSERT(reader.read(records.emplace_back()));
    }
  }
  return records;
}

}  // namespace keelhold
