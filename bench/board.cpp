#include "bench/board.hpp"

#include <sys/mman.h>

#include "os/descriptor.hpp"

namespace keelhold::bench {

void raise_to(SharedCount& highest, u64 value) {
  u64 seen = highest;
  while (seen < value && !highest.compare_exchange_weak(seen, value)) {
  }
}

void AnswerTimes::note(Position position, u64 now_us) {
  Slot& slot = slots_[position % slots_.size()];
  if (slot.end > position) return;
  slot.time_us = now_us;
  slot.end = position + 1;
}

u64 AnswerTimes::of(Position position) const {
  const Slot& slot = slots_[position % slots_.size()];
  if (slot.end <= position) return no_time_us;
  const u64 time_us = slot.time_us;
  return slot.end == position + 1 ? time_us : 0;
}

Expected<std::shared_ptr<Board>> Board::create(std::size_t drivers) {
  if (drivers > most_drivers) return failure("a run has at most {} threads", most_drivers);
  const std::size_t bytes = sizeof(Board) + drivers * sizeof(Details);
  void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return system_failure("cannot map shared memory");
  auto* details = reinterpret_cast<Details*>(static_cast<u8*>(memory) + sizeof(Board));
  return std::shared_ptr<Board>(new (memory) Board(drivers, details),
                                [bytes](Board* board) { ::munmap(board, bytes); });
}

u64 Board::sum(SharedCount Tally::* count) const {
  u64 total = 0;
  for (std::size_t driver = 0; driver < drivers_; ++driver) total += tallies_[driver].*count;
  return total;
}

void Board::start_in(Duration delay) {
  start_ = std::chrono::steady_clock::now() + delay;
}

std::int64_t Board::clock_us() const {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now() - start_.load()).count();
}

void Board::on_answer(u64 now_us) {
  u64 last_us = last_answer_us;
  while (last_us < now_us && !last_answer_us.compare_exchange_weak(last_us, now_us)) {
  }
  measure_gap(last_us, now_us);
}

void Board::measure_gap(u64 last_us, u64 now_us) {
  if (now_us <= last_us + longest_gap_us) return;
  u64 oldest_us = now_us;
  for (const Tally& tally : tallies()) oldest_us = std::min<u64>(oldest_us, tally.oldest_waiting_us);
  raise_to(longest_gap_us, now_us - std::max(last_us, oldest_us));
}

void Board::fail(const Error& reason) {
  if (!failed_.exchange(true)) reason.message.copy(reason_.data(), reason_.size() - 1);
}

}  // namespace keelhold::bench
