/* A replica has executed HEIGHTS blocks, and its log has lost any of them. It refills each gap from an honest peer and a
 * liar, whose blocks arrive in any order. There are two possible blocks at each height. A digest is the sequence that it
 * stands for, written as a number, since nobody can find two sequences with one hash. */

#define HEIGHTS 4
#define HONEST 0
#define LIAR 1

#ifdef BREAK_whole_chain
#define EXTEND(chain, block) (block) /* a record names only the block before it */
#else
#define EXTEND(chain, block) (3 * (chain) + (block))
#endif

#ifdef BREAK_separate_offers
#define OFFER_OF(seat) 0
#else
#define OFFER_OF(seat) (seat)
#endif

#ifdef BREAK_stale_locks
#define IS_TAKEN_AT_ONCE(h, block) (h == executed + 1 && block == locked[h])
#else
#define IS_TAKEN_AT_ONCE(h, block) false
#endif

byte decided[HEIGHTS + 1];
byte locked[HEIGHTS + 1];  /* the replica's own lock, which a later view may have overruled */
byte through[HEIGHTS + 1]; /* the chain, which the next intact record or the start of the newest file has */
bool intact[HEIGHTS + 1];
byte executed;
byte gap_end;

byte count[2]; /* these three are each seat's offer */
byte chain[2];
byte offered[2 * (HEIGHTS + 1)];
byte honest_sent; /* blocks, since the gap was opened */
byte h, block, i;

inline execute(value) {
  executed++;
  assert(value == decided[executed]) /* AGREEMENT */
}

inline open_gap() {
  do
  :: executed < HEIGHTS && intact[executed + 1] -> executed++
  :: else -> break
  od;
  gap_end = executed;
  do
  :: gap_end < HEIGHTS && !intact[gap_end + 1] -> gap_end++
  :: else -> break
  od;
  for (i : 0 .. 1) {
    count[i] = 0;
    chain[i] = through[executed]
  }
  honest_sent = 0
}

inline take(offer) {
  if
  :: IS_TAKEN_AT_ONCE(h, block) -> execute(block); open_gap()
  :: else ->
    count[offer]++;
    chain[offer] = EXTEND(chain[offer], block);
    offered[offer * (HEIGHTS + 1) + h] = block;
    if
    :: h == gap_end && chain[offer] == through[gap_end] ->
      do
      :: executed < gap_end -> execute(offered[offer * (HEIGHTS + 1) + executed])
      :: else -> break
      od;
      open_gap()
    :: h == gap_end && chain[offer] != through[gap_end] -> count[offer] = 0; chain[offer] = through[executed]
    :: else
    fi
  fi
}

active proctype replica() {
  atomic {
    for (h : 1 .. HEIGHTS) {
      select (block : 1 .. 2);
      decided[h] = block;
      through[h] = EXTEND(through[h - 1], block);
      select (block : 1 .. 2);
      locked[h] = block;
      select (block : 0 .. 1);
      intact[h] = block
    }
    open_gap()
  }
  do
  :: atomic {
      executed < HEIGHTS ->
      h = executed + 1 + count[OFFER_OF(HONEST)];
      block = decided[h];
      honest_sent++;
      take(OFFER_OF(HONEST));
      assert(executed == HEIGHTS || honest_sent < gap_end - executed) /* ONE_HONEST_PEER_FILLS_A_GAP */
    }
  :: atomic {
      executed < HEIGHTS ->
      h = executed + 1 + count[OFFER_OF(LIAR)];
      select (block : 1 .. 2);
      take(OFFER_OF(LIAR))
    }
  :: executed == HEIGHTS -> break
  od
}
