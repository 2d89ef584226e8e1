# History keeps up in an overload
Topic: History

**Problem.** After an overload, statements and resends cleared at 350 to 650 a second, long after the payments ([S370](bugs/s370-what-an-overload-still-breaks.md)). One row in fifty is such a look-up, so they need about 1,100 a second to keep pace.

**Method.** Four seats shared four cores, and the load generator had eight more. 1,000 gateways offered 125,000 rows a second for 20 s, about 2.5 times what those cores carry, and then 2,000. Other work kept the machine busy, and its host withheld up to 4 of its 32 cores.
Each row below is one run. Counters in the replica and the vault, and `perf`, showed where the work went.

## Where the work went
| Seen, before any change | |
|---|---|
| Four of five replies were refusals | Each had cost a signature check: 0.3 of the 4 cores |
| Vaults read 6,800 chunks for 3,700 entries that were delivered | A late statement needs a second look-up, for the end of the journal at which its balance was read. That came after its entries, which were lost if it was refused. It also went to the disk when the entry was in memory |
| A chunk cost 290 us | Half was hashing 256 entries to prove one, and a tenth was turning columns back into entries, a byte at a time |
| **While the backlog grew, the vaults' look-ups used only 0.2 cores** | Searches were started only between two blocks, and in an overload there are a few such moments in a second. Each search first waited for a background thread, to learn that the replica's own disk lacked the segment. Those waits looked like slow vaults, so [the window](bugs/s881-look-ups-collapse-after-an-overload.md) shrank to 12 |

The backlog also feeds itself: a statement that is late has left the replica's memory, and needs that second look-up.

## What each change gained
| | Look-ups a second, while payments were backed up | All answered after |
|---|---|---|
| Before | 550 to 900 | 68 s |
| Cheaper: one signature check for a query; the journal's end first, and kept; branch roots kept; columns turned 16 by 16 | 540 to 1,150 | 55 s |
| And not held up: searches go on during a block, skip a disk that lacks the segment, and get their tenth of the thread after a long block too | 1,100 to 1,700, which was all that was asked | 45 s, with the last payment |

The four parts of the second row were not timed apart. In the profile, signature checks fell from 0.33 cores to 0.18, and turning columns from 10% of a look-up to 5%.
Payments settled at 50,000 to 80,000 a second in the last run, against 40,000 to 72,000 in the first.

A door now also tells its replica when a caller has hung up, and the replica ends that caller's queries. No gateway hung up in these runs, so that gained nothing here. It is a query in nobody's name, which 7164d066 just refuses, so it needs no new version of the links.

## Wrong guesses
- We took the waste for the cause, and removed it first. That doubled the rate after the surge, and changed little during it, when history was not overloaded but idle.
- We expected most of the waste to be copies of one query at several seats. Delivered entries matched what the gateways needed, because most copies were refused.

## Rejected on paper
| | |
|---|---|
| Hold the backlog at the door, and refuse nothing | A gateway sends a late query to each of its doors, and cannot withdraw it. Held, every copy is served in the end, which is f+1 times the work. A gateway of 7164d066 repeats a stuck query only every 16 s, so its silence does not show that it has gone |
| Drop repeats of an open query at the door | Under 1% of queries were such |
| Keep whole opened chunks | 75 KB each, so 32 MiB hold 430. Branch roots take 0.5 KB |
| Store the branch roots in the object | It would help the first look-up in a chunk too, for 2 bytes an entry and a new format |

**What it does not help.** Look-ups that are spread over far more than 16 million entries seldom meet a chunk twice. [Slow buckets](bugs/r282-statements-starve-on-buckets.md) are as before.

## Across sites
Seven seats had 8 cores of a quiet machine, and 8,000 gateways 4. They offered 60,000 rows a second for 20 s, and 12,000 before and after. At 22,000 this layout already has a p99 of 2 s. One run each, with every answer checked.

| | Settled a second, once all gateways had connected | Waiting 22 s after the surge | Mean ms from proposal to executed | Changes of leader |
|---|---|---|---|---|
| As merged | 38,800 to 51,800 | 2,900, with a p99 of 783 ms | 1,500 | 5 |
| [Lanes that keep as little as 64 KiB unexecuted](alternatives/short-lanes-in-an-overload.patch) | 30,700 to 43,200 | 156,000 | 880 | 3 |

An overload settles about twice what the cluster carries promptly, because late gateways share signatures. We expected shorter queues at the replicas to gain throughput, through fewer changes of leader. They cost about a sixth of it.
