# R1440: Under a short period, an overload that all seats share ends leases

**How it showed.** Seven seats on eight saturated cores took 22 to 29 s for a rebuild. At a period of 60 s the slack is 15 s. No successor was given up, and every answer was right.

**Found by** measuring [the fix of S431](../a-successor-in-an-overload.md).

**Cause.** A successor on a saturated machine is only 1.3 to 1.8 times as fast as the cluster, and even a new checkpoint is several seconds old when it has been written and fetched.

**Open.** The default period leaves 240 s, and one of 2 minutes leaves 30 s. The entry above has the options. When a lease ends, the replica is resumed on its old disk with an alarm, and the successor goes on.

**Why no rule within ours ends it.** A successor gains on the cluster only by the work that it saves, so the time that it needs has no bound, while the slack is fixed. Only three things change that:
a longer lease, which is never given; a slower cluster, which a hostile seat could ask for too; and an earlier start. The last needs a warning. An overload that begins at the turn gives none, and the lease that begins earlier also ends earlier.

| What would make it rarer (argued) | Why it was not built |
|---|---|
| Start a slack early when the replica reports that it is saturated | It doubles the time allowed, which would cover the 22 to 29 s. But the turn then brings a second rebuild, in a cluster that has no capacity for one |
| Count blocks as work towards the next checkpoint | It should pass the test, whose blocks are tiny and whose backlog is 25 s old. The real runs already jumped to new checkpoints, and still took that long |

**Test.** `SharedOverloads.ABacklogThatOutlastsTheSlackEndsNoLease` is expected to fail.
