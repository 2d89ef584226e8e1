# A cheap executor

Topic: The ledger and its gateways

## The problem
[At 120,000 a second](time-at-full-size.md) over 100 million accounts, a replica's executor was 52 to 68% busy, and 97% in bursts. That is about 5 us for a request, where [the ledger alone](executing-format-2.md) had measured 1.3.
A block waits for the one before, and a replica votes only eight blocks beyond what it has executed. So a full executor delays ordering too.

Profiles from three replicas on separate machines were flat:

| Part of the executor's samples | % |
|---|---|
| SHA-256 of entries, results and their trees | 15 to 19 |
| The instruction that prefetches an account | 11 to 13 |
| First touches of other rows: books, the ring's index, kept calls, members | about 20 |
| The codec, with a call for each struct | about 8 |
| The allocator, where it is glibc's | 11 |

The ledger's benchmark left out requests' decoding, results, the journal and a checkpoint's writer. So we wrote one that runs the whole state machine on the same traffic every time, and prints the digests of its last header and state:

    build/bin/keelhold-block-bench --accounts 100000000 --blocks 600

## What each change gained
Nanoseconds for a request: the median of three runs, with the worst in brackets. Blocks have 1,000 requests. The machine was a quiet 32-core EPYC, the compilation was clang's, and the first row alternated with the others, which ran beside each other.
All rows printed the same digests. So did the first and the last under version 2, in calls of 500.

| Each row adds to the one above | Between checkpoints | While one is written |
|---|---|---|
| Before | 2,539 (2,691) | 3,289 (3,327) |
| Rows are fetched in groups, with two small changes | 2,136 (2,159) | 2,692 (2,872) |
| Deep inlining | 1,905 (1,989) | 2,561 (2,692) |
| A second thread hashes | **1,466** (1,583) | **2,156** (2,236) |

The last row is the time until the header is ready. It takes no less processor time than the row above.
The separate machines took twice as long as the first row, so this predicts 30 to 40% there. **The aim of 25% is probably missed.**

### Fetching in groups
We had prefetched each row two requests ahead, and thought that enough. But a prefetch that misses the TLB holds up every later instruction until the page tables have been walked, and a virtual machine walks two sets of them.
Walks overlap only if they are in the processor's window together. Random addresses in 3 GB, in ns for each, on a busy machine:

| Prefetches in a row | Pages of 4 KiB | Huge pages |
|---|---|---|
| 1 | 395, and 128 more at the use | 487, and 203 |
| 8 | 98 | 70 |
| 64 | 81 | 44 |

The first row includes two readings of the clock. So the state machine decodes 32 operations, gathers the rows that they name, and fetches each kind in a loop that does nothing else.
That replaced three look-aheads, for commands, for operations within a call, and for the ring. It also covers reads of balances and the members' rows, which had none.

The two small changes were not measured apart:
- While a checkpoint was written, every write looked at the use count of another page, which was one more miss. The writer lets go of pages in order, so the table now waits at the first page that is still held.
- The journal's tail was copied into pages of 4 KiB as it grew, for snapshots. At this rate one tail in fifty meets a snapshot. Now the snapshot makes the copy, of 5 MB on average.

### Deep inlining
The codec's entry points are marked `flatten`, which GCC applies all the way down and clang only one call deep. And a book's row of 95 bytes was copied out eight times for a request, mostly for one field.
Clang now compiles fifteen files with an inlining threshold of 1,500 in place of 225. Forcing it in the codec would have grown every message's code.

### A second thread
Execution never reads a hash of its own block, so entries and results can be hashed while later requests run. They are put aside 48 KiB at a time.

| Option | |
|---|---|
| A second stage, with a job of its own after the ledger's | Rejected on paper. It raises the ceiling, but each block would pass through the voting thread once more |
| Several threads that hash after the last request | Tried earlier, at 700,000 a second in batches: the executor's load fell by 14% |
| A thread that belongs to the state machine | Pure logic has no threads, and the executor would wait whenever that thread did not get a core |
| **A second job that helps if it comes in time** | The executor does whatever the helper has not begun. The simulator, which runs one job after another, needs no change |

The executor can still wait for the one task that the helper has begun, if the helper loses its core just then. In calls of 500 with blocks of 1,000, the helper has little to overlap: 1,146 ns became 1,082.

### The index of recent entries
Queries by id or by feed number made the voting thread index every entry, three rows each, while the executor stood still. That was 6% of that thread on separate machines.
Ids and feed numbers now have an index each, so a replica that is asked only for old verdicts builds one row in three. It prefetches a step's entries together, fills buckets in a loop of their own, and reuses a dropped index's memory.
Its gain was not measured.

## Batches
Four seats on that quiet machine, with one compilation, in three alternating pairs. Each run changed its leader once, and none was audited.

    bench/trial.py --rate 800000 --batch 500 --gateways 400 --seconds 5

| | Before | After |
|---|---|---|
| Settled a second | 529,000; 563,000; 531,000 | 634,000; 560,000; 577,000 |
| p50, ms | 541; 532; 664 | 217; 389; 344 |
| The busiest executor, % of a core | 90; 93; 91 | 51; 45; 46 |
| Execution and its queue, mean ms | 95; 98; 81 | 71; 74; 67 |

So the executor was the first cap, and **750,000 is still missed.** The helpers take about 55% of a core each, and an executor that waits for its helper counts as idle.
The machine ran 22.5 cores, and its 32 hash like 21. Checking, reading back and packing segments took over half of that.

We guessed that the one hot gateway among 400 was the next cap. With 4,000 gateways at 750,000 a second, the runs settled 391,000, 595,000 and 435,000 before, and 543,000, 625,000 and 400,000 after.
The host withheld up to 8 cores, and the rate followed that. Even the quietest of the later runs, which lost one core, fell short. So the hot gateway is not the only cap.

## Single transfers in a cluster
Three alternating pairs of `bench/trial.py --rate 100000 --accounts 10000000 --seconds 5`, with four seats and one compilation. The host withheld 1 to 15 cores, so latencies say nothing.

| For each replica | Before | After |
|---|---|---|
| The executor, % of a core | 36; 35; 40 | 25; 26; 22 |
| The threads among which its helper runs | 2; 2; 1 | 7; 10; 10 |
| The largest replica, MB | 506; 523; 523 | 495; 483; 535 |

## Reading a long journal
An audit took 2.7 minutes for 17.7 million entries, which is 110,000 a second. It keeps eight slices of 1,024 in flight, so that fits a round trip of 75 ms. We did not trace it.
More on one connection would overflow the door's queue for that caller, which closes it. So a journal of over a million entries is now read on two to four connections.
On one badly overloaded machine, 300 MB of invented history took 34 s, of which 4 s were the audit's own processor time. The earlier audit had not finished after 80 s. It was not timed between sites.

## What gained too little
| Idea | Result |
|---|---|
| Huge pages, by `MADV_COLLAPSE` after a restore, which works under all three allocators | It saves about 40 ns a miss once they overlap. But collapsing 3 GB took 21.7 s in a busy virtual machine, probably since the host had to find fresh memory. A successor has no such time |
| Huge pages from glibc's tunable | 13% in one noisy pair, for one allocator of three |
| Padding short messages ourselves, for one call into OpenSSL | An entry's leaf took 409 ns in place of 464, and 349 with sixteen prepared together. Its eight compressions alone take 311. That is not worth a piece of SHA-256 written here |
| Fewer or smaller messages of results | Not built. Checking results is 6% of a door's logic thread |

## What is left
[A later entry](an-executor-that-is-late.md) takes up the first two.

- Changes beside a shared page cost 700 ns for a request while a checkpoint is written. Each page has a hash table of its own, which is two dependent misses and an allocation.
- Kept calls took about 8% on separate machines, where many gateways are quiet for longer than the ring lasts. Nothing prefetches their index or heaps.
- The executor still waits for the voting thread between two blocks, because queries read the state then.
