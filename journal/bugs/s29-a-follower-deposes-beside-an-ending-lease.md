# S29: While an honest lease ends, a follower deposes honest leaders

**How it showed.** One honest seat's rebuild was overdue. A hostile follower sent its summaries to the leader alone, and listed nothing in them. In the lease's last seconds 8 leaders fell, or 13 if it also opened runs,
and a payment waited 0.52 s. Under a lease of its own that was shorter still, it also had the leader propose what the others refused.

**Found by.** A review of the fixes of [S20](s20-doors-wait-for-an-ending-lease.md) and [S25](s25-useless-summaries-beside-an-ending-lease.md), in the simulator.

**Cause.** The followers took the hostile seat for silent, and so held the leader to certificates with the ending lease. The leader had enough long leases, and did not quote that one.
And a leader that needed one ending lease quoted them all, however short.

**Fix.** The quick rule times the leader only for what long leases certify. The backstop still holds it to an ending one.
A leader quotes an ending lease only if it is among the 2f+1 longest, so none ends before the shortest honest one.

**Tests.** `BesideAnEndingLease.*`.

**Cost.** While more than f seats have less than 10 s left, or have sent nothing in the epoch, a leader that is slow or silent is deposed by the backstop alone, in about a second.

**What remains.** A hostile seat can still show one follower an ending lease that it keeps from the leader. That is [S35](s35-an-ending-lease-that-only-a-follower-sees.md), which is open.
