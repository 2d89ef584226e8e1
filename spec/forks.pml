/* One bay of a host. The ledger may fork at any time, so that the disk in the bay holds the lost side. A replica that
 * finds that leaves a notice on its disk, and so may an intruder. The warden may see the fork itself, or nobody may.
 * The warden orders starts and wipes at any time, the agent may crash between any two steps, and an operator takes
 * kept disks away. Before a wipe, the warden compares the disk's mark with the attested journal. */

#define DISKS 4 /* they are numbered from 1, and 0 is none */
#define ROOM 8  /* for all kept disks together */

byte made;
byte in_bay;
bit is_running;
bit is_forked;   /* the disk in the bay, in truth, and so by its mark */
bit has_notice;  /* the same, as far as the agent can tell */
bit is_disputed; /* the same, by the warden's state */
bit is_cleared;  /* the warden has found that the journal continues the mark */
bit is_ordered;  /* to be wiped: it is never started again */
bit has_told;    /* a process has left a notice on it, whatever became of that */
byte taken;      /* of the room */
byte oldest;     /* of the kept disks */
byte first;      /* the first forked disk since the host last kept none */

#ifndef BREAK_never_started
#define MAY_BE_STARTED !has_notice
#else
#define MAY_BE_STARTED true
#endif

#ifndef BREAK_comparing_the_mark
#define IS_DECIDED (has_notice || is_disputed || is_cleared)
#else
#define IS_DECIDED true
#endif

#if defined(BREAK_a_share_for_each)
#define SHARE (taken -> 0 : ROOM / 2)
#elif defined(BREAK_half_of_the_rest)
#define SHARE (ROOM / 2)
#else
#define SHARE ((ROOM - taken) / 2)
#endif

inline empty_the_bay() {
  in_bay = 0;
  is_forked = 0;
  is_disputed = 0;
  is_cleared = 0;
  is_ordered = 0;
  has_told = 0;
  has_notice = 0
}

active proctype host() {
  do
  :: d_step { /* The agent starts a process. */
       !is_running && !is_ordered && (in_bay || made < DISKS) && MAY_BE_STARTED ->
       assert(!has_told); /* A_FORKED_DISK_IS_NEVER_USED */
       if
       :: !in_bay -> made++; in_bay = made
       :: else
       fi;
       is_running = 1
     }
  :: d_step { /* The others go on without its entries. */
       in_bay && !is_cleared ->
       is_forked = 1;
       first = (first || taken -> first : in_bay)
     }
  :: d_step { /* The process finds a fork, or claims to. */
       is_running ->
       has_notice = 1;
       has_told = 1;
       is_running = 0
     }
  :: d_step { is_forked && !is_ordered -> is_disputed = 1 }   /* The warden sees two headers that no one chain has. */
  :: is_disputed = 0                                          /* The warden comes back with an old state. */
  :: is_running = 0                                           /* The agent crashes, and its process with it. */
#ifdef BREAK_notice_on_the_disk
  :: d_step { is_running = 0; has_notice = 0 }
#endif
#ifdef BREAK_one_rename
  :: d_step { is_ordered && has_notice -> taken = taken + SHARE } /* An unfinished copy counts as a kept disk. */
#endif
  :: d_step { in_bay -> is_running = 0; is_ordered = 1 }
  :: d_step { is_ordered -> is_disputed = is_forked; is_cleared = !is_forked }
  :: d_step { /* History does not answer, and a rebuild needs the bay. */
       is_ordered && !is_cleared ->
#ifndef BREAK_doubt_keeps
       is_disputed = 1
#else
       is_cleared = 1
#endif
     }
  :: d_step {
       is_ordered && IS_DECIDED ->
       if
       :: (has_notice || is_disputed) && SHARE > 0 ->
          oldest = (oldest -> oldest : in_bay);
          taken = taken + SHARE;
          empty_the_bay()
#ifdef BREAK_first_stays
       :: has_notice && SHARE == 0 -> oldest = in_bay; empty_the_bay()
#endif
#ifdef BREAK_freeing_the_bay
       :: has_notice && SHARE == 0
#endif
       :: else ->
          assert(!is_forked || taken >= ROOM - 1); /* A_PROOF_IS_KEPT_WHILE_THERE_IS_ROOM */
          empty_the_bay()
       fi;
       assert(!first || first == oldest || first == in_bay); /* THE_FIRST_PROOF_IS_KEPT */
       assert(taken <= ROOM); /* THE_HOST_IS_NOT_FILLED */
       assert(!in_bay) /* A_WIPE_FREES_THE_BAY */
     }
  :: d_step { /* The operator takes the kept disks away. */
       taken = 0;
       oldest = 0;
       first = (is_forked -> in_bay : 0)
     }
  od
}
