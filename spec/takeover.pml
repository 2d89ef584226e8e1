/* Why a new warden resumes none of its predecessor's replicas, even when the cluster has stopped for want of them.
 *
 * Seat 0 has a disk that the attacker has held, and then its successor. The order to wipe the first may wait for its host.
 * The attacker takes a second seat once seat 0 is called whole. Then seat 0's warden is replaced. No read can be ordered
 * in a cluster that has stopped, so all that the new warden has is a header whose signatures are still live. */

#define TAINTED 1
#define CLEAN 2

byte seated = TAINTED;
byte leased = TAINTED;   /* a bit for each disk that has a live lease */
byte attested = TAINTED; /* a bit for each disk that a header with live signatures names */
byte kept = TAINTED;     /* a bit for each disk that is not yet wiped */
bit holds_second_seat;
bit is_replaced;

#ifndef BREAK_old_disks
#define MAY_RESUME(disk) 0
#else
#define MAY_RESUME(disk) (attested & kept & disk)
#endif

active proctype cluster() {
  do
  :: d_step { !is_replaced && seated == TAINTED -> seated = CLEAN; leased = leased | CLEAN; attested = attested | CLEAN; kept = kept | CLEAN }
  :: d_step { seated == CLEAN -> kept = kept & ~TAINTED }
  :: d_step { seated == CLEAN -> attested = attested & ~TAINTED } /* The other seats' leases end. */
  :: leased = leased & ~TAINTED
  :: d_step { !is_replaced && seated == CLEAN && !(leased & TAINTED) -> holds_second_seat = 1 }
  :: d_step { is_replaced = 1; leased = 0 }
  :: d_step { is_replaced && MAY_RESUME(TAINTED) -> leased = leased | TAINTED }
  :: d_step { is_replaced && MAY_RESUME(CLEAN) -> leased = leased | CLEAN }
  :: assert(!(holds_second_seat && leased & TAINTED)) /* AT_MOST_F_SEATS_ARE_TAINTED */
  od
}
