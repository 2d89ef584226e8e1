# May a successor skip checkpoints?

Topic: Rebuilds

**Problem.** In [the second national run](the-second-national-run.md#what-stands-in-the-way) a rebuild took 99 s of a slack of 120, and honest leases ended eight times.
We blamed the checkpoints that a successor writes on its way, and meant to let it skip those that nobody will ask it for.

**Outcome.** Nothing changed. Writing checkpoints cost a successor about a quarter of its replay, and hardly ever stopped it. The one rule that we found safe shortened a benchmark's replay by 6%, and would apply to about a third of the national rebuilds. That is too little for a change that no real cluster has run.
It is [a patch](alternatives/a-successor-skips-a-checkpoint.patch), and [R1440](bugs/r1440-an-overload-outlasts-a-short-slack.md) stays open.

## What a checkpoint costs a successor
There are two costs. Execution stops while two checkpoints are unwritten. And it is [slower while one is written](a-cheap-executor.md#what-each-change-gained), since changed rows are kept beside their pages.

[A benchmark](alternatives/replay-benchmark.patch) has the real state machine, checkpoints and files. It reads a checkpoint of 50 million accounts, and replays 6.4 million requests in blocks of 1,000, which brings three more.
It has no network and no log, and the writer's jobs do not pass through a voting thread.

    build/bin/keelhold-block-bench --accounts 50000000 --replay-in FOLDER

The rules ran in turn, on four cores that other work shared. The machine's load was 140 to 190, and its host withheld under 1%.
The executor waited for a core for 20 to 90% of each run, so its elapsed times say nothing, and even processor time varies by a third.

| Checkpoints written | The executor's processor time, s | Stopped for the writer, s |
|---|---|---|
| All three, as today | 18.4; 15.3; 13.6 | 0.9; 0.2; 0 |
| All three, without pauses between pieces | 16.9; 13.1; 13.2 | 0 |
| Only the last | 12.6; 13.1; 11.6 | 0 |
| None | 13.1; 10.1; 11.7 | 0 |

The patch would skip only the first of the three. These are two series of alternating runs. In the second, at a load of 110 to 160, the executor waited for 10 to 32% of each run.

| Seconds | All three | All but the first |
|---|---|---|
| First series: the executor's processor time | 14.1; 15.3; 19.2; 17.8; 14.3 | 13.3; 16.3; 16.7; 14.4 |
| Second series: the same | 14.5; 12.2; 14.0; 14.2; 14.7 | 13.3; 12.7; 13.3; 12.5; 13.8 |
| Its elapsed time | 21.5; 17.9; 20.3; 19.5; 20.0 | 19.8; 15.8; 19.4; 18.8; 19.0 |

No run was stopped for as much as a second. So the cost is the slower execution, and the writer kept up: it took about 2.6 s for a checkpoint, where the executor took 4 to 6 s to reach the next.
The national hosts had less of a margin. A checkpoint took 14 s there, and the executor's 30 to 45% of a core make 9 to 13.5 s. So their successors may have stopped for up to 5 s at each. We did not reproduce that.

Real processes showed no stop either. [A successor was made to replay](alternatives/what-a-successor-waits-for.patch) 1.4 million requests through two checkpoints of 20 million accounts, beside four idle seats on the same cores, with the disks in memory.
Each row is one run. The two had different allocators, and the blocks had only about 50 requests.

| Seconds | In all | Waiting for the executor | On the voting thread | Waiting for batches | For the log, or for checkpoints |
|---|---|---|---|---|---|
| Writing both | 23.1 | 11.4 | 7.3 | 4.5 | 0 |
| Writing none | 24.2 | 11.1 | 8.8 | 4.3 | 0 |

The first run was allowed any number of unwritten checkpoints, but had written each 5 s before the next came.

## What depends on a checkpoint
| | If one is skipped |
|---|---|
| Headers, and when the next is due | Nothing. No header has a digest of the state, and the ledger counts from the block, written or not |
| Trimming the log | It is trimmed to the oldest checkpoint on the disk, so it is longer, and never has a gap |
| A restart | It can always resume, from the fetched checkpoint and the log. But it replays more, and holds in memory every checkpoint that falls due on the way |
| Witnesses | They are told the newest that is on the disk |
| Other successors, vaults and `recover` | **They need f+1 seats that have the same checkpoint.** Today every replica has the newest, or is about to |

The last row is the obstacle. A successor cannot know that another checkpoint will come: the load may end, and an idle cluster makes none for long.

## The rules
| A successor skips | |
|---|---|
| Every one, until it is ready | The whole gain. But after a power cut all seats rebuild at once, and each might keep only the one that it fetched. With f silent, no f+1 need have one in common |
| One that is over an interval behind its peers | The same, more rarely. An interval's length in blocks is a guess, and no message says how many requests lie ahead |
| None, but holds the last unwritten until it is ready | Rejected on paper. Holding the pages is what slows execution |
| The unwritten one, when the next falls due | It ends only the stops |
| **One of which f+1 seats offer a later, and never two in a row** | Built. It leaves the gap that a jump leaves, with the log in it. The successor must pass the later one before it is ready |

A checkpoint is offered 14 s after its block, and the next comes after 30. So the last rule needs a successor that is still 44 s behind at its first.
By calculation, that is one whose fetched checkpoint was over 33 s old, of 14 to 44: the slowest third of the rebuilds. They would save 5 to 10 s.

The patch has four scenarios, one of which cuts all power when the new voter has only the fetched checkpoint and its log. Each of its three mutants is killed.
With it, 137 scenarios about rebuilds, checkpoints and restarts passed, as did 300 seeds, 40 with `--restores` and 30 with `--spares`. Most other scenarios, the unit tests and all tests of real processes were not run.

**To take it up,** run those, and then time whole rebuilds at the national rate. The patch changes no header, message or file format.

## What else would shorten a rebuild
None of these was built. With a backlog of B seconds and a replay that is v times as fast as the cluster, catching up takes B / (v - 1). So at v = 2 each second off the fetch saves two.

- **A faster fetch.** It took 20 to 25 s, and the sources' pace sets that: 33 MB a second each, with f = 2. That pace protects their votes.
- **Cheaper changes beside a shared page.** That is the cost measured above, and voters pay it too, half of the time.
- **The first checkpoint's pace.** A replica spreads a checkpoint over a third of the time since the last. For its first there is no last, so it takes the longest pace, 17 s at this size, though a successor reaches the next sooner.
  The benchmark's run without pauses bounds the gain, at 3 to 14% of the executor's time. It would cost the log some of the disk.

## Being ready within 32 blocks
In an overload those are 5 s of work, and the cluster waited 1 to 5 s after four of thirteen handovers. We found no small change for it, and measured nothing.
A successor first joins within 16 blocks, and then has the drain of up to 3 s. One that gains is at the head by then, so one that is still behind hardly gains, or has just stopped for a checkpoint.

| Option (argued) | Why not |
|---|---|
| Ready only within 8 blocks | One that does not gain is never seated. The lease then ends, which takes the seat's vote for 36 s in place of 5 |
| The same, but only while the lease has time left | It helps only one that gains slowly, and spends the slack that the handover may need |
| A ready successor may have three unwritten checkpoints, like a voter | It would then stop as a voter, just after the handover |
