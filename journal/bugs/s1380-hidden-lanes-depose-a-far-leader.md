# S1380: Hidden lanes depose an honest leader at the furthest site

**How it showed.** In the simulator, seven seats are on four sites, 10 to 30 ms apart. Two hostile seats answer pings at once, and send their batches and summaries to all but the leader.
A leader at the furthest site is deposed within a few seconds. The next one is nearer, and stays. The longest wait was 150 ms.

    build/bin/keelhold-national --first-site 3 --hostile 2,3 --attack hide --seconds 6

**Cause.** The leader learns of a hidden lane by a follower's reminder, so it needs that follower's round trip to it: 30 ms. The follower allows 9/8 of its delay to the nearest quorum, and the hostile seats bring that down to 20 ms.

**Nearer leaders go too, more slowly.** A leader that is 20 ms from a follower whose quorum is within 15 ms is late by a few ms each time, and its debt grows for 20 to 25 s. The tests last 4 s, and do not see that.
In runs of 100 s that began at the first site, with hostile seats 1,2, 5,6, 1,5 and 2,6, the honest leaders deposed were 3, 1, 1 and 0, all in the first minute. The longest wait was 484 ms, when both hostile seats came next in line.

    build/bin/keelhold-national --hostile 1,2 --attack hide --seconds 100

**Why the bound is not simply longer.** A follower cannot tell this leader from a near, hostile one that answers pings late and pretends to lack a lane. Whatever the first is allowed, the second may add to every payment.
[Allowing 1.4 delays](../one-debt-for-each-leader.md#the-bound) did not save the far leader, and gave a slow one 7 ms more. Earlier releases allowed two delays, but spent the first waiting to remind, so they lost nearer leaders too.

**Not tried.** Followers near the leader could copy a hiding seat's batches to it as they arrive, as the leader does for followers. It would then propose on f+1 summaries, as for any lane.

**Test.** `NationalLeaders.SoDoesOneAtTheFurthestSiteThoughLanesAreHiddenFromIt` is expected to fail. It fails outright if a second leader is deposed.

**Status.** Open.
