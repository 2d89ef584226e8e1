/* A warden with an old state makes one incarnation twice. Each making has its own disk, and its own first process, whose key
 * is new. A handover to that incarnation commits once. Processes die at any time, and disks come back old or empty.
 * The witnesses are one register, which both makings use: witnesses.pml shows how several hosts make one.
 *
 * With FOUNDING the incarnation is the seat's first. No handover names a key for it, and it has one bay.
 *
 * Left out: other seats, later handovers, and a hostile process, which makes its seat faulty whatever it is told. */

#define RECORDS 3 /* a set of two */

typedef Making {
  bit was_made;
  bit is_running;
  byte key;        /* the first key, as the process believes it */
  bit has_read;
  bit has_caught_up;
  byte memory;
  bit has_log;
  byte disk;
}
Making making[2];

byte told; /* a vote that rests on the record has left */
byte copy;
#ifndef FOUNDING
#define MAKINGS 2
#define OWN_KEY (_pid + 1)
byte seated; /* the key that the handover names */
byte owner;  /* the key that the copy names */
#else
#define MAKINGS 1
#define OWN_KEY 1
byte seated = 1;
byte owner = 1; /* `join` has written an empty copy */
#endif

#define ME making[_pid]

#if defined(BREAK_first_key)
#define IS_SEATED (seated != 0)
#elif defined(BREAK_catching_up_first) /* The rule before: a new disk that is seated before it has caught up never votes. */
#define IS_SEATED (seated != 0 && ME.has_caught_up)
#else
#define IS_SEATED (seated == ME.key)
#endif

#ifndef BREAK_key_in_the_copy
#define IS_OWN_COPY (owner == ME.key)
#else
#define IS_OWN_COPY (owner != 0)
#endif

#ifndef BREAK_key_in_the_log
#define KEY_ON_RESUMING OWN_KEY
#define MAY_RESUME ME.has_log
#else /* It takes the key from the ledger, and needs no copy if it has no log. */
#define KEY_ON_RESUMING seated
#define MAY_RESUME (seated != 0)
#endif

#if defined(FOUNDING) && !defined(BREAK_founder_reads)
#define FIRST_START_MUST_READ 1
#else
#define FIRST_START_MUST_READ 0
#endif

/* Only the founding incarnation can have a first start twice under one key. */
#ifdef FOUNDING
#define MAY_BE_MADE 1
#else
#define MAY_BE_MADE (!ME.was_made)
#endif

#define MAY_VOTE (ME.is_running && ME.has_read && IS_SEATED)
#define MAY_WRITE (ME.is_running && ME.has_read && (owner == 0 || IS_OWN_COPY))

inline vote(record) {
  d_step { MAY_VOTE && ME.disk & ME.memory & copy & (record) && IS_OWN_COPY -> told = told | (record) }
}

active [MAKINGS] proctype replica() {
  do
  :: d_step { /* A first start, on an empty disk. */
       MAY_BE_MADE && !ME.is_running ->
       ME.was_made = 1; ME.is_running = 1; ME.key = OWN_KEY; ME.has_read = !FIRST_START_MUST_READ;
       ME.memory = 0; ME.has_log = 0; ME.disk = 0
     }
  :: d_step {
       ME.was_made && !ME.is_running && MAY_RESUME ->
       ME.is_running = 1; ME.key = KEY_ON_RESUMING; ME.memory = ME.disk; ME.has_read = !ME.has_log; ME.has_caught_up = 1
     }
  :: d_step { ME.is_running && !ME.has_read && IS_OWN_COPY -> ME.has_read = 1; ME.memory = ME.memory | copy }
  :: d_step { ME.is_running -> ME.has_caught_up = 1 } /* with those peers that it can reach, which may all be behind */
  :: d_step { ME.is_running -> ME.has_log = 1; ME.disk = ME.memory }
  :: d_step { MAY_WRITE -> owner = ME.key; copy = ME.memory }
  :: d_step { ME.was_made && seated == 0 -> seated = OWN_KEY } /* The warden has signed it at some time. */
  :: d_step { MAY_VOTE -> ME.memory = ME.memory | 1 }
  :: d_step { MAY_VOTE -> ME.memory = ME.memory | 2 }
  :: vote(1)
  :: vote(2)
  :: d_step { ME.is_running = 0; ME.key = 0; ME.has_read = 0; ME.has_caught_up = 0; ME.memory = 0 }
  :: d_step { !ME.is_running -> ME.disk = ME.disk & (ME.disk - 1) }
  :: d_step { !ME.is_running -> ME.disk = 0; ME.has_log = 0 }
  :: d_step { owner = 0; copy = 0 } /* The witnesses lose their files. */
  :: assert(!MAY_VOTE || !(told & RECORDS & ~ME.memory)) /* NO_VOTE_IS_FORGOTTEN */
  od
}
