#include "ledger/call_ring.hpp"

#include <sodium.h>

namespace keelhold {

Expected<CallRing> CallRing::restore(u64 calls, UnreadPages& unread, const Shape& shape) {
  if (shape.capacity > limits::remembered_calls) return failure("the ring of calls is too large");
  CallRing ring(shape);
  ring.calls_ = calls;
  KEELHOLD_TRY(restore_into(ring.rows_, std::min(calls, shape.capacity), unread));
  for (u64 slot = 0; slot < ring.size(); ++slot) {
    const CallRow row = ring[slot];
    if (ring.slot_of(row.book, row.key)) return failure("the ring of calls has a key twice");
    ring.index(slot);
  }
  return ring;
}

std::optional<u64> CallRing::slot_of(BookId book, const KeyDigest& key) const {
  const u32 hash = hash_of(book, key);
  for (std::size_t place = wrap(hash); cells_[place].slot != Cell::no_slot; place = wrap(place + 1)) {
    if (cells_[place].hash != hash) continue;
    const CallRow row = rows_[cells_[place].slot];
    if (row.book == book && row.key == key) return cells_[place].slot;
  }
  return std::nullopt;
}

void CallRing::prefetch(BookId book, const KeyDigest& key) const {
  __builtin_prefetch(&cells_[wrap(hash_of(book, key))]);
}

std::optional<CallRow> CallRing::push(const CallRow& row) {
  if (capacity() == 0) return row;
  const u64 slot = next_slot();
  ++calls_;
  std::optional<CallRow> dropped;
  if (slot == size()) {
    rows_.push_back(row);
  } else {
    dropped = rows_[slot];
    unindex(slot);
    rows_.set(slot, row);
  }
  index(slot);
  return dropped;
}

u32 CallRing::hash_of(BookId book, const KeyDigest& key) const {
  const struct {
    BookId book;
    KeyDigest key;
  } input{book, key};
  std::array<u8, crypto_shorthash_BYTES> hash;
  crypto_shorthash(hash.data(), reinterpret_cast<const u8*>(&input), sizeof input, shape_.seed.data());
  return static_cast<u32>(std::bit_cast<u64>(hash));
}

void CallRing::index(u64 slot) {
  if (2 * size() > cells_.size()) {
    for (const Cell cell : std::exchange(cells_, std::vector<Cell>(std::bit_ceil(2 * size())))) {
      if (cell.slot != Cell::no_slot) put(cell);
    }
  }
  const CallRow row = rows_[slot];
  put({hash_of(row.book, row.key), static_cast<u32>(slot)});
}

void CallRing::put(Cell cell) {
  std::size_t place = wrap(cell.hash);
  while (cells_[place].slot != Cell::no_slot) place = wrap(place + 1);
  cells_[place] = cell;
}

void CallRing::unindex(u64 slot) {
  const CallRow row = rows_[slot];
  std::size_t gap = wrap(hash_of(row.book, row.key));
  while (cells_[gap].slot != slot) gap = wrap(gap + 1);
  // Each later cell of the run moves into the gap, unless that would put it before its own first place.
  for (std::size_t place = wrap(gap + 1); cells_[place].slot != Cell::no_slot; place = wrap(place + 1)) {
    if (wrap(place - cells_[place].hash) < wrap(place - gap)) continue;
    cells_[gap] = cells_[place];
    gap = place;
  }
  cells_[gap] = {};
}

}  // namespace keelhold
