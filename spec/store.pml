/* One sealed segment, from the replicas' disks to the seats' stores. The attacker holds one seat's replica, vault and
 * checker: it destroys that replica's copy, says anything, and has the writer store junk under the segment's name. It moves
 * on as soon as that seat is whole, to any seat, for ever. Links may be slow, so nothing is ever forced to happen.
 * Seats are alike, so the attacker's is always number 0, and the others are kept sorted.
 *
 * LOSS: one store at a time is also lost whole.  ROOT: the attacker also has the store's host, and the store is a directory.
 * ACCEPT: all copies but one may be lost at once, and the operators may accept the stores as they are. The attacker stays.
 * SPARE: six seats, so the segment must stay in a third, which may be down. Junk, which only a broken rule reads, is left out.
 * Left out: more than one segment, indexes, and liveness. */
#define WEAK_QUORUM 2
#ifdef SPARE
#define SEATS 6
#define SUM(of, what) (of(0, what) + of(1, what) + of(2, what) + of(3, what) + of(4, what) + of(5, what))
#else
#define SEATS 4
#define SUM(of, what) (of(0, what) + of(1, what) + of(2, what) + of(3, what))
#endif
#define QUORUM (SEATS / 2 + 1)

#define KEPT 1   /* a replica's disk has it */
#define NAMED 2  /* the store shows the right bytes */
#define SYNCED 4 /* and a power cut cannot take them */
#define JUNK 8   /* the store has wrong bytes under that name */
#define SAID 16  /* a vault under a live lease has said that it holds it */
#define SAFE 32  /* a replica under a live lease has found it safe, or says so */
#define LOST 64  /* the store was lost, and does not have it again yet */

#ifdef SPARE
byte seat[SEATS] = {0, KEPT, KEPT, KEPT, KEPT, KEPT};
#else
byte seat[SEATS] = {0, KEPT, KEPT, KEPT};
#endif
bit cleaning;   /* the stolen leases have ended, and clean processes run in seat 0 */
bit only_vault; /* the attacker has left that seat's replica alone */
bit accepted;   /* `keelhold store accept` */
hidden byte other;

#define HAS(s, what) ((seat[s] & (what)) != 0)
#define COUNT(what) SUM(HAS, what)
#define SET(s, what) seat[s] = seat[s] | (what)
#define CLEAR(s, what) seat[s] = seat[s] & ~(what)
#define SWAP(a, b) other = seat[a]; seat[a] = seat[b]; seat[b] = other
#define ORDER(a, b) if :: seat[a] > seat[b] -> SWAP(a, b) :: else fi
#ifdef SPARE /* One step moves one seat, up or down. */
#define SORT ORDER(1, 2); ORDER(2, 3); ORDER(3, 4); ORDER(4, 5); ORDER(3, 4); ORDER(2, 3); ORDER(1, 2)
#define WRITTEN_JUNK 0
#else
#define SORT ORDER(1, 2); ORDER(2, 3); ORDER(1, 2)
#define WRITTEN_JUNK JUNK
#endif
#define STEP(guard, effect) :: d_step { guard -> effect; SORT; skip }
#define HOSTILE(s) (s == 0 && !cleaning)

/* A vault claims only what the writer has acknowledged, and it has read back. */
#if defined(BREAK_read_back)
#define HOLDS(s) HAS(s, SYNCED | JUNK)
#elif defined(BREAK_acknowledged)
#define HOLDS(s) HAS(s, NAMED)
#else
#define HOLDS(s) HAS(s, SYNCED)
#endif

/* A vault also lets the mark pass a segment that 2f + 1 seats deny having, but only on an operator's word. */
#define OFFERS(s, what) (HAS(s, what) && !HOSTILE(s))
#define DENIED (SUM(OFFERS, KEPT | NAMED) <= SEATS - QUORUM)
#ifdef BREAK_operators_word
#define GIVEN_UP DENIED
#else
#define GIVEN_UP (DENIED && accepted)
#endif

#if defined(BREAK_quorum)
#define FOUND_SAFE (COUNT(SAID) >= QUORUM - 1 || COUNT(SAFE) >= WEAK_QUORUM)
#elif defined(BREAK_weak_quorum)
#define FOUND_SAFE (COUNT(SAID) >= QUORUM || COUNT(SAFE) >= 1)
#else
#define FOUND_SAFE (COUNT(SAID) >= QUORUM || COUNT(SAFE) >= WEAK_QUORUM)
#endif

/* A word ends with its lease. */
#if defined(BREAK_live_vaults)
#define LEASED SAFE
#elif defined(BREAK_live_replicas)
#define LEASED SAID
#else
#define LEASED (SAID | SAFE)
#endif

/* Clean processes have shown that the segment is safe, on the replica's disk, or in the store. */
#if defined(BREAK_room)
#define WHOLE (only_vault || HAS(0, KEPT | SAFE | SAID))
#elif defined(ROOT) && !defined(BREAK_refill)
#define WHOLE HAS(0, SAID)
#else
#define WHOLE HAS(0, KEPT | SAFE | SAID)
#endif

#ifdef BREAK_no_overwrite
#define REPLACED (NAMED | SYNCED)
#else
#define REPLACED 0
#endif

#if defined(LOSS)
#define LOSES(s) (COUNT(LOST) == 0 && HAS(s, NAMED))
#define MARK LOST
#elif defined(ROOT)
#define LOSES(s) HOSTILE(s)
#define MARK 0
#else
#define LOSES(s) false
#define MARK 0
#endif

#define STEPS(s) \
  STEP(COUNT(KEPT | NAMED) && !HAS(s, NAMED), SET(s, NAMED))                /* the writer links a file */ \
  STEP(HAS(s, NAMED) && !HAS(s, SYNCED), SET(s, SYNCED); CLEAR(s, LOST))    /* syncs, and acknowledges */ \
  STEP(HAS(s, NAMED) && !HAS(s, SYNCED), CLEAR(s, NAMED))                   /* or the power fails */ \
  STEP(!HAS(s, SAID) && (HOLDS(s) || GIVEN_UP || HOSTILE(s)), SET(s, SAID)) \
  STEP(!HAS(s, SAFE) && (FOUND_SAFE || HOSTILE(s) && !only_vault), SET(s, SAFE)) \
  STEP(HAS(s, SAID), CLEAR(s, SAID))                                        /* a vault is replaced */ \
  STEP(HAS(s, SAFE), CLEAR(s, SAFE))                                        /* a replica is */ \
  STEP(COUNT(KEPT | NAMED) && !HAS(s, KEPT), SET(s, KEPT))                  /* a successor fetches it */ \
  STEP(HAS(s, KEPT) && HAS(s, SAFE), CLEAR(s, KEPT))                        /* dropped, or its disk is wiped */ \
  STEP(HAS(s, KEPT) && HAS(s, SAID), CLEAR(s, KEPT))                        /* a kept disk makes room */ \
  STEP(HOSTILE(s) && !only_vault, CLEAR(s, KEPT)) \
  STEP(HOSTILE(s), SET(s, WRITTEN_JUNK); CLEAR(s, REPLACED)) \
  STEP(LOSES(s), CLEAR(s, NAMED | SYNCED | JUNK); SET(s, MARK)) \
  STEP(cleaning && WHOLE, SWAP(0, s); cleaning = 0; only_vault = 0)         /* the attacker moves on */ \
  STEP(cleaning && WHOLE, SWAP(0, s); cleaning = 0; only_vault = 1)

#define ELSEWHERE(what) (COUNT(what) - HAS(0, what))

active proctype world() {
  do
  STEPS(0) STEPS(1) STEPS(2) STEPS(3)
#ifdef SPARE
  STEPS(4) STEPS(5)
#endif
#ifndef ACCEPT
  STEP(!cleaning, cleaning = 1; CLEAR(0, LEASED))
#endif
#if defined(ACCEPT)
  STEP(seat[3] == KEPT, seat[0] = 0; seat[1] = 0; seat[2] = 0)
  STEP(!accepted, accepted = 1)
  :: assert(accepted || COUNT(KEPT | SYNCED) >= 1) /* ONLY_AN_OPERATOR_GIVES_UP_THE_LAST_COPY */
#elif defined(LOSS)
  :: assert(COUNT(KEPT | SYNCED) >= 1) /* A_SEGMENT_OUTLIVES_A_STORE */
#elif defined(BREAK_whole_copies) /* each store has half of it, in an erasure code of 2 from 4 */
  :: assert(ELSEWHERE(KEPT) >= 1 || ELSEWHERE(SYNCED) >= 2) /* A_SEGMENT_STAYS_IN_TWO_SEATS */
#elif defined(SPARE)
  :: assert(COUNT(KEPT | SYNCED) >= WEAK_QUORUM + 1) /* A_SEGMENT_STAYS_IN_THREE_SEATS */
#else
  :: assert(COUNT(KEPT | SYNCED) >= WEAK_QUORUM) /* A_SEGMENT_STAYS_IN_TWO_SEATS, so the attacker cannot hide it */
#endif
  od
}
