# Executing on a thread of its own

Topic: Processes

## The problem
At 120,000 requests a second a replica's logic thread was only 70% busy, yet every step of agreement took 2 to 6 ms instead of a fraction of one.
More than half of that thread's work was executing blocks, each in one piece. A transfer passes through the thread about nine times, and
each time it waited behind a block; the longer it waited, the larger the blocks grew.

## Options
- **Executing in slices** on the same thread was rejected on paper: votes would get their turn, but the limit would stay where it was.
- **A lock round the ledger** was rejected on paper: 2% of requests are statements, and each would stop the votes for the rest of a block.
- **Lending the state machine to a job** (`recovery/executor`). The logic keeps a copy of the little that it needs at any moment: the last header,
  the admitted gateways and the segments' roots. Queries of the journal run between blocks. The logic stays pure, so the simulator still
  runs all of it. Blocks of fewer than eight operations are executed on the spot, so a quiet night pays for no wake-up.

Both ran from one binary, in turn, on 4 replicas. Each cell is one run of 8 s, on a machine whose host was taking up to two cores away, so
p99 says little:

| Offered a second | On the logic thread: p50, p99, ms | Beside it |
|---|---|---|
| 30,000, rebuilt every 20 s | 11, 104 | 11, 79 |
| 60,000 | 21, 47 | 12, 127 |
| 90,000 | 22, 109 | 24, 78 |
| 120,000 | 35, 139 | 23, 126 |
| 500,000 in batches | 27, 83 | 14, 69 |
| 1,000,000 in batches | 1,475, 9,830 (an earlier run) | 170, 1,966 |

A second pair at 120,000, with up to five cores taken away, gave 77, 244 and 64, 1,212; in the latter the load generator itself lagged by 1.7 s.
At 7 replicas through rebuilds one pair gave 22, 59 and 23, 152, with a second change of leader in the latter.

## Choice
The job. The median falls where blocks are large and the ceiling for batches rises; a gain in the tail has not been shown. The last commit
without it is 551a799.

## What did not help
After a checkpoint, execution copies nearly every page of the state within moments, and we blamed page faults for the spike that follows.
Touching 130 MB of huge pages at start-up, and telling the allocator to keep them, gave p99s of 252, 158, 111 and 55 ms in four kinds of run,
against 242, 120, 90 and 64 without. It was dropped.
