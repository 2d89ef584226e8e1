# What the changes for speed silently took away

Topic: Checking and measuring

## The problem
[One removed sync](votes-without-syncs.md) had been doing a second job. So we read the core again, asking of each change what else the old
way had guaranteed. Thousands of seeds had passed with all of the following. Each now has a scenario that failed before its fix.

| Change | What was lost | Seen in the simulator | Now |
|---|---|---|---|
| A batch can be withdrawn | Every logged byte had been authenticated, and so was counted | One lane had 167 MB logged by every replica in 0.5 s | Bytes count towards the lane's share and the next checkpoint |
| The same | A lane got its credit back only once its signatures were checked | Checks piled up for batches long gone | A job is skipped once its batch is gone |
| Votes are checked on other threads | No vote waited behind requests' signatures | With those threads busy, no answer and five views in a second | Votes have threads of their own |
| No checkpoint at a handover | A log file began with each epoch, so a replay that stopped short was noticed | After one failed read, a replica prepared two blocks for one place | It is unfit |

One was older. A replica that installed a checkpoint forgot its earlier blocks, which its votes had promised to serve. If only a successor
and a faulty seat had that checkpoint, a power cut stopped the cluster for good. The blocks now stay.

## Tests lose their grip too
Planting each one's bug showed three gaps. The test of a sealed segment that outlives every seat relied on the checkpoint at a handover. The
test of torn writes looped over no bytes once the log wrote zeros ahead. And nothing held a restarted replica to its old reservation after it
had renewed it.
