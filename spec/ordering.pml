/* View change and handover, as docs/internals/protocol.md has them. README.md says what is left out.
 *
 * There are four seats. Seats 0 to 2 are honest. The fourth is Byzantine and has no process: it is taken to have
 * cast every vote and wish that there is, and to show any lock that exists. Every leader is Byzantine too, so a
 * replica may be offered any block. A message may arrive late or never, so the network is just the set of seats
 * that have sent each one.
 *
 * Set HEIGHTS, VIEWS and DEPTH, and perhaps WISHES or HANDOVER. SPARE makes six seats, five of them honest. BREAK_<rule> takes one rule away.
 */

#ifdef SPARE
#define HONEST_SEATS 5
#else
#define HONEST_SEATS 3
#endif
#define ALL_SEATS ((1 << HONEST_SEATS) - 1)
#define SUCCESSOR HONEST_SEATS /* a replica for seat 0, with no memory of what its predecessor did */
#ifdef HANDOVER
#define REPLICAS (HONEST_SEATS + 1)
#else
#define REPLICAS HONEST_SEATS
#endif

/* Two blocks compete for each height. PLAIN also fills gaps. With HANDOVER, executing RIVAL hands seat 0 over. */
#define PLAIN 1
#define RIVAL 2
#define EITHER (PLAIN | RIVAL)

/* A lock is one number, so that a later view's is greater. Zero is none. */
#define LOCK(view, block) ((view) * 2 + (block))
#define BLOCK_OF(lock) (((lock) - 1) % 2 + 1)

#define HAS(set, member) ((set) >> (member) & 1)
#define ADD(set, member) set = set | 1 << (member)
#define SIZE(seats) (HAS(seats, 0) + HAS(seats, 1) + HAS(seats, 2) + HAS(seats, 3) + HAS(seats, 4))

/* In honest seats. The Byzantine one makes them up to f + 1 and 2f + k + 1. */
#define WEAK_QUORUM 1
#define QUORUM (HONEST_SEATS / 2 + 1)

typedef Votes { byte prepares, commits } /* sets of seats */
typedef Slot {
  Votes votes[RIVAL + 1]; /* in this view, by block */
  byte allowed = EITHER;  /* the blocks that some valid new view lets through */
  byte certified;         /* the locks that anybody could show */
  byte decided;           /* the blocks that have had a quorum of commits */
  byte executed;          /* the block */
}
typedef Replica {
  byte executed; /* the height */
  byte voted;    /* the heights that it has prepared in this view; 0 stands for the next epoch's first */
  byte locks[HEIGHTS + 1];
}

Slot slots[HEIGHTS + 2];
Replica replicas[SUCCESSOR + 1];
byte view;
byte wishes; /* for the next view */
bool has_complained;
byte epoch_end; /* the height of the handover, once anybody has executed it */
Votes next_epoch[RIVAL + 1];

#define HAS_EXECUTED(replica, height) (replicas[replica].executed >= (height))
/* f + 1 honest seats can attest that block, so anybody can learn it without votes. */
#ifdef SPARE /* and so can they with one of them down */
#define SPARES_ATTEST(height) (HAS_EXECUTED(3, height) + HAS_EXECUTED(4, height) - 1)
#else
#define SPARES_ATTEST(height) 0
#endif
#define IS_ATTESTED(height) ((HAS_EXECUTED(0, height) || HAS_EXECUTED(SUCCESSOR, height)) + \
                             HAS_EXECUTED(1, height) + HAS_EXECUTED(2, height) + SPARES_ATTEST(height) > WEAK_QUORUM)
#define HAS_ENDED_EPOCH(replica) (epoch_end > 0 && HAS_EXECUTED(replica, epoch_end))
#define NEXT_EPOCH_DECIDES(block) (SIZE(COUNTED(next_epoch[block].commits)) >= COMMIT_QUORUM)

#include "rules.pml"

#define VOTES(replica) (IS_IN_FIRST_ROSTER(replica) && !HAS_WITHDRAWN(replica))

/* The scratch variables of indivisible steps. */
hidden byte at, top, latest, lock, heard, member;

/* One process for each replica, height and block. Its steps are all that the replica does about that block. */
#define STEPPERS (REPLICAS * (HEIGHTS + 1) * 2)
#define REPLICA (_pid % REPLICAS)
#define HEIGHT (_pid / REPLICAS / 2 + 1)
#define BLOCK (_pid / REPLICAS % 2 + 1)
#define SEAT (REPLICA % HONEST_SEATS)
#define SELF replicas[REPLICA]
#define HERE slots[HEIGHT].votes[BLOCK]
#define IS_NEXT_EPOCHS (HAS_ENDED_EPOCH(REPLICA) && HEIGHT == epoch_end + 1)
/* Six seats have too many states. Those that no handover sets apart are alike, so their first votes may as well come in order. */
#ifdef SPARE
#define IS_IN_TURN (view > 0 || HEIGHT > 1 || REPLICA <= REPLICAS - HONEST_SEATS || REPLICA == SUCCESSOR || HAS(replicas[REPLICA - 1].voted, 1))
#else
#define IS_IN_TURN true
#endif

inline execute() {
  assert(slots[HEIGHT].executed == 0 || slots[HEIGHT].executed == BLOCK); /* AGREEMENT */
  slots[HEIGHT].executed = BLOCK;
  SELF.executed = HEIGHT
}

active [STEPPERS] proctype stepper() {
  do
  :: d_step { /* Prepare. */
      HEIGHT <= HEIGHTS && VOTES(REPLICA) && !HAS(SELF.voted, HEIGHT) && (slots[HEIGHT].allowed & BLOCK) &&
      IS_WITHIN_PIPELINE(HEIGHT, SELF.executed) && IS_IN_TURN ->
      ADD(SELF.voted, HEIGHT);
      ADD(HERE.prepares, SEAT);
      if
      :: SIZE(HERE.prepares) >= QUORUM ->
        ADD(slots[HEIGHT].certified, LOCK(view, BLOCK));
        assert(HEIGHT <= DEPTH || IS_ATTESTED(HEIGHT - DEPTH)) /* NOTHING_IS_LEFT_BEHIND */
      :: else
      fi
    }
  :: d_step { /* Lock and commit. A lock is dropped only for one that is DEPTH higher. */
      VOTES(REPLICA) && HAS(HERE.prepares, SEAT) && SIZE(HERE.prepares) >= QUORUM && !HAS(HERE.commits, SEAT) ->
      SELF.locks[HEIGHT] = KEPT(LOCK(view, BLOCK));
      top = 0;
      for (at : 1 .. HEIGHTS) { top = (SELF.locks[at] -> at : top) };
      for (at : 1 .. top - DEPTH) { SELF.locks[at] = 0 };
      ADD(HERE.commits, SEAT);
      slots[HEIGHT].decided = slots[HEIGHT].decided | (SIZE(HERE.commits) >= COMMIT_QUORUM -> BLOCK : 0)
    }
  :: d_step { /* Execute. Catching up on the word of f + 1 seats is the same: one of them saw the commits. */
      HEIGHT == SELF.executed + 1 && (slots[HEIGHT].decided & BLOCK) && !DISCARDS(REPLICA) ->
      execute();
#ifdef HANDOVER
      epoch_end = (epoch_end == 0 && BLOCK == RIVAL -> HEIGHT : epoch_end);
#endif
      assert(!HAS_WITHDRAWN(REPLICA) || IS_ATTESTED(epoch_end)) /* NOBODY_IS_STRANDED */
    }

  /* The next epoch starts afresh, without the predecessor, and decides one block. */
  :: d_step {
      IS_NEXT_EPOCHS && REPLICA != 0 && !HAS(SELF.voted, 0) ->
      ADD(SELF.voted, 0);
      ADD(next_epoch[BLOCK].prepares, SEAT)
    }
  :: d_step {
      IS_NEXT_EPOCHS && REPLICA != 0 && HAS(next_epoch[BLOCK].prepares, SEAT) &&
      SIZE(COUNTED(next_epoch[BLOCK].prepares)) >= QUORUM && !HAS(next_epoch[BLOCK].commits, SEAT) ->
      ADD(next_epoch[BLOCK].commits, SEAT)
    }
  :: d_step {
      IS_NEXT_EPOCHS && SELF.executed == epoch_end && NEXT_EPOCH_DECIDES(BLOCK) ->
      execute();
      assert(IS_ATTESTED(epoch_end)) /* NOBODY_IS_STRANDED */
    }
  od
}

/* Allows at height `at` whatever a new view would, if it were made of the view changes of the honest seats in
 * `heard`, and of any that the Byzantine seat can forge. */
inline carry_over() {
  top = 0;
  latest = 0;
  for (member : 0 .. HONEST_SEATS - 1) {
    if
    :: HAS(heard, member) ->
      for (lock : 1 .. HEIGHTS) { top = (replicas[member].locks[lock] && lock > top -> lock : top) };
      lock = replicas[member].locks[at];
      latest = (lock && (latest == 0 || PREVAILS(lock, latest)) -> lock : latest)
    :: else
    fi
  };
  if
  :: at + DEPTH > top ->
    slots[at].allowed = slots[at].allowed | (latest -> BLOCK_OF(latest) : (at < top -> PLAIN : EITHER));
    for (lock : 1 .. LOCK(view, RIVAL)) {
      slots[at].allowed = slots[at].allowed |
                          (HAS(slots[at].certified, lock) && (latest == 0 || PREVAILS(lock, latest)) -> BLOCK_OF(lock) : 0)
    }
  :: else
  fi
}

inline change_view() {
  for (at : 1 .. HEIGHTS) {
    slots[at].allowed = 0;
    for (heard : 0 .. ALL_SEATS) {
      if
      :: SIZE(heard) == VIEW_QUORUM -> carry_over()
      :: else
      fi
    };
    for (lock : PLAIN .. RIVAL) {
      slots[at].votes[lock].prepares = 0;
      slots[at].votes[lock].commits = 0
    }
  };
  for (member : 0 .. SUCCESSOR) { replicas[member].voted = replicas[member].voted & 1 };
  wishes = 0;
  has_complained = false;
  view++
}

active proctype views() {
  do
#ifdef WISHES
  :: d_step { /* One more seat wishes for the next view: on its own complaint, or because others do. */
      wishes != ALL_SEATS -> has_complained = true; wishes = 2 * wishes + 1
    }
  :: d_step { wishes != ALL_SEATS && SIZE(wishes) >= WISHES_TO_JOIN -> wishes = 2 * wishes + 1 }
  :: d_step {
      view + 1 < VIEWS && SIZE(wishes) >= WISHES_TO_LEAVE ->
      assert(has_complained);            /* THE_BYZANTINE_SEAT_DEPOSES_NOBODY */
      assert(SIZE(wishes) >= QUORUM);    /* NOBODY_LEAVES_ALONE: these draw in the rest without its help, or a spare's */
      change_view()
    }
#else
  :: d_step { view + 1 < VIEWS -> change_view() }
#endif
  od
}
