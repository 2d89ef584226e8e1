# A successor that was seated unheard

Topic: Rebuilds

**Problem.** Seed 40286 of 100,000 stalled for good at 6ef611a. The fault was old: earlier runs of as many seeds had not met it.

A handover committed, the successors voted on one more block, and 5 ms later all power failed. The predecessors had not yet synced the handover. The wardens had not heard of it,
so they found their successors dead, gave them up and resumed the predecessors. One seat was faulty. That left one honest replica with the handover, and its word alone
convinces nobody. It had also closed the old epoch, so the predecessors could not decide the block again.

[Ending an epoch](../docs/internals/protocol.md#ending-an-epoch) rests on this: once the new epoch has decided a block, f+1 honest replicas have the handover on disk.
That was true. But some of those disks are successors', and nothing ran on them.

| Option | |
|---|---|
| Keep voting in old epochs until a checkpoint is stable | Rejected on paper. It adds to the part that safety rests on, and to every log file |
| Never give up on an offered successor, but resume it | Rejected on paper. A broken host or image would then hold up the rebuild |
| Resume all that were given up, in a standstill | Passed the seed. But peers keep four links for a seat's replicas and drop the oldest, which may be the incumbent's |
| **Resume them one at a time, for 10 s each, while no block is attested** | Chosen (528c319) |

Such a cluster now stands still for about 10 s, and longer if a seat has given up on several. An idle cluster may run one of them needlessly, until the next handover passes it.

**Wrong first test.** It passed without the fix. The faulty seat was silent to its peers, but its door still showed the wardens an attested header.
