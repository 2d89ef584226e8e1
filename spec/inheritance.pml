/* Which of its predecessor's disks a new warden may resume: those that the latest state at most of its agents keeps.
 *
 * One seat has three agents, and TERMS wardens in turn. Rebuilds make up to DISKS disks. The attacker breaks into a
 * replica or steals the warden's key, and takes a second seat once this one is called whole. A replaced warden runs on for
 * as long as some agents have not met its successor. One agent may lose its record. */

#define AGENTS 3
#define LAST_DISK (1 << DISKS - 1) /* each disk is a bit */
#define GENERATIONS 4 /* in each term */

/* A warden's state. Its number rises with its term and its generation, and 0 is none. */
byte number[TERMS];
byte keeps[TERMS]; /* the disks that it has not given up */
byte held_number[AGENTS] = 1;
byte held_keeps[AGENTS] = 1;
byte obeys[AGENTS];

byte term;
byte read_from; /* a bit for each agent that the newest warden has read */
byte best_number, best_keeps;
byte own = 1;       /* the disks that the newest warden has made */
byte newest = 1;
byte seated = 1;
byte leased = 1;
byte tainted;
byte stolen = TERMS; /* the term whose key the attacker has */
bit has_lost_record;
bit holds_second_seat;

#define HOLDS(a, t) (held_number[a] == number[t])
#define SAVED(t) (number[t] && HOLDS(0, t) + HOLDS(1, t) + HOLDS(2, t) >= 2)
#define MAY_WRITE(t) (SAVED(t) && number[t] < (t + 1) * GENERATIONS)

#ifndef BREAK_most_agents
#define HAS_READ (read_from & (read_from - 1))
#else
#define HAS_READ read_from
#endif
#ifndef BREAK_only_a_record_counts
#define COUNTS(a) held_number[a]
#else
#define COUNTS(a) true
#endif
#ifndef BREAK_latest_state
#define IS_BETTER(a) (held_number[a] > best_number)
#else
#define IS_BETTER(a) !best_number
#endif
#ifndef BREAK_inherited_leases
#define OPEN (keeps[term] | leased)
#else
#define OPEN (keeps[term] | leased & own)
#endif

inline agent(a) {
  if
  :: d_step { number[obeys[a]] > held_number[a] -> held_number[a] = number[obeys[a]]; held_keeps[a] = keeps[obeys[a]] }
  :: d_step { obeys[a] < term -> obeys[a] = term }
  :: d_step { !has_lost_record -> has_lost_record = 1; held_number[a] = 0; held_keeps[a] = 0 }
  :: d_step {
       obeys[a] == term && !number[term] && COUNTS(a) ->
       read_from = read_from | 1 << a;
       if
       :: IS_BETTER(a) -> best_number = held_number[a]; best_keeps = held_keeps[a]
       :: else
       fi
     }
  fi
}

/* All that a warden does is done on a saved state. */
inline warden(t) {
  if
  :: d_step { /* A successor. */
       MAY_WRITE(t) && newest < LAST_DISK ->
       newest = newest << 1;
       keeps[t] = keeps[t] | newest;
       own = (t == term -> own | newest : own);
       number[t]++
     }
  :: d_step { SAVED(t) && keeps[t] & newest -> seated = newest }
  :: d_step { MAY_WRITE(t) && keeps[t] & (seated - 1) -> keeps[t] = keeps[t] & ~(seated - 1); number[t]++ }
  :: d_step { SAVED(t) -> leased = leased | keeps[t] }
  :: d_step { stolen == t && MAY_WRITE(t) -> keeps[t] = 2 * newest - 1; tainted = keeps[t]; number[t]++ }
  fi
}

active proctype seat() {
  d_step { number[0] = 1; keeps[0] = 1 };
  do
  :: agent(0)
  :: agent(1)
  :: agent(2)
  :: warden(0)
  :: warden(1)
#if TERMS > 2
  :: warden(2)
#endif
  :: d_step { term + 1 < TERMS -> term++; own = 0; read_from = 0; best_number = 0; best_keeps = 0 }
  :: d_step { /* The new warden's first state. */
       !number[term] && HAS_READ ->
       assert(best_keeps & seated); /* THE_SEATED_DISK_IS_INHERITED */
       number[term] = term * GENERATIONS + 1;
       keeps[term] = best_keeps;
       read_from = 0; best_number = 0; best_keeps = 0
     }
  :: leased = leased & (leased - 1) /* The oldest disk's leases end. */
  :: d_step { !holds_second_seat -> tainted = tainted | seated & leased }
  :: d_step { !holds_second_seat && stolen == TERMS -> stolen = term }
  :: d_step { /* A new warden knows the age only of its own disks, so no other may be open. */
       SAVED(term) && stolen != term && seated & own && !(OPEN & (tainted | ~own)) -> holds_second_seat = 1
     }
  :: assert(!(holds_second_seat && leased & tainted)) /* AT_MOST_F_SEATS_ARE_TAINTED */
  od
}
