/* Two rival batches for one place in a lane, and four seats, of which seat 3 is Byzantine. A batch is
   certified if 2f + 1 summaries list it, or if f + 1 say that their authors have seen it certified. The
   Byzantine seat says both of every batch. */

#define HONEST 3
#define QUORUM 3

#ifndef BREAK_vouchers
#define VOUCHERS 2
#else
#define VOUCHERS 1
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
