#pragma once

#include "base/codec.hpp"
#include "protocol/snapshot.hpp"

namespace keelhold {

// The pages of a snapshot that have not been restored yet.
using UnreadPages = std::span<const SharedBytes>;

// An array of rows, kept in their canonical encoding in copy-on-write pages, so that a snapshot of it is a
// list of pointers. Every Row encodes to exactly `row_bytes`.
//
// Random writes would copy nearly every page within moments of a snapshot. So pages can be copied at leisure
// beforehand: a page's twin takes every write too, and goes to the next snapshot in its place. By default
// that is done for the first 64 MiB.
template <class Row, std::size_t row_bytes = sizeof(Row), u64 most_copied_ahead = 16'384>
class PagedTable {
 public:
  PagedTable() = default;
  // Two tables must never both write one page.
  PagedTable(PagedTable&&) noexcept = default;
  PagedTable& operator=(PagedTable&&) noexcept = default;

  // Takes the pages of `rows` rows from the front of `unread`. Both are untrusted.
  static Expected<PagedTable> restore(u64 rows, UnreadPages& unread) {
    if (rows > unread.size() * rows_per_page) return failure("the snapshot lacks pages");
    PagedTable table;
    while (table.size_ < rows) {
      const SharedBytes& page = unread.front();
      const u64 count = std::min(rows - table.size_, rows_per_page);
      if (!page || page->size() != count * row_bytes) return failure("a page has the wrong size");
      codec::Reader reader(*page);
      for (Row row{}; !reader.at_end();) {
        if (!reader.read(row)) return failure("a page holds a malformed row");
      }
      table.pages_.push_back(page);
      table.starts_.push_back(page->data());
      table.is_own_.push_back(false);
      if (table.pages_.size() <= most_copied_ahead) table.make_own(table.pages_.size() - 1);
      table.size_ += count;
      unread = unread.subspan(1);
    }
    return table;
  }

  u64 size() const { return size_; }

  [[gnu::flatten]] Row operator[](u64 index) const {
    KEELHOLD_ASSERT(index < size_);
    Row row{};
    const u8* next = address_of(index);
    const auto take = [&](auto& field) {
      std::memcpy(&field, next, sizeof field);
      next += sizeof field;
    };
    // Every row was encoded here or checked by restore(), so it needs none of codec::Reader's checks.
    if constexpr (codec::Raw<Row>) {
      take(row);
    } else {
      boost::pfr::for_each_field(row, take);
    }
    return row;
  }

  // In a large table, even finding a row misses the cache. Call this some time before prefetch().
  void prefetch_address(u64 index) const {
    if (index >= size_) return;
    __builtin_prefetch(&starts_[index / rows_per_page]);
    if (index / rows_per_page < twin_starts_.size()) __builtin_prefetch(&twin_starts_[index / rows_per_page]);
    __asm__ volatile("");
  }

  void prefetch(u64 index) const {
    if (index >= size_) return;
    __builtin_prefetch(address_of(index));
    __builtin_prefetch(address_of(index) + row_bytes - 1);
    // GCC would otherwise find that this function has no effect, and remove its calls.
    __asm__ volatile("");
  }

  void set(u64 index, const Row& row) {
    KEELHOLD_ASSERT(index < size_);
    const std::size_t page = index / rows_per_page;
    make_own(page);
    encode_at(const_cast<u8*>(address_of(index)), row);
    if (page < twin_starts_.size() && twin_starts_[page] != nullptr) {
      encode_at(twin_starts_[page] + index % rows_per_page * row_bytes, row);
    }
  }

  void push_back(const Row& row) {
    std::array<u8, row_bytes> encoded;
    encode_at(encoded.data(), row);
    push_back_encoded(encoded);
  }

  void push_back_encoded(std::span<const u8, row_bytes> encoded) {
    if (size_ % rows_per_page == 0) {
      pages_.emplace_back();
      starts_.emplace_back();
      is_own_.push_back(false);
    }
    make_own(pages_.size() - 1);
    auto& page = const_cast<Bytes&>(*pages_.back());
    page.insert(page.end(), encoded.begin(), encoded.end());
    ++size_;
  }

  // Not for a table that is copied ahead.
  void pop_back() {
    KEELHOLD_ASSERT(size_ > 0 && twins_.empty());
    if (--size_ % rows_per_page == 0) {
      pages_.pop_back();
      starts_.pop_back();
      is_own_.pop_back();
    } else {
      make_own(pages_.size() - 1);
      const_cast<Bytes&>(*pages_.back()).resize(size_ % rows_per_page * row_bytes);
    }
  }

  std::size_t page_count() const { return pages_.size(); }

  // Gives twins to this share of the pages, from 0 to 1, that could have one. It changes no contents.
  void copy_ahead(double share) {
    // Only whole pages, which push_back() leaves alone.
    const auto most = static_cast<double>(std::min(size_ / rows_per_page, most_copied_ahead));
    while (twins_.size() < static_cast<std::size_t>(most * share)) {
      const std::size_t page = twins_.size();
      // One that is still shared is rarely written.
      auto twin = is_own_[page] ? std::make_shared<Bytes>(*pages_[page]) : nullptr;
      twin_starts_.push_back(twin ? twin->data() : nullptr);
      twins_.push_back(std::move(twin));
    }
  }

  void share_into(Snapshot& snapshot) {
    constexpr std::size_t lookahead = 16;
    for (std::size_t index = 0; index < pages_.size(); ++index) {
      // The reference count lies beside the Bytes, and missing it in the cache is most of the cost.
      if (index + lookahead < pages_.size()) __builtin_prefetch(pages_[index + lookahead].get(), 1);
      is_own_[index] = index < twins_.size() && twins_[index];
      snapshot.push_back(is_own_[index] ? std::move(twins_[index]) : pages_[index]);
    }
    twins_.clear();
    twin_starts_.clear();
  }

 private:
  static constexpr u64 rows_per_page = 4 * kib / row_bytes;

  const u8* address_of(u64 index) const {
    return starts_[index / rows_per_page] + index % rows_per_page * row_bytes;
  }

  void make_own(std::size_t page) {
    if (is_own_[page]) return;
    auto fresh = std::make_shared<Bytes>();
    fresh->reserve(rows_per_page * row_bytes);  // so that push_back() never moves it
    if (pages_[page]) fresh->assign(pages_[page]->begin(), pages_[page]->end());
    starts_[page] = fresh->data();
    pages_[page] = std::move(fresh);
    is_own_[page] = true;
  }

  std::vector<SharedBytes> pages_;
  // These two are all that reading or writing a row needs, and are small enough to stay in the cache.
  std::vector<const u8*> starts_;
  // Set until a snapshot shares the page. A use count would not do: another thread's dropping its pointer
  // does not order that thread's reads before our writes.
  std::vector<bool> is_own_;
  // Of the first so many pages; null where there is none.
  std::vector<SharedBytes> twins_;
  std::vector<u8*> twin_starts_;
  u64 size_ = 0;
};

}  // namespace keelhold
