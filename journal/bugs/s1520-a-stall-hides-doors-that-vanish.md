# S1520: After a stall, doors that vanish are replaced late

**How it showed.** On real processes, both doors of a gateway were paused soon after the cluster had stalled for 10 s. Its payment took 5 s, and that of a gateway of 7164d066 took 1.2 s. With no stall before, they took 1.4 to 1.9 s, and 0.8 s.

**Found by** a test of [keeping f+1 doors](../no-dials-for-lateness.md), which brought it in.

**Cause.** `DoorExchange` probes the doors while something is overdue and all are silent, as they are in any stall. Each round doubles the timeout, up to 8 s, and the next round comes two to three timeouts later.
That happens even if the doors answer every probe at once, and the end of the stall undoes none of it. So doors that then vanish get no probe for up to 24 s, and 8 s to answer it.

A simulated gateway whose doors all vanish one second after a stall, one run each:

| The stall, s | 2 | 4 | 6 | 10 | 20 | 28 |
|---|---|---|---|---|---|---|
| The next payment at four seats, s | 2.0 | 3.0 | 5.6 | 17.5 | 9.0 | 5.1 |
| At seven | 2.0 | 3.0 | 5.8 | 16.9 | 18.4 | 10.4 |

**Fix.** The gap between probes follows from how long the oldest request has been overdue, so nothing of it outlasts the answer. Their timeout doubles only when no door answers them.
The primary is probed first, and the others only if it is silent, so a stall costs fewer probes than before.

**Tests.** `ReplacingDoors.ThoseThatAllVanishSoonAfterAStallAreReplacedAsQuickly`.
