/* Seat 0's warden has been replaced, and a thief has the old key. The other three wardens hear that news, save it, crash,
 * come back on states that lack it, and are replaced by motions that lack it, in any order and any number of times. The
 * thief confirms whoever asks, so a warden needs one more confirmation to sign. Time passes in ticks.
 *
 * SPARE makes six seats, each with one agent, and a warden then needs two more. */

#ifdef SPARE
#define OTHERS 5
#define AGENTS 1
#else
#define OTHERS 3
#define AGENTS 3
#endif
#define READING 2 /* ticks for which a confirmation counts */
#define LEASE 2

/* Each of these takes a quorum, of which the warden that asks is one. The breaks plant the threshold of 3f + 1 seats. */
#ifdef BREAK_spares_confirm
#define CONFIRMATIONS 1
#else
#define CONFIRMATIONS (OTHERS / 2) /* besides the thief's */
#endif
#ifdef BREAK_spares_vouch
#define VOUCHERS 2
#else
#define VOUCHERS (OTHERS / 2 + 1)
#endif

#ifdef BREAK_witnesses
#define IS_WITNESSED(s) true
#else
#define IS_WITNESSED(s) (2 * (on_disk[s] -> recorded[s] : AGENTS - recorded[s]) > AGENTS)
#endif

#ifdef BREAK_provisional_readings
#define CONFIRMS_WITHOUT_NEWS(s) (saved[s] == WITHOUT || (saved[s] == NOTHING && !on_disk[s]))
#elif defined(BREAK_carrying)
#define CONFIRMS_WITHOUT_NEWS(s) (saved[s] != NOTHING)
#else
#define CONFIRMS_WITHOUT_NEWS(s) (saved[s] == WITHOUT)
#endif

#ifdef BREAK_inherited_records
#define LEFT_BY_SUCCESSOR(s) 0
#else
#define LEFT_BY_SUCCESSOR(s) recorded[s]
#endif

/* A successor whose first state lacks the news may learn it, and have that state recorded together with the later list. */
#ifdef BREAK_later_list_kept
#define WITH_LATER_LIST(s) (recorded[s] > 0 -> recorded[s] - 1 : 0)
#else
#define WITH_LATER_LIST(s) recorded[s]
#endif

/* A state that is witnessed in that way only lets the next be written. */
#ifdef BREAK_later_list_unsaved
#define AFTER_LATER_LIST WITHOUT
#else
#define AFTER_LATER_LIST NOTHING
#endif

#ifdef BREAK_last_reading
#define WAIT LEASE
#else
#define WAIT (READING + LEASE)
#endif

/* The state that a warden knows to be saved: none since its start, one without the news, or one with it. */
#define NOTHING 0
#define WITHOUT 1
#define WITH 2

byte saved[OTHERS];
bit on_disk[OTHERS];   /* its state has the news */
byte recorded[OTHERS]; /* agents whose record has it */
bit vouched[OTHERS];   /* it has told the new warden that it has saved the news */
byte reading[OTHERS];  /* ticks for which it has confirmed leases without the news */
byte lease;            /* ticks for which such a lease is live */
byte since_announced;

hidden byte one, pass, other;

#ifdef SPARE
#define COUNT(of) ((of[0] > 0) + (of[1] > 0) + (of[2] > 0) + (of[3] > 0) + (of[4] > 0))
#else
#define COUNT(of) ((of[0] > 0) + (of[1] > 0) + (of[2] > 0))
#endif
#define IS_ANNOUNCED (COUNT(vouched) >= VOUCHERS)
#define LESS(ticks) (ticks > 0 -> ticks - 1 : 0)

#define KEY(s) (saved[s] << 6 | on_disk[s] << 5 | recorded[s] << 3 | vouched[s] << 2 | reading[s])
#define SWAP(of) other = of[one]; of[one] = of[one - 1]; of[one - 1] = other

/* Wardens are alike, so they are kept sorted. */
inline sort() {
  for (pass : 2 .. OTHERS) {
    for (one : 1 .. OTHERS - 1) {
      if
      :: KEY(one - 1) > KEY(one) -> SWAP(saved); SWAP(on_disk); SWAP(recorded); SWAP(vouched); SWAP(reading)
      :: else
      fi
    }
  };
  skip
}

active [OTHERS] proctype warden() {
  do
  :: d_step { saved[_pid] == WITHOUT -> on_disk[_pid] = 1; sort() }
  :: d_step { on_disk[_pid] && recorded[_pid] < AGENTS -> recorded[_pid]++; sort() }
  :: d_step { IS_WITNESSED(_pid) -> saved[_pid] = (on_disk[_pid] -> WITH : WITHOUT); sort() }
  :: d_step { saved[_pid] == NOTHING && !on_disk[_pid] -> recorded[_pid] = WITH_LATER_LIST(_pid); sort() }
  :: d_step { saved[_pid] == NOTHING && !on_disk[_pid] && recorded[_pid] > 0 -> saved[_pid] = AFTER_LATER_LIST; sort() }
  :: d_step { saved[_pid] == NOTHING && recorded[_pid] > 0 -> on_disk[_pid] = 1; sort() }
  :: d_step { saved[_pid] == WITH -> vouched[_pid] = 1; sort() }
  :: d_step { CONFIRMS_WITHOUT_NEWS(_pid) -> reading[_pid] = READING; sort() }
  :: d_step { /* it signs */
       saved[_pid] == WITHOUT && !on_disk[_pid] && COUNT(reading) - (reading[_pid] > 0) >= CONFIRMATIONS ->
       lease = LEASE
     }
  :: d_step { saved[_pid] = NOTHING; sort() } /* it crashes */
  :: d_step { saved[_pid] = NOTHING; on_disk[_pid] = 0; sort() } /* and its state is old */
  :: d_step { saved[_pid] = NOTHING; on_disk[_pid] = 0; recorded[_pid] = LEFT_BY_SUCCESSOR(_pid); sort() }
  od
}

active proctype clock() {
  do
  :: d_step {
       for (one : 0 .. OTHERS - 1) { reading[one] = LESS(reading[one]) };
       lease = LESS(lease);
       since_announced = since_announced + (IS_ANNOUNCED && since_announced < WAIT -> 1 : 0)
     }
  :: assert(since_announced < WAIT || lease == 0) /* A_REPLACED_KEY_STAYS_DEAD */
  od
}
