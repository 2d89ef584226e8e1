#pragma once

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
// A transfer's id must be below its gateway's floor plus this.
inline constexpr u64 id_window = 8192;
inline constexpr std::size_t entries_per_query = 256;
// Blocks, or batches, in one message.
inline constexpr std::size_t parts_per_reply = 256;
// History travels in slices of 344 KiB, so that a vote never waits long behind one.
inline constexpr u64 entries_per_slice = 4096;
inline constexpr u64 roots_per_message = 2048;

inline constexpr std::size_t batch_bytes = 256 * kib;
// A little more than fit as transfers. Reads are shorter, and as much work.
inline constexpr u64 batch_operations = 6000;
// A lane's credit: how much of it may be unexecuted.
inline constexpr std::size_t lane_batches = 32;
inline constexpr std::size_t lane_bytes = 1 * mib;
// How much a replica holds of all of a seat's lanes, besides each lane's next batch. A writer's credit runs
// from what it has seen executed, which may be ahead of the replica.
inline constexpr std::size_t seat_batches = 2 * lane_batches;
inline constexpr std::size_t seat_bytes = 2 * lane_bytes + batch_bytes;
// A block's part from one seat. Each batch in it was held by f + 1 of the at most 3f + 1 honest replicas.
inline constexpr std::size_t seat_bytes_per_block = 3 * (seat_bytes + (lanes_per_seat + 1) * batch_bytes);
// A replica prepares height h only once it has executed h - pipeline_depth.
inline constexpr u64 pipeline_depth = 8;

// A lane's results in one block go to its door in ranges that end once they are this long.
inline constexpr std::size_t result_range_bytes = 256 * kib;

inline constexpr std::size_t page_bytes = 64 * kib;

inline constexpr std::size_t to_door_bytes = 64 * kib;
inline constexpr std::size_t from_door_bytes = 1 * mib;
inline constexpr std::size_t peer_message_bytes = 4 * mib;
// A link drops what is sent while this much waits. Whatever is lost is asked for again, but a burst that is
// longer than this would lose its end every time.
inline constexpr std::size_t peer_queue_bytes = 16 * mib;
// A reply to FetchContents ends with the batch that makes it this long, even within a block.
inline constexpr std::size_t contents_reply_bytes = 2 * mib;
// A supplier reads this many replies at once for one process.
inline constexpr std::size_t replies_at_once = 2;
// Those replies, or one lane's batches, leave room in the queue for as much again.
static_assert(2 * replies_at_once * (contents_reply_bytes + batch_bytes) <= peer_queue_bytes);
static_assert(2 * (seat_bytes + batch_bytes) <= peer_queue_bytes);

// How far a clock, a gateway's too, may be from true time. A clock that is further behind believes an ended
// lease for that much longer; one that is further ahead refuses live leases early.
inline constexpr Duration clock_skew = 2s;
// A process's time never goes back, so it is ahead once the system's clock has been set back. If that was by
// no more than twice the skew, the process's time loses one part in this many until they agree again.
inline constexpr int clock_slew = 16;

}  // namespace keelhold::limits
