# S25: Useless summaries stall payments beside an ending lease

**How it showed.** The fix of [S20](s20-doors-wait-for-an-ending-lease.md) caused it. One honest seat's rebuild was overdue. A hostile follower sent badly signed summaries, under a new key every 100 ms.
Under an honest leader, a payment waited 5 s, until the honest lease had ended.

**Found by.** A tester of that fix, in the simulator.

**Cause.** A block still takes 2f+1 summaries. The leader used the ending lease only if the hostile seat was silent or its lease was ending too. A seat whose summaries were thrown away was neither.
Nor was one whose lease had ended when its summary was looked at, though no stall was reproduced that way.

**Fix.** Both now count as a silent seat does. A member that has signed badly counts so for the rest of the epoch. An honest lease that merely ran out leaves no such mark,
so a hostile seat gains no new way to have its own ending lease quoted ([S10](s10-a-door-and-an-ending-lease-depose-leaders.md)).

**Tests.** `UselessSummaries.*` and `EndingLeases.*`. `DoorAndEndingLease.*` shows that S10 stays fixed.

**Cost.** None is known.
