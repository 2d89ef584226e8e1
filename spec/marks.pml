/* A warden that has lost its marks regains them, as has_regained_mark does. Its seat has four hosts, of which the first
 * runs the replica. Any host loses its marks or comes back with old ones, any number of times. The replica may run on
 * meanwhile, or stop and come back on a disk from before its vote.
 *
 * states.pml shows when the doubt arises. Here a state that is old or lost is just a lost file. */

#define HOSTS 4
#define ALL 15

mtype = { stopped, voting, unfit }

/* The replica. A mark is set if a copy of its disk from before its vote is unfit. */
mtype phase = voting;
bit disk;
bit has_voted;

/* The warden. Each set has a bit for each host. */
bit marks;
bit doubt;
bit file;
bit file_doubt;
byte answered; /* while it is in doubt */
byte shown;    /* those of them that had marks */

byte keepers = ALL; /* have any marks */
byte holders;       /* have the mark of the vote */
bit is_covered;     /* the file and a majority of the hosts have had that mark */
bit spare_was_old;  /* since then */

#define BITS(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
/* The last host breaks a tie. */
#define IS_MAJORITY(set) (BITS(set) == 3 || BITS(set) > 0 && (set) >> 3)

/* Any host may be old, so a majority is not enough. */
#ifndef BREAK_every_host
#define HOSTS_HAVE_TOLD (answered == ALL && IS_MAJORITY(shown & ~1))
#else
#define HOSTS_HAVE_TOLD IS_MAJORITY(shown & ~1)
#endif

/* A process that votes has reached the mark in its grant, and has run on since. Any other may be on an old disk. */
#ifndef BREAK_only_a_voter_tells
#define REPLICA_TELLS (phase == voting)
#else
#define REPLICA_TELLS (phase != stopped)
#endif

/* The accepted limit: if a spare host has come back old, a mark is lost with its last copy. */
inline account() {
  is_covered = (is_covered || has_voted && file && IS_MAJORITY(holders)) &&
               !(spare_was_old && !holders && !file && !marks);
  spare_was_old = spare_was_old && is_covered
}

inline end_doubt() {
  doubt = 0;
  answered = 0;
  shown = 0
}

inline start() {
  end_doubt();
  marks = file;
  doubt = file_doubt;
  account()
}

active proctype warden() {
  do
  :: d_step { file = marks; file_doubt = doubt; account() }
  :: d_step { start() }
  :: d_step { file = 0; file_doubt = 1; start() } /* Its disk is old or lost. */
  :: d_step { doubt && HOSTS_HAVE_TOLD -> end_doubt() }
  :: d_step { doubt -> marks = 1; end_doubt() } /* It gives the mark up, which asks at least this much of the disk. */
  :: d_step { /* The running replica tells its mark. */
       REPLICA_TELLS ->
       marks = marks | disk;
       end_doubt()
     }
  :: d_step { /* It resumes the replica, whose host has reported. */
       phase == stopped && !doubt ->
       marks = marks | holders & 1;
       assert(marks || !is_covered); /* NO_SAVED_MARK_IS_FORGOTTEN */
       /* After a rollback that no saved mark covers, the seat counts among the f. Such a run is not followed. */
       phase = (disk < marks -> unfit : (disk < has_voted -> stopped : voting))
     }
  od
}

active proctype replica() {
  do
  :: d_step { phase == voting -> disk = 1; has_voted = 1 }
  :: d_step { phase = stopped }
  :: d_step { phase == stopped -> disk = 0 }
#ifdef BREAK_limit_of_memory
  :: d_step { disk = 0 } /* Another accepted limit: its machine is restored with its memory. */
#endif
  od
}

active [HOSTS] proctype agent() {
#define SELF (1 << (_pid - 2))
  do
  :: d_step { /* It reports. */
       marks = marks || holders & SELF;
       answered = (doubt -> answered | SELF : 0);
       shown = (doubt -> shown | keepers & SELF : 0)
     }
  :: d_step { /* It is given the marks, and takes none that are lower. */
       !doubt || shown & SELF ->
       keepers = keepers | SELF;
       holders = (marks -> holders | SELF : holders);
       account()
     }
  :: d_step { keepers = keepers & ~SELF; holders = holders & ~SELF; account() } /* It loses its marks. */
  :: d_step { /* It comes back old. */
       keepers = keepers | SELF;
       holders = holders & ~SELF;
       spare_was_old = spare_was_old || SELF != 1;
       account()
     }
  od
}
