#pragma once

#include <algorithm>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace keelhold::limits {

// With more, the longest NewView would not fit in a message: see links.cpp.
inline constexpr std::size_t seats = 16;
// One for the replica, and two for each of up to 16 doors: a door and its successor overlap.
inline constexpr std::size_t lanes_per_seat = 33;
// Every lease carries the signed list of replaced wardens: 38 bytes for each, and 66 for each signature.
inline constexpr std::size_t warden_list_bytes = 768;

inline constexpr u64 accounts = 1'000'000'000;
inline constexpr u64 accounts_per_order = 65'536;
inline constexpr u64 gateways = 1'000'000;
// All balances together, so that each also fits a signed 64-bit integer.
inline constexpr u64 money = (u64{1} << 63) - 1;

inline constexpr std::size_t operations_per_request = 1024;
// In quotas, an operation counts as at least this long. Reads are shorter, and as much work.
inline constexpr std::size_t min_operation_bytes = 56;
// Of an operator's or the clerk's command.
inline constexpr std::size_t action_bytes = 256;
inline constexpr std::size_t entries_per_query = 256;
// Blocks, or batches, in one message.
inline constexpr std::size_t parts_per_reply = 256;
// An auditor gets the journal in slices: 147 KiB of plain transfers, and at most 1 MiB.
inline constexpr u64 entries_per_slice = 1024;
// A reply to FetchChunks has no more entries than this, so that a vote never waits long behind one. It ends
// sooner with the chunk that makes it this long. A slice of the longest entries that the rules allow
// still comes whole.
inline constexpr u64 entries_per_chunks_reply = 4096;
inline constexpr std::size_t chunks_reply_bytes = 640 * kib;
// One for a vault, and one for its successor.
inline constexpr u16 vault_bays = 2;

inline constexpr std::size_t batch_bytes = 256 * kib;
// A little more than fit as transfers. Reads are shorter, and as much work.
inline constexpr u64 batch_operations = 6000;
// A lane's credit: how much of it may be unexecuted.
inline constexpr std::size_t lane_batches = 32;
inline constexpr std::size_t lane_bytes = 1 * mib;
// Distant seats and slow disks get more: 20 MB a second, for the four quorum's delays that a batch takes.
constexpr std::size_t lane_credit(Duration quorum_delay) {
  return std::clamp(static_cast<std::size_t>(20 * 4 * quorum_delay.count()), lane_bytes, 4 * lane_bytes);
}
// How much a replica holds of all of a seat's lanes, besides each lane's next batch. A writer's credit runs
// from what it has seen executed, which may be ahead of the replica.
inline constexpr std::size_t seat_batches = 2 * lane_batches;
constexpr std::size_t seat_credit(Duration quorum_delay) {
  return 2 * lane_credit(quorum_delay) + batch_bytes;
}
inline constexpr std::size_t seat_bytes = seat_credit(0s);
// A block's part from one seat. Each batch in it was within that bound at some honest replica.
inline constexpr std::size_t seat_bytes_per_block =
    seats * (seat_credit(1s) + (lanes_per_seat + 1) * batch_bytes);
// A replica prepares height h only once it has executed h - pipeline_depth.
inline constexpr u64 pipeline_depth = 8;

// A lane's results in one block go to its door in ranges that end once they are this long.
inline constexpr std::size_t result_range_bytes = 256 * kib;

inline constexpr std::size_t page_bytes = 64 * kib;

inline constexpr std::size_t to_door_bytes = 64 * kib;
inline constexpr std::size_t from_door_bytes = 1 * mib + 64 * kib;  // a slice, and its proof
inline constexpr std::size_t peer_message_bytes = 4 * mib;
// A link drops what is sent while this much waits. Whatever is lost is asked for again, but a burst that is
// longer than this would lose its end every time.
inline constexpr std::size_t peer_queue_bytes = 16 * mib;
// A reply to FetchContents ends with the batch that makes it this long, even within a block.
inline constexpr std::size_t contents_reply_bytes = 2 * mib;
// A supplier reads this many replies at once for one process.
inline constexpr std::size_t replies_at_once = 3;
// Those replies, or one lane's batches, leave room in the queue for as much again.
static_assert(2 * replies_at_once * (contents_reply_bytes + batch_bytes) <= peer_queue_bytes);
static_assert(2 * (lane_credit(1s) + batch_bytes) <= peer_queue_bytes);

// Catching up must be faster than the cluster can be made to run, so the lanes' ceiling is derived here from
// the rate of fetching. A byte a microsecond is a megabyte a second.
//
// In the stream of batches that is fetched, a block counts as at least this long. That bounds a reply's
// blocks.
inline constexpr std::size_t least_block_bytes = contents_reply_bytes / parts_per_reply;
// A replica asks for this many replies beyond what it has.
inline constexpr std::size_t replies_ahead = 20;
// A source has this long for a reply, and two round trips.
inline constexpr Duration least_reply_time = 100ms;
// The pace at which a link is read while a reply is awaited.
inline constexpr std::size_t reply_bytes_per_microsecond = 120;
// Between sites that are further apart, the margin below shrinks. It is gone at about 80 ms.
inline constexpr Duration furthest_round_trip = 30ms;
inline constexpr std::size_t fetched_bytes_per_microsecond = [] {
  const auto round_trip = static_cast<std::size_t>(furthest_round_trip.count());
  const std::size_t sending = contents_reply_bytes / reply_bytes_per_microsecond;
  const std::size_t from_one =
      std::min(reply_bytes_per_microsecond, replies_at_once * contents_reply_bytes / (round_trip + sending));
  // f + 1 honest replicas are within a pipeline of the furthest, and f is at least 1.
  const std::size_t from_honest_seats = 2 * from_one;
  const std::size_t beside_slow_seats =
      replies_ahead * contents_reply_bytes / (Duration(least_reply_time).count() + 2 * round_trip);
  return std::min(from_honest_seats, beside_slow_seats);
}();
// For all seats' lanes together: half of that, less a short block in every millisecond.
inline constexpr std::size_t ordered_bytes_per_microsecond =
    fetched_bytes_per_microsecond / 2 - least_block_bytes / 1000;
// What is fetched must be executed too, so a request counts as at least this long.
inline constexpr std::size_t least_request_bytes = 384;
// A national burst of 180,000 requests a second, and half as much again for its own peaks.
static_assert(ordered_bytes_per_microsecond * 1'000'000 >= 270'000 * least_request_bytes);

// How far a clock, a gateway's too, may be from true time. A clock that is further behind believes an ended
// lease for that much longer; one that is further ahead refuses live leases early.
inline constexpr Duration clock_skew = 2s;
// A process's time never goes back, so it is ahead once the system's clock has been set back. If that was by
// no more than twice the skew, the process's time loses one part in this many until they agree again.
inline constexpr int clock_slew = 16;

}  // namespace keelhold::limits
