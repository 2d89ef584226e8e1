/* The rules of the protocol, each beside a way of breaking it that `check` must see fail. With SPARE, a quorum is
 * 2f + 2, so each of those breaks that takes one away plants the threshold of 3f + 1 seats. */

/* A replica prepares height h only when it has executed h - DEPTH. */
#ifndef BREAK_pipeline
#define IS_WITHIN_PIPELINE(height, executed) ((height) <= (executed) + DEPTH)
#else
#define IS_WITHIN_PIPELINE(height, executed) true
#endif

/* A block is decided on 2f + 1 commits. */
#ifndef BREAK_commit_quorum
#define COMMIT_QUORUM QUORUM
#else
#define COMMIT_QUORUM (QUORUM - 1)
#endif

/* A replica keeps the lock behind each commit. */
#ifndef BREAK_locks
#define KEPT(lock) (lock)
#else
#define KEPT(lock) 0
#endif

/* A new view is made of 2f + 1 view changes. */
#ifndef BREAK_view_quorum
#define VIEW_QUORUM QUORUM
#else
#define VIEW_QUORUM (QUORUM - 1)
#endif

/* Of two locks, that of the later view is carried over. */
#ifndef BREAK_latest_lock
#define PREVAILS(lock, other) ((lock) > (other))
#else
#define PREVAILS(lock, other) ((lock) < (other))
#endif

/* f + 1 wishes are joined. */
#ifndef BREAK_joining
#define WISHES_TO_JOIN WEAK_QUORUM
#else
#define WISHES_TO_JOIN (WEAK_QUORUM - 1)
#endif

/* A view is left on 2f + 1 wishes. */
#ifndef BREAK_leaving
#define WISHES_TO_LEAVE QUORUM
#else
#define WISHES_TO_LEAVE (QUORUM - 1)
#endif

/* A successor votes only in the next epoch. */
#ifndef BREAK_successor
#define IS_IN_FIRST_ROSTER(replica) ((replica) != SUCCESSOR)
#else
#define IS_IN_FIRST_ROSTER(replica) true
#endif

/* Blocks that were decided after the handover, in its epoch, are discarded. */
#ifndef BREAK_discarding
#define DISCARDS(replica) HAS_ENDED_EPOCH(replica)
#else
#define DISCARDS(replica) false
#endif

/* A replica votes in the old epoch until the new one has decided a block. */
#ifndef BREAK_closing
#define HAS_WITHDRAWN(replica) ((NEXT_EPOCH_DECIDES(PLAIN) || NEXT_EPOCH_DECIDES(RIVAL)) && HAS_EXECUTED(replica, epoch_end + 1))
#else
#define HAS_WITHDRAWN(replica) HAS_ENDED_EPOCH(replica)
#endif

/* A vote counts only from its epoch's roster, and so not from the predecessor's key, which the attacker steals. */
#ifndef BREAK_roster
#define COUNTED(seats) (seats)
#else
#define COUNTED(seats) ((seats) | 1)
#endif
