/* A closed epoch under an attacker who moves, as docs/internals/safety.md argues it. README.md says what is left out.
 *
 * There are four members of one epoch, and one height. The attacker holds one seat at a time, and takes the next
 * as soon as the window of vulnerability has passed. It keeps every key. Every leader is Byzantine, so the seats are
 * interchangeable, and the attacker may as well take them in order. It breaks in when the seat's disk is new, which
 * lets it move on soonest.
 *
 * An honest member's signatures never expire, since its warden may resume it again and again. It may also vote for
 * ever, like a replica that never hears of its own handover. Both favour the attacker.
 *
 * Set VIEWS. SPARE makes six members. BREAK_<rule> takes one rule away.
 */

#ifdef SPARE
#define SEATS 6
#define COUNT(holds) (holds(0) + holds(1) + holds(2) + holds(3) + holds(4) + holds(5))
#else
#define SEATS 4
#define COUNT(holds) (holds(0) + holds(1) + holds(2) + holds(3))
#endif
#define WEAK_QUORUM 2
#ifdef BREAK_spares_vote
#define QUORUM 3
#else
#define QUORUM (SEATS / 2 + 1)
#endif

/* In ticks. A disk is wiped at any age up to OLDEST, which stands for an outage. */
#define LEASE 3
#define SLACK 1
#define OLDEST 4
#define MAX(one, other) ((one) > (other) -> (one) : (other))

/* Two blocks compete. They are interchangeable too, so the first to be decided is called DECIDED. */
#define DECIDED 1
#define RIVAL 2

/* A lock is one number, so that a later view's is greater. Zero is none. */
#define LOCK(view, block) ((view) * 2 + (block))
#define VIEW_OF(lock) (((lock) - 1) / 2)
#define BLOCK_OF(lock) (((lock) - 1) % 2 + 1)

/* The rules, each beside a way of breaking it that `check` must see fail. */

/* A view change counts only under a live lease. */
#ifndef BREAK_live_view_changes
#define FORGED_CHANGE_COUNTS(seat) HAS_LIVE_FORGERIES(seat)
#else
#define FORGED_CHANGE_COUNTS(seat) true
#endif

/* A new view is refused if two blocks are locked in its latest view. */
#ifndef BREAK_ties
#define WINS(view, latest_view) ((view) > (latest_view))
#else
#define WINS(view, latest_view) ((view) >= (latest_view))
#endif

/* A lock counts although the leases of its votes have ended. */
#ifndef BREAK_old_locks
#define LOCKS_COUNT true
#else
#define LOCKS_COUNT (age < LEASE)
#endif

/* A resumed replica's lease ends with the disk's earlier ones, or after the slack. After a slow start it is longer. */
#ifndef BREAK_short_lease
#define RESUMED_LEASE(earlier) MAX(earlier, least_lease)
#else
#define RESUMED_LEASE(earlier) LEASE
#endif

/* The window covers a lease that was lengthened. */
#ifndef BREAK_slow_start
#define SPAN span
#else
#define SPAN 0
#endif

/* The window stretches with the age of the disk at its wipe. */
#ifndef BREAK_window
#define WINDOW MAX(MAX(LEASE, wiped_at + SLACK), SPAN)
#else
#define WINDOW LEASE
#endif

typedef Member {
  byte view;
  byte lock;
  byte prepared[VIEWS];  /* the block */
  bool committed[VIEWS];
  byte change[VIEWS];    /* 1 + the lock that it sent to that view's leader */
  /* Once the attacker has been there, the ticks that are left of: */
  byte stolen_lease;
  byte resumed_lease     /* that of a clean process, which signs whatever the attacker left on the disk */
}

Member members[SEATS];
bool is_decided;
byte held;     /* the attacker's seat */
byte age;      /* of that seat's disk */
bool is_wiped;
byte wiped_at; /* that disk's age then */
byte least_lease = SLACK;
byte span;     /* that disk's age when the last lengthened lease ends */

#define IS_TAINTED(seat) ((seat) <= held)
#define CAN_VOTE(seat) (members[seat].stolen_lease > 0)
#define HAS_LIVE_FORGERIES(seat) (CAN_VOTE(seat) || members[seat].resumed_lease > 0)

#define IS_LEFT_OUT(seat) (left_out >> (seat) & 1)
/* These three speak of the view `at` and the block `block`. */
#define PREPARES_NOW(seat) (CAN_VOTE(seat) || members[seat].prepared[at] == block)
#define PREPARES_IN_A_LOCK(seat) (IS_TAINTED(seat) || members[seat].prepared[at] == block)
#define COMMITS(seat) (CAN_VOTE(seat) || members[seat].committed[at] && members[seat].prepared[at] == block)

/* The scratch variables of indivisible steps. */
hidden byte at, block, member, left_out, shown, latest, blocks, is_complete, has_forger, is_justified;

/* Whether some valid new view for view `next` lets `block` be proposed. */
inline justify(next) {
  is_justified = next == 0;
  for (left_out : 1 .. (1 << SEATS) - 1) {
    is_complete = next > 0 && COUNT(IS_LEFT_OUT) == SEATS - QUORUM;
    has_forger = false;
    latest = 0; /* the latest lock in the honest view changes */
    blocks = 0; /* those that are locked in its view */
    for (member : 0 .. SEATS - 1) {
      if
      :: IS_LEFT_OUT(member) || !is_complete
      :: !IS_LEFT_OUT(member) && is_complete && IS_TAINTED(member) ->
        has_forger = true;
        is_complete = is_complete && FORGED_CHANGE_COUNTS(member)
      :: else ->
        is_complete = is_complete && members[member].change[next] > 0;
        shown = (members[member].change[next] > 0 && LOCKS_COUNT -> members[member].change[next] - 1 : 0);
        blocks = (shown && (latest == 0 || VIEW_OF(shown) > VIEW_OF(latest)) -> 0 : blocks);
        latest = MAX(latest, shown);
        blocks = blocks | (shown && VIEW_OF(shown) == VIEW_OF(latest) -> BLOCK_OF(shown) : 0)
      fi
    };
    is_justified = is_justified || is_complete && (latest == 0 || blocks == block);
    /* A forged view change can add any lock that the stolen keys complete. */
    for (at : 0 .. next) {
      is_justified = is_justified || is_complete && has_forger && latest > 0 && WINS(at, VIEW_OF(latest)) &&
                     COUNT(PREPARES_IN_A_LOCK) >= QUORUM
    }
  }
}

/* One process for each member and block. */
#define SEAT (_pid / 2)
#define SELF members[SEAT]
active [2 * SEATS] proctype stepper() {
  do
  :: d_step { /* Prepare. */
      !IS_TAINTED(SEAT) && SELF.prepared[SELF.view] == 0 ->
      block = _pid % 2 + 1;
      justify(SELF.view);
      SELF.prepared[SELF.view] = (is_justified -> block : 0)
    }
  :: d_step { /* Lock and commit. */
      !IS_TAINTED(SEAT) && SELF.prepared[SELF.view] == _pid % 2 + 1 && !SELF.committed[SELF.view] ->
      at = SELF.view;
      block = SELF.prepared[at];
      SELF.committed[at] = COUNT(PREPARES_NOW) >= QUORUM;
      SELF.lock = (SELF.committed[at] -> LOCK(at, block) : SELF.lock)
    }
  :: d_step { /* Leave for the next view. */
      !IS_TAINTED(SEAT) && SELF.view + 1 < VIEWS ->
      SELF.view++;
      SELF.change[SELF.view] = 1 + SELF.lock
    }
  od
}

active proctype observer() {
  do
  :: d_step { /* Anybody may be shown a quorum of live commits, and any f + 1 live attestations. */
      for (at : 0 .. VIEWS - 1) {
        block = DECIDED;
        is_decided = is_decided || COUNT(COMMITS) >= QUORUM
      };
      for (at : 0 .. VIEWS - 1) {
        block = RIVAL;
        assert(!is_decided || COUNT(COMMITS) < QUORUM) /* AGREEMENT */
      };
      assert(COUNT(HAS_LIVE_FORGERIES) < WEAK_QUORUM) /* NO_FORGED_HEADER */
    }
  od
}

active proctype attacker() {
  members[0].stolen_lease = LEASE;
  do
  :: d_step { /* Time passes. Before the decision that would only cost the attacker its lease. */
      is_decided && (is_wiped && age < WINDOW || !is_wiped && age < OLDEST) ->
      age++;
      for (member : 0 .. SEATS - 1) {
        members[member].stolen_lease = MAX(members[member].stolen_lease, 1) - 1;
        members[member].resumed_lease = MAX(members[member].resumed_lease, 1) - 1
      }
    }
  :: d_step { /* It forges its disk and crashes, and the warden resumes a clean process there. */
      is_decided && !is_wiped ->
      members[held].resumed_lease = RESUMED_LEASE(MAX(members[held].stolen_lease, members[held].resumed_lease));
      span = (least_lease > SLACK -> age + least_lease : span)
    }
  :: d_step { /* It makes that disk slow to read. With more views or seats that is too many states. */
      VIEWS == 2 && SEATS == 4 && is_decided && !is_wiped && least_lease < LEASE -> least_lease++
    }
  :: d_step { /* The seat's handover is in the decided block or a later one, and the disk is wiped. */
      is_decided && !is_wiped -> is_wiped = true; wiped_at = age
    }
  :: d_step { /* The seat counts as whole, and the attacker takes the next. */
      is_wiped && age >= WINDOW && held + 1 < SEATS ->
      held++;
      age = 0;
      is_wiped = false;
      wiped_at = 0;
      least_lease = SLACK;
      span = 0;
      members[held].stolen_lease = LEASE;
      members[held].view = 0;
      members[held].lock = 0;
      for (at : 0 .. VIEWS - 1) {
        members[held].prepared[at] = 0;
        members[held].committed[at] = false;
        members[held].change[at] = 0
      }
    }
  od
}
