/* Four seats decide one height. Any replica restarts at any time, and any number of them come back on old disks.
 * Every leader is hostile, and so is one seat, unless ALL_HONEST is set. A paused or cut off agent, warden or witness
 * is a step that is not taken. A power cut is a restart of each replica.
 *
 * `copy` is what a seat keeps off its replica's disk, as one register. witnesses.pml shows how several hosts make one.
 * By default there are two views and two rival blocks. With PROGRESS there is one of each, the block has a batch and
 * is executed, and from every state the power is cut and the hostile seat never comes back.
 *
 * SPARE has six seats. With two views only the first FALLIBLE of them restart, and the others save a record in one step.
 * With PROGRESS any one stays away after the power cut, beside the hostile one.
 *
 * The designs that were not chosen are here too: see journal/votes-at-witnesses.md. Left out: the pipeline, epochs and leases. */

#ifdef ALL_HONEST
#define SEATS 4
#elif defined(SPARE)
#define SEATS 5
#else
#define SEATS 3
#endif
#ifndef FALLIBLE
#define FALLIBLE SEATS
#endif
#if defined(SPARE) && !defined(BREAK_spares_vote)
#define QUORUM 3 /* of the honest: the hostile seat says whatever is needed */
#elif defined(SPARE)
#define QUORUM 2
#else
#define QUORUM (SEATS - 1)
#endif
#define WEAK_QUORUM (SEATS == 4 -> 2 : 1)

/* Records, in the order of the log. Block 0 is the transfer, and block 1 its rival. */
#define BATCH 1
#define RESERVED 2
#define EXECUTED 16
#define ENTERED 32 /* view 1, with its reservation */
#define LOCK(view, block) (4 << (4 * (view) + (block)))
#define LOCKS(view) (LOCK(view, 0) | LOCK(view, 1))
#define OPENS(view) (view == 0 -> RESERVED : ENTERED)
#define VOTES (255 & ~BATCH & ~EXECUTED)
#define FIRST(set) ((set) & -(set))

/* Messages. They are never taken back. */
#define PREPARE(view, block) (1 << (2 * (view) + (block)))
#define COMMIT(view, block) (16 << (2 * (view) + (block)))
#define CHANGE_ALLOWING(block) (256 << (block))
#define ATTEST(block) (1024 << (block))
#define LISTED 4096

/* A process's own flags. */
#define SPENT(view) (1 << (view)) /* it has prepared in that view, or may have before it restarted */
#define UNFIT 4
#define SUSPECT 8

typedef Seat { byte memory; byte disk; byte copy; byte flags; short said }
Seat seat[SEATS];
byte rollbacks;
hidden byte i, j, n, view, block, held;
hidden Seat spare;

#define ME seat[me]
#define HAS(k, message) (seat[k].said & (message) -> 1 : 0)
#ifdef ALL_HONEST
#define SAID(message) (HAS(0, message) + HAS(1, message) + HAS(2, message) + HAS(3, message))
#elif defined(SPARE)
#define SAID(message) (HAS(0, message) + HAS(1, message) + HAS(2, message) + HAS(3, message) + HAS(4, message))
#else
#define SAID(message) (HAS(0, message) + HAS(1, message) + HAS(2, message))
#endif
#ifdef SPARE
#define ON_A_DISK(record) ((seat[0].disk | seat[1].disk | seat[2].disk | seat[3].disk | seat[4].disk) & (record))
#define RESUMING 4
#else
#define ON_A_DISK(record) ((seat[0].disk | seat[1].disk | seat[2].disk) & (record))
#define RESUMING 3
#endif
#define IS_DECIDED(block) (SAID(COMMIT(0, block)) >= QUORUM || SAID(COMMIT(1, block)) >= QUORUM)
/* A NewView that shows both is refused, so this can stop the cluster for good. It is checked with TIES. */
#define IS_TIED(view) (SAID(PREPARE(view, 0)) >= QUORUM && SAID(PREPARE(view, 1)) >= QUORUM)

/* The designs in which the copy is only a mark, so that a disk which is behind it is unfit. */
#if defined(BREAK_marks_in_the_background) || defined(BREAK_bounded_lag) || defined(MARK_AFTER_THE_SYNC) || defined(BREAK_mark_beside_the_sync)
#define COPY_IS_A_MARK
#endif

/* What the copy takes next. Votes go out beside the local sync. What they rest on does not. */
#if defined(SUSPECTS)
#define FOR_THE_COPY 0
#elif defined(BREAK_mark_beside_the_sync)
#define FOR_THE_COPY (ME.memory & VOTES)
#elif defined(COPY_IS_A_MARK)
#define FOR_THE_COPY (ME.disk & VOTES)
#elif defined(BREAK_resting_on_the_disk)
#define FOR_THE_COPY (ME.memory & (VOTES | EXECUTED))
#else
#define FOR_THE_COPY (ME.memory & VOTES | ME.disk & EXECUTED)
#endif

/* When a vote may leave. */
#define IS_SYNCED(record) (ME.disk & (record))
#if defined(BREAK_marks_in_the_background) || defined(SUSPECTS)
#define IS_SAVED(record) IS_SYNCED(record)
#elif defined(BREAK_bounded_lag)
#define IS_SAVED(record) (IS_SYNCED(record) && !(ME.memory & VOTES & ~ME.copy & ((record) - 1)))
#else
#define IS_SAVED(record) (IS_SYNCED(record) && ME.copy & (record))
#endif

#ifndef BREAK_prepares_wait
#define MAY_PREPARE(view) IS_SAVED(OPENS(view))
#else
#define MAY_PREPARE(view) IS_SYNCED(OPENS(view))
#endif
#ifndef BREAK_view_changes_wait
#define MAY_CHANGE_VIEW IS_SAVED(ENTERED)
#else
#define MAY_CHANGE_VIEW IS_SYNCED(ENTERED)
#endif
#ifndef BREAK_only_attestations_wait
#define MAY_COMMIT(lock) IS_SAVED(lock)
#define IS_CONFIRMED(block) IS_DECIDED(block)
#else
#define MAY_COMMIT(lock) IS_SYNCED(lock)
#define IS_CONFIRMED(block) (SAID(ATTEST(block)) >= WEAK_QUORUM)
#endif

/* A lock can be at the witnesses before it is on any disk, so its batch must be on disks by then. */
#if !defined(PROGRESS) || defined(BREAK_batch_before_prepare)
#define BATCH_IS_SAFE 1
#elif defined(PROPOSAL_BESIDE_THE_BATCH_SYNC)
#define BATCH_IS_SAFE IS_SYNCED(BATCH)
#else
#define BATCH_IS_SAFE (SAID(LISTED) >= QUORUM)
#endif

/* With SUSPECTS there is no copy, and a NewView that counts a restarted replica needs every seat. */
#define SURE(k, block) (seat[k].flags & SUSPECT -> 0 : HAS(k, CHANGE_ALLOWING(block)))
#ifndef SUSPECTS
#define NEW_VIEW_ALLOWS(block) (SAID(CHANGE_ALLOWING(block)) >= QUORUM)
#else
#define NEW_VIEW_ALLOWS(block) (SURE(0, block) + SURE(1, block) + SURE(2, block) >= QUORUM || SAID(CHANGE_ALLOWING(block)) == SEATS)
#endif

#define IS_IN(view) (!(ME.flags & UNFIT) && (ME.memory & ENTERED -> 1 : 0) == view)

/* Commits and view changes leave as soon as they may. More messages only help the attacker. */
inline speak() {
  for (view : 0 .. 1) {
    for (block : 0 .. 1) {
      if
      :: IS_IN(view) && ME.memory & LOCK(view, block) && MAY_COMMIT(LOCK(view, block)) -> ME.said = ME.said | COMMIT(view, block)
      :: else
      fi
    }
  }
  for (block : 0 .. 1) {
    if
    :: IS_IN(1) && MAY_CHANGE_VIEW && !(ME.memory & (LOCKS(1) | LOCK(0, 1 - block))) -> ME.said = ME.said | CHANGE_ALLOWING(block)
    :: else
    fi
  }
  ME.said = ME.said | (IS_SYNCED(BATCH) -> LISTED : 0)
}

inline resume() {
#ifdef BREAK_witness_syncs
  ME.copy = ME.copy & ~(LOCKS(0) | LOCKS(1)); /* It had answered from memory, and lost its power too. */
#endif
#ifdef COPY_IS_A_MARK
  ME.flags = (ME.flags & UNFIT || ME.copy & ~ME.disk -> UNFIT : 0);
  ME.memory = ME.disk;
#elif defined(SUSPECTS)
  ME.flags = SUSPECT | SPENT(0);
  ME.memory = ME.disk;
#else
  ME.flags = 0;
  ME.memory = ME.disk | ME.copy;
#endif
  ME.flags = ME.flags | (ME.memory & RESERVED -> SPENT(0) : 0) | (ME.memory & ENTERED -> SPENT(1) : 0);
  ME.memory = ME.memory | RESERVED
}

#define KEY(k) (seat[k].memory << 20 | seat[k].disk << 12 | seat[k].copy << 4 | seat[k].flags)
#define MOVE(to, from) to.memory = from.memory; to.disk = from.disk; to.copy = from.copy; to.flags = from.flags; to.said = from.said

/* Seats are alike, so they are kept sorted. UNSORTED makes a trail easier to read. */
inline end_step() {
  if
  :: me >= FALLIBLE -> ME.disk = ME.memory; ME.copy = ME.memory
  :: else
  fi;
  speak();
#ifndef UNSORTED
  for (i : 1 .. SEATS - 1) {
    for (j : 1 .. SEATS - 1) {
      if
      :: j != FALLIBLE && (KEY(j - 1) > KEY(j) || KEY(j - 1) == KEY(j) && seat[j - 1].said > seat[j].said) ->
         MOVE(spare, seat[j]); MOVE(seat[j], seat[j - 1]); MOVE(seat[j - 1], spare)
      :: else
      fi
    }
  }
#endif
  me = 0;
#ifdef TIES
  assert(!IS_TIED(0) && !IS_TIED(1)); /* NO_TWO_LOCKS_IN_ONE_VIEW */
#endif
  assert(!(IS_CONFIRMED(0) && IS_CONFIRMED(1))) /* NO_CONFIRMED_TRANSFER_IS_LOST */
}

inline prepare(v, b) {
  d_step {
    IS_IN(v) && !(ME.flags & SPENT(v)) && MAY_PREPARE(v) && (v == 0 && BATCH_IS_SAFE || v == 1 && NEW_VIEW_ALLOWS(b)) ->
    printf("seat %d prepares block %d in view %d\n", me, b, v);
    ME.flags = ME.flags | SPENT(v);
    ME.said = ME.said | PREPARE(v, b);
    end_step()
  }
}

inline lock(v, b) {
  d_step {
    IS_IN(v) && !(ME.memory & (LOCKS(v) | EXECUTED)) && SAID(PREPARE(v, b)) >= QUORUM ->
    printf("seat %d locks block %d in view %d\n", me, b, v);
    ME.memory = ME.memory | LOCK(v, b);
    end_step()
  }
}

inline attest(b) {
  d_step {
    IS_DECIDED(b) && ME.copy & (LOCK(0, b) | LOCK(1, b)) -> ME.said = ME.said | ATTEST(b); end_step()
  }
}

/* To be fair to SUSPECTS, which would need a further view, nobody restarts there once it has left view 0. */
#ifdef SUSPECTS
#define MAY_RESTART !(ME.memory & ENTERED)
#else
#define MAY_RESTART (me < FALLIBLE)
#endif

/* The disk keeps the records before `lost`. ROLLBACKS limits how often that happens. */
inline roll_back(lost) {
  d_step {
#ifdef ROLLBACKS
    rollbacks < ROLLBACKS && MAY_RESTART && ME.disk & (lost) -> rollbacks++;
#else
    MAY_RESTART && ME.disk & (lost) ->
#ifdef PROGRESS
    rollbacks = 1;
#endif
#endif
    printf("seat %d comes back on an old disk\n", me);
    ME.disk = ME.disk & (FIRST(lost) - 1);
    resume();
    end_step()
  }
}

/* These are conditions that progress needs: three voters, the state that their votes rest on, and the locked batch. */
inline cut_the_power() {
  n = 0;
  held = 0;
#ifdef SPARE
  MOVE(ME, seat[4]); /* the chosen seat stays away */
  seat[4].disk = 0;
#endif
  for (me : 0 .. RESUMING - 1) {
    resume();
    n = n + (ME.flags & (UNFIT | SUSPECT) -> 0 : 1);
    held = held | ME.memory
  }
  held = held & EXECUTED | (held & LOCKS(0) -> BATCH : 0);
  assert(rollbacks > 0 || n == RESUMING && ON_A_DISK(held) == held); /* THREE_SEATS_RESUME */
  assert(ON_A_DISK(held) != held || n == RESUMING) /* AN_OLD_DISK_CATCHES_UP */
}

active proctype cluster() {
  byte me;
  d_step {
    for (i : 0 .. SEATS - 1) {
#ifdef PROGRESS
      seat[i].memory = BATCH | RESERVED
#else
      seat[i].memory = RESERVED;
      seat[i].disk = (i < FALLIBLE -> 0 : RESERVED);
      seat[i].copy = seat[i].disk
#endif
    }
    skip
  }
  do
  :: atomic {
       if
       :: me = 0
       :: me = 1
       :: me = 2
       :: SEATS > 3 -> me = 3
       :: SEATS > 4 -> me = 4
       fi;
       if
       :: d_step { ME.memory & ~ME.disk -> ME.disk = ME.disk | FIRST(ME.memory & ~ME.disk); end_step() }
       :: d_step { FOR_THE_COPY & ~ME.copy -> ME.copy = ME.copy | FIRST(FOR_THE_COPY & ~ME.copy); end_step() }
       :: d_step { MAY_RESTART -> printf("seat %d restarts\n", me); resume(); end_step() }
       :: roll_back(RESERVED)
       :: roll_back(LOCKS(0))
       :: prepare(0, 0)
       :: lock(0, 0)
#ifdef PROGRESS
       :: roll_back(BATCH)
       :: roll_back(EXECUTED)
       :: d_step { !(ME.flags & UNFIT) && ON_A_DISK(BATCH) -> ME.memory = ME.memory | BATCH; end_step() }
       :: d_step { IS_DECIDED(0) && ME.memory & BATCH -> ME.memory = ME.memory | EXECUTED; end_step() }
       :: d_step { cut_the_power() }; break
#else
       :: roll_back(ENTERED)
       :: roll_back(LOCKS(1))
       :: d_step { IS_IN(0) -> printf("seat %d leaves view 0\n", me); ME.memory = ME.memory | ENTERED; end_step() }
#ifndef ALL_HONEST
       :: prepare(0, 1)
       :: lock(0, 1)
       :: prepare(1, 0)
       :: lock(1, 0)
#endif
       :: prepare(1, 1)
       :: lock(1, 1)
#ifdef BREAK_only_attestations_wait
       :: attest(0)
       :: attest(1)
#endif
#endif
       :: else -> me = 0
       fi
     }
  od
}
