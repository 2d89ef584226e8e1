# glibc's allocator stays

Topic: Rebuilds

## The problem
One [variant](variants.md) in three uses glibc's allocator. In 0.4.0 that cost the executor 250 ns for a request, where jemalloc took 10, and the voting thread spent 9% of its time in it.
Dropping it would leave each group two variants, the least that a list may have. So it could go only if another took its place.

## Options
| | Result |
|---|---|
| mimalloc, or TBB's allocator | Debian 12 has them only as shared libraries. An image's digest would not cover one, and a host that was installed for 0.4.0 could not link such a variant. Not built |
| LLVM's Scudo, which is static | It reserves 180 GB of address space, and aborted at once under the default `max_memory` of 16 GB |
| jemalloc again, with other settings | A third name, but no third heap for an exploit to meet. Not built |
| glibc with `tcache_count=1000`, set by the agent | The voting thread's time in the allocator fell from 7.4 to 8.2% to 6.6 and 7.1%, for 8 MB more. With `mxfast=0` too: 6.8 and 7.3%. Not worth a setting in every sandbox |
| **glibc as it is, and fewer allocations** | Chosen |

The shares are from `perf`, on the two glibc seats of four, at 6,000 transfers a second on four busy cores. The executor allocated for each page's changed rows and for each part of a block that it put aside.
With [those gone or rarer](an-executor-that-is-late.md), it took 1,114 ns for a request under glibc and 1,083 under jemalloc, in one run side by side with no checkpoint. While one is written, the changed rows still cost glibc about 20 ns more.

## A wrong guess
We took the 9% for what another allocator would save. But the others take time too: tcmalloc's `new` alone had 2.5 to 3.2% in the third national run.
There the voting threads of two glibc replicas used 47 and 53% of a core, and those of two tcmalloc replicas 50 and 52%. On one machine, in four runs, the glibc seats' voting threads had 5,670 samples on average, and the others 5,870.
The executor did differ in that national run, 33% against 28%, before its allocations were cut.

`keelhold-gateway` and `keelhold-lab`, which has `bench`, link jemalloc already. `keelhold` itself keeps glibc's. It is the agent and the warden, whose load is light, and `audit`, which was not timed with another.
