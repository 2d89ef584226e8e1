/* One warden saves its states, as StateStore does. Its disk comes back with any state that it ever wrote, or with none, any
 * number of times, and it takes a state from its agents. A record that was once sent may arrive at any later time. A host
 * is added to the pool of three, and a disk that is old or lost may have the configuration from before that.
 *
 * With MARKS, the seat's replica also votes. The warden saves its mark in a second file, and gives it to the agents. Either
 * file may be lost or old. With FORGETFUL, agents lose their marks too, and the replica's own may have old ones.
 *
 * Set STATES, the most that are written. */

#define AGENTS 4
#define FEW 3 /* hosts, before one is added */

typedef Written {
  byte generation;
  byte line;  /* a bit for itself, and for each state that it follows from */
  byte hosts; /* it needs a majority of every size of pool from this one up */
  byte pool;  /* the configuration's size when it was written */
  byte marks  /* its copy of them */
}

Written states[STATES + 1]; /* 0 is none */
byte written;
byte record[AGENTS];
byte last_saved;

/* The running warden. */
byte own;
byte pool;
byte holders; /* a bit for each agent that has reported that state */
bit has_written;

/* A mark is set if a copy of the replica's disk from before its vote is unfit. */
byte marks;
bit doubt;
byte file;
bit file_doubt;
bit is_sure;      /* it has acted since it started */
byte shown;       /* a bit for each agent that has shown it marks, until then */
byte kept[FEW];   /* by each agent */
byte keepers;     /* a bit for each agent that has any */
byte covered;     /* by a mark that was once saved */
bit file_is_old;  /* and the warden has not yet made up for it */

#define HELD_BY_MOST (kept[0] & kept[1] | kept[0] & kept[2] | kept[1] & kept[2])
#ifndef FORGETFUL
#define IS_SAVED (marks & HELD_BY_MOST)
#else
#define IS_SAVED (file & HELD_BY_MOST)
#endif

#define GENERATION(a) states[record[a]].generation
#define BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
/* Of an even number, the last breaks a tie. */
#define IS_MAJORITY(set, hosts) (hosts == FEW -> BITS(set) >= 2 : BITS(set) == 3 || BITS(set) > 0 && (set) >> 3)
#define IS_WITNESSED (own && IS_MAJORITY(holders, pool) && IS_MAJORITY(holders, states[own].hosts))
#define NOT_LATER(a, than) ((GENERATION(a) <= GENERATION(than)) << a)
#define IS_HIGHEST_OF_A_MAJORITY(a) IS_MAJORITY((NOT_LATER(0, a) | NOT_LATER(1, a) | NOT_LATER(2, a) | NOT_LATER(3, a)), pool)

/* A state that was taken from an agent is witnessed again before anything follows from it, even if it is the highest. */
#ifndef BREAK_witnessing_again
#define HOLDERS_OF_ADOPTED(a) 0
#else
#define HOLDERS_OF_ADOPTED(a) (IS_HIGHEST_OF_A_MAJORITY(a) -> 15 : 0)
#endif

/* The next state is written only once this one is witnessed. */
#ifndef BREAK_counting_on
#define MAY_WRITE IS_WITNESSED
#else
#define MAY_WRITE own
#endif

/* An agent records one state for each generation. */
#ifndef BREAK_one_for_each_generation
#define REPLACES(new, old) (new > old)
#else
#define REPLACES(new, old) (new >= old)
#endif

/* No state is taken that was written under a larger pool than the configuration has. */
#ifndef BREAK_old_pool
#define FITS(state) (states[state].pool <= pool)
#else
#define FITS(state) (states[state].hosts <= pool)
#endif

/* The doubt ends once a majority of the agents have shown marks. The replica's own, which is the first, does not count. */
#if defined(BREAK_marks_of_a_majority)
#define MOST_HAVE_SHOWN (shown & ~1)
#elif defined(BREAK_own_host)
#define MOST_HAVE_SHOWN IS_MAJORITY(shown, FEW)
#else
#define MOST_HAVE_SHOWN IS_MAJORITY((shown & ~1), FEW)
#endif

/* An agent takes no marks that are lower than those that it has. */
#ifndef BREAK_lowering_marks
#define COVERS(new, old) ((old & ~new) == 0)
#else
#define COVERS(new, old) 1
#endif

/* An agent that has shown no marks is given some only by a warden that is sure of its own. */
#ifndef BREAK_first_marks
#define MAY_GIVE(a) (is_sure || shown >> a & 1)
#else
#define MAY_GIVE(a) 1
#endif

/* The accepted limit: a mark that only the warden's file had is lost with that file. Nothing that is left differs from a
 * run in which the replica never cast that vote, so a warden that resumes whole disks must resume this one too. */
inline lose_file() {
#ifdef BREAK_limit_of_one_file
  covered = covered | file;
#endif
  file = 0
}

/* A warden that takes a state from an agent doubts its marks, and saves that doubt before the state. */
inline doubt_marks() {
#if defined(BREAK_doubting_marks)
  marks = marks | states[own].marks
#elif defined(BREAK_saving_doubt)
  doubt = 1
#else
  doubt = 1;
  file_doubt = 1
#endif
}

inline start(state, hosts) {
#ifdef FORGETFUL
  /* An old file of marks beside a later state, when agents have lost theirs too, is an accepted limit. */
  covered = (file_is_old && !file_doubt && state != own -> 0 : covered);
#endif
#ifdef MARKS
  marks = file | states[state].marks;
  doubt = file_doubt;
  is_sure = 0;
  shown = 0;
#endif
  own = state;
  pool = hosts;
  holders = 0;
  has_written = 0
}

active proctype warden() {
  d_step {
    written = 1;
    states[1].generation = 1;
    states[1].line = 1;
    states[1].hosts = FEW;
    states[1].pool = FEW;
    start(1, FEW)
  }
  do
  :: d_step { /* It acts. */
       IS_WITNESSED ->
       assert((states[last_saved].line & ~states[own].line) == 0); /* NOTHING_SAVED_IS_FORGOTTEN */
#ifdef MARKS
       marks = (doubt && !MOST_HAVE_SHOWN -> 1 : marks);
       file_is_old = file_is_old && !doubt;
       doubt = 0;
       is_sure = 1;
       shown = 0;
       assert(((covered | file) & ~marks) == 0); /* NO_SAVED_MARK_IS_FORGOTTEN */
#endif
       last_saved = own
     }
  :: d_step { /* It writes the next state. */
       MAY_WRITE && written < STATES ->
       written++;
       states[written].generation = states[own].generation + 1;
       states[written].line = states[own].line | 1 << (written - 1);
       states[written].hosts = (has_written -> pool : states[own].hosts);
       states[written].pool = pool;
       states[written].marks = marks;
       own = written;
       holders = 0;
       has_written = 1
     }
  :: d_step { start(0, FEW) }
#ifndef MARKS
  :: d_step { start(0, AGENTS) }
#else
  :: d_step { last_saved -> marks = 1 } /* The replica votes. */
  :: d_step { file = marks; file_doubt = doubt; covered = covered | IS_SAVED }
  :: d_step { lose_file(); file_doubt = 1; start(own, FEW) } /* The file is lost. */
  :: d_step { /* Both files come back from before the first vote. */
       last_saved > 1 -> lose_file(); file_doubt = 0; file_is_old = 1; own = 1; start(1, FEW)
     }
#endif
  od
}

active [AGENTS] proctype agent() {
#define SELF (_pid - 1)
  do
  :: d_step { /* It reports. */
       SELF < pool ->
#ifdef MARKS
       marks = marks | kept[SELF];
       shown = (is_sure -> 0 : shown | keepers & 1 << SELF);
#endif
       holders = holders | (own && record[SELF] == own) << SELF
     }
#ifdef MARKS
  :: d_step { /* It is given the marks. */
       SELF < pool && MAY_GIVE(SELF) && COVERS(marks, kept[SELF]) ->
       kept[SELF] = marks;
       keepers = keepers | 1 << SELF;
       covered = covered | IS_SAVED
     }
  :: d_step { SELF < pool && COVERS(0, kept[SELF]) -> kept[SELF] = 0 } /* The earliest marks arrive late. */
#endif
#ifdef FORGETFUL
  :: d_step { SELF < pool -> kept[SELF] = 0; keepers = keepers & ~(1 << SELF) }
  :: d_step { SELF == 0 -> kept[0] = 0 } /* The replica's host comes back old, with the marks of that time. */
#endif
  :: d_step { /* The warden takes its state. Whichever it prefers, safety must not rest on that. */
       SELF < pool && record[SELF] && !has_written && FITS(record[SELF]) ->
       own = record[SELF];
#ifdef MARKS
       doubt_marks();
#endif
       holders = HOLDERS_OF_ADOPTED(SELF)
     }
  od
}

active [STATES] proctype copy() {
#define STATE (_pid - AGENTS)
#define ARRIVES(a) \
  d_step { STATE <= written && REPLACES(states[STATE].generation, GENERATION(a)) -> record[a] = STATE }
  do
  :: ARRIVES(0)
  :: ARRIVES(1)
  :: ARRIVES(2)
  :: d_step { STATE <= written -> start(STATE, states[STATE].pool) }
#ifndef MARKS
  :: ARRIVES(3)
  :: d_step { STATE <= written -> start(STATE, AGENTS) }
#endif
  od
}
