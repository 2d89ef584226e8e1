/* One sealed segment, and the rules by which disks that hold it are wiped, as docs/internals/safety.md gives them. In each
 * of four seats it may be on a replica's disk and in a copy of a shard. The attacker holds one seat, destroys what is there,
 * and says that its vault has the segment. It takes any other seat as soon as that one is whole.
 *
 * Links may be slow, so a vault's word counts for ever once it has been given. A copy of a shard stands for whichever of a
 * seat's copies has the segment, the earlier or the later. */

#define SEATS 4
#define WEAK_QUORUM 2
#define QUORUM 3

#define NONE 0
#define STOPPED 1
#define RUNNING 2

byte copy[SEATS];
bit kept[SEATS] = {0, 1, 1, 1}; /* a replica's disk has it */
byte heard[SEATS]; /* a bit for each seat whose vault has spoken since this seat's copy stopped */
byte said;         /* the same, at any time */
byte held;         /* the attacker's seat */
hidden byte seat;

#define BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define SPEAKS(s) ((copy[s] == RUNNING || held == s) << s)
#define HAS(s) (copy[s] != NONE || kept[s])
#define HOLDERS (HAS(0) + HAS(1) + HAS(2) + HAS(3))

/* A predecessor's disk makes room only once the seat's vault has verified its segments. */
#ifndef BREAK_room
#define MAKES_ROOM(s) (said >> s & 1)
#else
#define MAKES_ROOM(s) true
#endif

/* A copy gives way on the word of 2f + 1 other seats. */
#ifndef BREAK_other_seats
#define OTHERS_NEEDED QUORUM
#else
#define OTHERS_NEEDED (QUORUM - 1)
#endif

/* That word is from after the copy stopped. */
#ifndef BREAK_fresh_word
#define WORD(s) heard[s]
#else
#define WORD(s) said
#endif

/* A seat whose only copy was wiped on its own replica's word is not whole until it has another. */
#ifndef BREAK_missing_shard
#define IS_WHOLE (HOLDERS > 0)
#define REGAINED RUNNING
#else
#define IS_WHOLE true
#define REGAINED NONE
#endif

/* Every word arrives at once, which only allows more wipes. */
inline settle() {
  for (seat : 0 .. SEATS - 1) {
    heard[seat] = (copy[seat] == STOPPED -> heard[seat] | SPEAKS(0) | SPEAKS(1) | SPEAKS(2) | SPEAKS(3) : 0);
    said = said | SPEAKS(seat)
  };
  skip
}

active [SEATS] proctype warden() {
  do
  :: d_step { _pid != held && (copy[_pid] == STOPPED || HOLDERS > 0) -> copy[_pid] = RUNNING; settle() }
  :: d_step { copy[_pid] == RUNNING -> copy[_pid] = STOPPED; settle() }
  :: d_step { kept[_pid] && (BITS(said) >= QUORUM || MAKES_ROOM(_pid)) -> kept[_pid] = 0 }
  :: d_step { copy[_pid] == STOPPED && BITS(WORD(_pid) & ~(1 << _pid)) >= OTHERS_NEEDED -> copy[_pid] = NONE; settle() }
  :: d_step { /* The attacker moves here. */
       _pid != held && IS_WHOLE ->
       copy[held] = REGAINED;
       held = _pid;
       copy[held] = NONE;
       kept[held] = 0;
       settle()
     }
  od
}

active proctype observer() {
  assert(HOLDERS >= WEAK_QUORUM) /* A_SEGMENT_STAYS_IN_TWO_HONEST_SEATS */
}
