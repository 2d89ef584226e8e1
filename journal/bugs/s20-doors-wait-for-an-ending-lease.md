# S20: Doors wait while an honest lease ends

**How it showed.** The fix of [S10](s10-a-door-and-an-ending-lease-depose-leaders.md) caused it. One honest seat's rebuild was overdue, and one hostile seat listed no door's batch. No payment
went through in the lease's last 5 s, or its last 10 s if the hostile seat led. It came again with each further lease of that disk: every 15 s, with a period of a minute.

**Found by.** A review of that fix.

**Cause.** A lease was quoted only if it had 5 s left, for the worst that clocks may differ, and the leader was timed only if it had 10 s. No certificate could do without that lease.

**Fix.** A certificate no longer needs it. While some lease is about to end, each summary also says which of its batches its author has seen certified. A batch that f+1 seats have seen
certified is certified, since one of them is honest. So the leader can quote long leases alone, and followers time it as at any other moment.

This replaces three special cases. The leader quoted an ending lease for replicas' own lanes, and for any lane if it outlasted 2f+1 clocks. A follower timed its own lane by a rule of its own.
The rule of the clocks was the first fix, and helped only under an honest leader: a hostile one could claim that its clock was ahead.

A deposed leader could also keep talking and send no view change, and the next leader then waited for it rather than use the ending lease. It now waits 200 ms at most, and its followers allow for that.
The first version let f+1 summaries alone certify a batch, and the leader then failed an assertion when it dated the block. The simulator found that at once.
The fix also caused [W53](w53-a-leader-backdates-entries.md) and [S25](s25-useless-summaries-beside-an-ending-lease.md).

**Tests.** `OverdueRebuilds.*`, `BorderlineLeases.AndWhileTheDeposedLeaderTalksAndSendsNone`, `HonestLeasesThatEnd.*`, `Cut.IsAlsoWhatFPlusOneSeatsHaveSeenCertified`, and the model `spec/certificates.pml`. `DoorAndEndingLease.*` shows that S10 stays fixed.

**Cost.** A summary has one more byte for each lane. A payment that needs an ending lease waits for the next summaries, which is up to 50 ms. A seat whose clock is ahead stops counting that lease so much earlier.
While a lease is about to end, which a hostile seat can arrange, a faulty leader that does not start its view has 250 ms more.
