# S1380: Hidden lanes depose an honest leader at the furthest site

**How it showed.** In the simulator, seven seats are on four sites, 10 to 30 ms apart. Two hostile seats answer pings at once, and send their batches and summaries to all but the leader.
A leader at the furthest site is deposed within a few seconds. Nearer ones are late by a few ms each time, and go after 20 to 25 s, which tests of 4 s do not see.
In runs of 100 s that began at the first site, with hostile seats 1,2, 5,6, 1,5 and 2,6, the honest leaders deposed were 3, 1, 1 and 0, all in the first minute. The longest wait was 484 ms, when both hostile seats came next in line.

    build/bin/keelhold-national --first-site 3 --hostile 2,3 --attack hide --seconds 6

**Cause.** The leader learns of a hidden lane by a follower's reminder, so it needs that follower's round trip to it: 30 ms. The follower allows 9/8 of its delay to the nearest quorum, and the hostile seats bring that down to 20 ms.

**No rule spares every honest leader.** Take a follower that sees the leader and one more seat 30 ms away, and the rest within 20. Either the far two are honest and two near ones hide their lanes, or the far two are hostile, near, and answer late.
The follower sees the same in both cases. So whatever distance an honest leader is allowed, a hostile one may add to every payment, and the only choice is where to stop.

**What was built, and lost.** In [the patch](../alternatives/bound-by-the-leaders-distance.patch), a follower allows its measured round trip to the leader, up to two delays and up to the 30 ms for which Keelhold is designed.
We expected that to cost nothing, since hostile seats can already stretch each follower's delay to its furthest honest seat. But for some followers that seat is only 20 ms away, and it is those who depose a slow leader.

| Simulated, one run each | As it is | With the patch |
|---|---|---|
| The test below, of 4 s | Fails | Passes |
| Honest leaders deposed in 45 s: the far leader; hostile seats 1,2; 5,6; 1,5 | Not run for that long; see above | 1; 0; 0; 1 |
| The slowest leader that kept its place at site 0: how late, and what it adds to p99 | 35 ms, 42 | At least 41 ms, 49 |
| The same at sites 1 and 2 | 42 and 44 ms, 36 and 39 | The same |

So it passes the test without ending the bug, and takes a slow leader beyond the 45 ms that it may add. More margin would bring that back to the last release's 57.

| Other options | Why not |
|---|---|
| 1.4 or 1.5 delays for every leader | [Measured](../one-debt-for-each-leader.md#the-bound): 1.4 did not save the far leader, and gave a slow one 7 ms more. It multiplies a delay that the attacker has already stretched |
| Followers copy a hiding seat's batches to the leader | It would pass the test, by calculation. But the attacker can give the batch to one far follower last. The leader then needs that follower's summary, which is the same round trip |
| Measure the delay only to seats that vote | It gives a slow leader nothing, and should pass the test, whose attackers never vote. They need only start |
| The leader proposes a tip that it lacks, on f+1 summaries | Only one honest seat need hold it, so followers that cannot prepare it would blame the leader |
| Depose for lateness only on 2f+1 wishes, as Prime does | A slow leader then needs to please only the most lenient follower |

**Test.** `NationalLeaders.SoDoesOneAtTheFurthestSiteThoughLanesAreHiddenFromIt` is expected to fail. It fails outright if a second leader is deposed.

**Status.** Open. Only knowledge from outside the protocol, such as distances that the operators state, can tell the two cases apart.
