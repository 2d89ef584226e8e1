/* Two rival batches for one place in a lane, and four seats, of which seat 3 is Byzantine. A batch is
   certified if 2f + 1 summaries list it, or if f + 1 say that their authors have seen it certified. The
   Byzantine seat says both of every batch. A Byzantine leader then quotes any 2f + 1 summaries, old or new,
   which date its block. */

#define HONEST 3
#define QUORUM 3

#ifndef BREAK_vouchers
#define VOUCHERS 2
#else
#define VOUCHERS 1
#endif

/* Both batches are made at MADE. Honest clocks are right, and MARGIN is what the code allows for their skew. */
#define MADE 2
#define MARGIN 1
#define LATEST 4

#ifndef BREAK_late_vouchers
#define MAY_VOUCH(seat) (dated[seat] <= block_time + MARGIN)
#else
#define MAY_VOUCH(seat) true
#endif

byte listed[HONEST]; /* batch 1 or 2, or none */
bool vouches[HONEST];

#define LISTS(seat, batch) (listed[seat] == (batch))
#define VOUCHES(seat, batch) (LISTS(seat, batch) && vouches[seat])
#define HOLDERS(batch) (LISTS(0, batch) + LISTS(1, batch) + LISTS(2, batch))
#define CERTIFIED(batch) \
  (HOLDERS(batch) + 1 >= QUORUM || VOUCHES(0, batch) + VOUCHES(1, batch) + VOUCHES(2, batch) + 1 >= VOUCHERS)
#define IS_SOUND(batch) (!CERTIFIED(batch) || HOLDERS(batch) >= 2)

active [HONEST] proctype replica() {
  if
  :: listed[_pid] = 1
  :: listed[_pid] = 2
  fi;
  CERTIFIED(listed[_pid]) -> vouches[_pid] = true
}

active proctype judge() {
  assert(IS_SOUND(1) && IS_SOUND(2) && !(CERTIFIED(1) && CERTIFIED(2))) /* A_CERTIFIED_BATCH_IS_HELD_AND_HAS_NO_RIVAL */
}

/* It proposes batch 1. A summary from before MADE lists nothing, unless it is the Byzantine seat's. */
active proctype leader() {
  byte dated[HONEST + 1];
  bool quoted[HONEST + 1];
  byte seat, time, count, block_time, listers, vouchers;
  atomic {
    for (seat : 0 .. HONEST) {
      if
      :: select(time : 0 .. LATEST); dated[seat] = time; quoted[seat] = true; count++
      :: skip
      fi
    }
    if
    :: count >= QUORUM ->
      /* The (f + 1)th latest. */
      for (time : 0 .. LATEST) {
        count = 0;
        for (seat : 0 .. HONEST) { count = count + (quoted[seat] && dated[seat] >= time) }
        block_time = (count >= 2 -> time : block_time)
      }
      listers = quoted[HONEST];
      vouchers = quoted[HONEST] && MAY_VOUCH(HONEST);
      for (seat : 0 .. HONEST - 1) {
        listers = listers + (quoted[seat] && dated[seat] >= MADE && LISTS(seat, 1));
        vouchers = vouchers + (quoted[seat] && dated[seat] >= MADE && VOUCHES(seat, 1) && MAY_VOUCH(seat))
      }
      assert(listers < QUORUM || block_time >= MADE); /* A_BLOCK_IS_NOT_BACKDATED */
      assert(vouchers < 2 || block_time + MARGIN >= MADE) /* A_BLOCK_IS_NOT_BACKDATED */
    :: else
    fi
  }
}
