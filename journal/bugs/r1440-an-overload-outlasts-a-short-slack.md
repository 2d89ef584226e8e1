# R1440: Under a short period, an overload that all seats share ends leases

**How it showed.** Seven seats on eight saturated cores took 22 to 29 s for a rebuild. At a period of 60 s the slack is 15 s. No successor was given up, and every answer was right.

**Found by** measuring [the fix of S431](../a-successor-in-an-overload.md).

**Cause.** A successor on a saturated machine is only 1.3 to 1.8 times as fast as the cluster, and even a new checkpoint is several seconds old when it has been written and fetched.

**Open.** The default period leaves 240 s, and one of 2 minutes leaves 30 s. The entry above has the options. When a lease ends, the replica is resumed on its old disk with an alarm, and the successor goes on.

**Test.** `SharedOverloads.ABacklogThatOutlastsTheSlackEndsNoLease` is expected to fail.
