/* One warden saves its states, as StateStore does. Its disk comes back with any state that it ever wrote, or with none, any
 * number of times, and it takes a state from its agents. A record that was once sent may arrive at any later time. A host
 * is added to the pool of three, and a disk that is old or lost may have the configuration from before that.
 *
 * Set STATES, the most that are written. */

#define AGENTS 4
#define FEW 3 /* hosts, before one is added */

typedef Written {
  byte generation;
  byte line;  /* a bit for itself, and for each state that it follows from */
  byte hosts; /* it needs a majority of every size of pool from this one up */
  byte pool   /* the configuration's size when it was written */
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

inline start(state, hosts) {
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
       last_saved = own
     }
  :: d_step { /* It writes the next state. */
       MAY_WRITE && written < STATES ->
       written++;
       states[written].generation = states[own].generation + 1;
       states[written].line = states[own].line | 1 << (written - 1);
       states[written].hosts = (has_written -> pool : states[own].hosts);
       states[written].pool = pool;
       own = written;
       holders = 0;
       has_written = 1
     }
  :: d_step { start(0, FEW) }
  :: d_step { start(0, AGENTS) }
  od
}

active [AGENTS] proctype agent() {
#define SELF (_pid - 1)
  do
  :: d_step { /* It reports. */
       SELF < pool ->
       holders = holders | (own && record[SELF] == own) << SELF
     }
  :: d_step { /* The warden takes its state. Whichever it prefers, safety must not rest on that. */
       SELF < pool && record[SELF] && !has_written && FITS(record[SELF]) ->
       own = record[SELF];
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
  :: ARRIVES(3)
  :: d_step { STATE <= written -> start(STATE, AGENTS) }
  od
}
