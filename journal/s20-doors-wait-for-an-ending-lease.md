# S20: Doors wait while an honest lease ends

**How it showed.** The fix of [S10](s10-a-door-and-an-ending-lease-depose-leaders.md) caused it. One honest seat's rebuild was overdue, and one hostile seat listed no door's batch. No payment
went through in the lease's last 5 s, or its last 10 s if the hostile seat led. It came again with each further lease of that disk: every 15 s, with a period of a minute.

**Cause.** A lease was quoted only if it had 5 s left, for the worst that clocks may differ, and the leader was timed only if it had 10 s. Doors' lanes had lost their exception.

**Fix, under an honest leader.** Summaries tell their authors' clocks. For any lane that is held up, the leader quotes a lease that outlasts 2f+1 of those clocks by half a second. So f+1
honest seats prepare the block, and the others adopt it. Payments take 250 ms meanwhile, as before S10, and wait only in that last half second.

**Open, under a hostile leader.** Followers cannot time it by the same rule: it can claim that its own clock is 4 s ahead, as an honest one may be. And a seat that lists no batch looks just
like one from which a hostile door has kept it. Undoing S10 would let the attacker depose honest leaders at any time, while this needs an overdue rebuild.

**Tests.** `OverdueRebuilds.*`, of which `NorDoesAFaultyLeader` is expected to fail. `DoorAndEndingLease.*` shows that S10 stays fixed.

**Cost.** Where an honest clock is over half a second ahead of the rest, a hostile seat can make it adopt a block, one message delay late.
