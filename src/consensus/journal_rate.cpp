#include "consensus/journal_rate.hpp"

#include <utility>

namespace keelhold {
namespace {

// With fewer, longer slots save CPU and still lengthen the slowest waits.
constexpr u64 min_seats = 7;
// Entries a second, times the seats. journal/slots-that-follow-the-load.md has the rates that were tried.
constexpr u64 moderate_rate = 70'000;
constexpr u64 busy_rate = 245'000;
// For each request. A payroll is little work for its size. But gateways that are kept waiting put several
// payments into one request, and that must not end the longer slots.
constexpr u64 max_entries_counted = 8;
constexpr Duration span = 1s;
constexpr Duration load_lasts = 3 * span + span / 2;

}  // namespace

// It counts at the first block of each of the clock's seconds, so that all processes count the same blocks.
void JournalRate::on_header(const BlockHeader& header, Time now) {
  if (header.height <= height_) return;
  // A door is not sent every header.
  const u64 blocks = header.height.value - std::exchange(height_, header.height).value;
  entries_ += std::min(header.journal_size - std::exchange(journal_size_, header.journal_size),
                       blocks * header.result_count * max_entries_counted);
  if (now.time_since_epoch() / span == counted_at_.time_since_epoch() / span) return;
  const Duration elapsed = std::max(now - std::exchange(counted_at_, now), span);
  const u64 per_second = std::exchange(entries_, 0) * 1000 / static_cast<u64>(elapsed / 1ms);
  if (seats_ < min_seats) return;
  if (per_second * seats_ >= moderate_rate) moderate_until_ = now + load_lasts;
  if (per_second * seats_ >= busy_rate) busy_until_ = now + load_lasts;
}

ClusterLoad JournalRate::load(Time now) const {
  if (now < busy_until_) return ClusterLoad::busy;
  return now < moderate_until_ ? ClusterLoad::moderate : ClusterLoad::light;
}

}  // namespace keelhold
