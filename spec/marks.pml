/* One replica and the marks at its witnesses, as docs/internals/restored-seats.md has them.
 *
 * Any machine loses power or is restored, at any time and in any order. There is one vote, and a copy has it or not.
 * The replica's own disk is always blank, which is the worst case. witnesses.pml has deltas, and late writes.
 *
 * Set WITNESSES. BREAK_<rule> takes one rule away.
 */

#define ALL ((1 << WITNESSES) - 1)
#define ME (1 << _pid)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

#if defined(BREAK_all_but_one)
#define MARKS_NEEDED (WITNESSES - 2)
#elif defined(BREAK_one_may_lack_it)
#define MARKS_NEEDED WITNESSES
#else
#define MARKS_NEEDED (WITNESSES - 1)
#endif
#define HAS_READ (SIZE(shown) >= WITNESSES - 1)

byte copies, marks;              /* sets of witnesses: the vote is on its disk; the mark is in its memory */
byte shown, shown_marks, stored; /* what the present process has heard from them */
bool knows_vote, is_sure;        /* the present process */
bool was_cast;
bool is_calm; /* all but one had a mark when the replica was killed, and none has stopped since */

active [WITNESSES] proctype witness() {
  do
  :: atomic { /* It restarts, perhaps from a snapshot. */
      if
      :: copies = copies & ~ME
      :: copies & ME
      fi;
#ifndef BREAK_only_in_memory
      marks = marks & ~ME;
#endif
      is_calm = false
    }
  :: d_step { /* It shows its copy. */
      !(shown_marks & ME) || !knows_vote ->
#ifdef BREAK_late_marks
      shown_marks = shown_marks | (HAS_READ -> 0 : marks & ME);
#else
      shown_marks = shown_marks | (marks & ME);
#endif
      shown = shown | ME;
      knows_vote = knows_vote || (copies & ME);
      is_sure = is_sure || (HAS_READ && SIZE(shown_marks) >= MARKS_NEEDED);
      assert(!is_sure || knows_vote || !was_cast); /* A_SURE_REPLICA_KNOWS_ITS_VOTES */
      assert(is_sure || !is_calm || shown != ALL)  /* A_KILLED_REPLICA_IS_SURE */
    }
  :: d_step { /* The replica writes to it. */
      HAS_READ && (shown & ME) ->
      copies = (knows_vote -> copies | ME : copies & ~ME);
      stored = (knows_vote -> stored | ME : stored);
#ifdef BREAK_only_the_sure_mark
      marks = marks | ME
#else
      marks = (is_sure -> marks | ME : marks)
#endif
    }
  od
}

active proctype replica() {
  do
  :: d_step { /* It is killed. */
      shown != 0 ->
      shown = 0; shown_marks = 0; stored = 0; knows_vote = false; is_sure = false;
      is_calm = SIZE(marks) >= WITNESSES - 1
    }
  :: d_step { HAS_READ && !is_sure -> is_sure = true; knows_vote = knows_vote || was_cast } /* a roll call */
  :: d_step { is_sure -> knows_vote = true }
  :: d_step { is_sure && SIZE(stored) >= 2 -> was_cast = true }
  od
}
