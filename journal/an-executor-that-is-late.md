# An executor that is late

Topic: The ledger and its gateways

## The problem
In [the second national run](the-second-national-run.md) a replica at half speed never cleared its backlog, though [the executor's benchmark](a-cheap-executor.md) said that it could. That benchmark's gateways were never late.
The ring of calls lasts 2.2 s at 120,000 a second. Once answers take longer, nearly every call becomes a kept call, and in 0.4.0 that took the executor from 2,096 ns for a request to 5,224. So being late made it later.

`bench/replica/run.py voter` runs the executor and the checkpoints' writer over 100 million accounts and 60,000 gateways, and `--answer-lag=5` makes them late.
Every build below gave the digests of 0.4.0 for headers, results and checkpoints. `KeptPages` holds the pages to those of 0.4.0, and of the first build with version 4, while quotas are full.

## What each change gained
Processor time on the executor's thread, in ns for a request. The first two rows are medians from the prototypes, each against 0.4.0.
The others are single runs of two or three builds that took turns on one core, with no checkpoint, on a machine with five times more work than cores. Compare only within a row: two copies of one build differed by 2%.

| Change | Late | On time |
|---|---|---|
| A book's kept calls are a list, in place of a heap, and are fetched ahead | 4,851 to 3,060 | None |
| Rows beside a shared page are in flat cells, whose address is known before the row's is read | | 7% (five pairs: -5 to 11) |
| A key is hashed once, by libsodium, in place of five times inline; books' rows of kept calls are plain; a moved row keeps its cell | 1,870 to 1,648 | 1,466 to 1,456 |
| Of that, remembering the hash from fetching to executing | 1,686 to 1,553 | |
| Of that, fetching the index's next line too | 1,742 to 1,700 | |
| The index is a quarter full, in place of half. It takes 4 MB more for the ring | 1,817 to 1,700 | |
| Parts for the second thread shrink towards the block's end, and their memory is used again; groups of rows span batches | 1,648 to 1,584 | 1,456 to 1,429 |
| **GCC inlines the executor's files deeply, as clang did already** | 2,584 to 1,636; 2,411 to 1,533 | 1,604 to 948 |

The last row concerns half of all seats, and no earlier benchmark had run GCC's code. We had thought that `flatten` was enough there. With it GCC's executor is as quick as clang's, which took 949 beside it.
For that row, sixteen files were compiled by GCC and linked with clang's others.

Restoring 100 million accounts took 1.06 s and takes 0.50. Each row's reader now has a constant size, so only its bools and enums are checked.
[Hashing](hashing-many-messages.md) and [allocators](glibcs-allocator-stays.md) have entries of their own.

## Together
Seconds for the 3.6 million requests from one checkpoint to the next, at the highest rate. The builds alternated on four cores of the same busy machine, with clang and glibc's allocator.

| | 0.4.0 | Now |
|---|---|---|
| The executor's processor time | 7.8; 8.4; 8.9; 9.9 | 6.4; 6.1; 5.4; 6.3 |
| Late | 17.8; 17.9; 18.8 | 7.7; 7.6; 6.7 |
| By the clock | 12.7; 14.4; 12.6; 17.9 | 11.6; 10.2; 8.3; 12.9 |
| Late | 21.3; 24.7; 27.6 | 14.1; 12.2; 8.6 |
| Late, at half speed | 55.8 | 17.3 |

So a late request costs the executor 1.2 times what a prompt one does, and had cost 2.1 times. The clock's rows say little, since seven threads shared those four cores with compilers.

## What gained too little
| Idea | Result |
|---|---|
| Fetching 48, 64 or 128 operations' rows at once, in place of 32 | Within 1%, and 128 was 5% slower |
| Prefetching the requests' bytes, or the memory that entries and results go to | Within 2% |
| A last part of 32 operations, in place of 64 | None |
| Four times clang's inlining threshold | 3 to 4% in two runs, close to the noise |
| Huge pages, by jemalloc's `thp:always` | 7 and 10%. It would serve one allocator of three, and a host whose `transparent_hugepage` is `always` gives them to all |
| Decoding on another thread | Argued: a decoded request is about ten lines of another core's cache, which would cost more to fetch than the 110 ns that decoding does |

## What stands in the way
One profile of a late executor, with no checkpoint, in ns for a request:

| | Took | Limit |
|---|---|---|
| Fetching rows, the ring and kept calls | 597 | 400: twelve misses of 33 ns |
| Judging and applying | 225 | |
| Decoding; results; entries | 111; 108; 30 | |
| Hashing what the second thread had not begun; waking it | 159; 47 | 0 |
| **The executor's thread** | **1,309** | |
| The second thread | 712 | 380: 14 compressions of 27 ns |

- The profile is flat, and nearly half of it is memory. Separate machines with Zen 2 and 3 took 2.4 us with only the prototypes, and their profile had the same shape.
- **The executor waits for a part that the second thread has begun, even if that thread has lost its core.** With four cores, while three jobs packed a checkpoint, a request took 3,700 to 4,500 ns by the clock, against 1,730 afterwards.
  A thread of its own with the executor's priority would shorten that. It was not built.
- A checkpoint takes more processor time than the executor does.
