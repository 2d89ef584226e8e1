# The voting thread's turns
Topic: Ordering

**The problem.** At 120,000 requests a second, a replica's voting thread took 38% of a core in [one national run](the-second-national-run.md), and 47 to 53% in [another](the-third-national-run.md). A host at half speed has no slack then.

[Later runs on an idle machine](figures-of-slack.md) did not establish the gain that is measured here.

## Measuring it on six cores
| Way | Verdict |
|---|---|
| A lower rate | Slots follow the load, so the shape changes |
| Rows in bulk | It keeps the slots, but has far fewer requests, tags and bytes |
| The simulator | It has no kernel, no TLS and no wake-ups |
| **Real processes, with all clocks seven times slower** (`bench/thread_times.py`) | Chosen. Seats, doors, distances, slots, batches and messages are the national ones |

It gave 50 and 51% for the code that took 47 to 53% on separate machines, with much the same profile. These things differ:
- We used 3,000 gateways and 2 million accounts, so tags' keys stay in the cache.
- Processors and disks seem seven times quicker, so waits mean little. A hundred processes share the cores, so caches are colder.
- Reading a clock costs about twice as much, because of the library that slows it.

Other work on the machine moved one build's figure between 38 and 47%. So small changes were switched on and off at random in each of 540 slots of one run, and their gains found by regression.

## Where the time went
From 6,650 samples of all seven seats, roughly grouped. The first row is what the others leave. A limit is a count at 42 blocks a second times a cost with warm caches, and is an estimate.

| Cause | % of a core | Limit |
|---|---|---|
| Asking each part whether it has work, about 3,000 times a second; clocks; sleeping | 18 | 1 |
| Reading votes: system calls, TLS, decoding | 8 | 1: 1,400 messages at 7 µs |
| Handing messages and batches to their parts | 5 | 0.5 |
| Sending, and waking other threads | 6 | 1.5: 1,100 packets at 12 µs |
| Ed25519 | 3.5 | 1.5: 10 for each block at 35 µs |
| History queries, and their index of recent entries | 3 | 1 |
| Results, the log and other work for each block | 6 | 1 |
| Requests' tags | 1.5 | 0.5: 40 ns each |

Only a tenth of it is for each request. The rest is for each block or each turn. There were [twice as many blocks as slots](copies-in-a-calm-cluster.md), which was the largest cause.

## Each change's own gain
| Change | Share of the thread saved | |
|---|---|---|
| [Fewer copies](copies-in-a-calm-cluster.md), and so one block for a slot | About 24% | Kept |
| **Naps.** In slots of 12 ms or more, batches, queries and background jobs do not wake the thread. It sleeps a twelfth of a slot at most, and takes them with the next vote | 7.7 ± 0.7% | Kept. Wake-ups fell from 2,900 a second to 2,100. It costs about 1 ms of a p50 of 77, and 3 of p99. Shorter slots are unchanged |
| Lanes that have not changed are not looked at again | 3.0 ± 0.6% | Kept |
| The leader's monitor sorts summaries only if a quorum has news | 1.9 ± 0.6% | Kept |
| A batch's requests are decoded in one flattened function | Not timed apart. Decoding for tags was under 2% | Kept |
| The clock stands still during a poll | 3.0 ± 0.6%, of which about half is the benchmark's dearer clock | **Taken out.** The supplier charges a peer for the time that serving it takes, and that became nothing. We had argued that no part timed itself, since none can in the simulator |
| No poll after an alarm that finds nothing due | 0.4 ± 0.6% | Taken out |
| Turns at least 1 ms apart | About 4%, within the noise | Not kept. It added 5 ms to p50 |

The two that were taken out are in `alternatives/a-clock-that-stands-still.patch`, and the switches in `alternatives/voting-thread-switches.patch`.

We had expected naps to save a fifth, in proportion to the turns. But a turn that closely follows another finds its caches warm, so those were the cheap ones.

## Together
fe86f21e and the new code ran in turn, three times, on six cores of a machine with a load average of 80 to 200. The first had its four compilations, and the second only clang's. The new code's first run was audited, and every answer checked.

| | fe86f21e | New | Ratio |
|---|---|---|---|
| The voting thread, % of a core | 48.2, 53.9, 54.4 | 43.6, 43.6, 45.5 | 0.90, 0.81, 0.84 |
| Its wake-ups a second, in the last two pairs | 2,954, 3,017 | 1,935, 2,089 | 0.66, 0.69 |
| The whole replica, in the same | 130, 136 | 117, 119 | 0.90, 0.88 |
| p50 / p99 in slow ms, in the same | 73 / 96, 84 / 115 | 76 / 122, 75 / 102 | Noise |

**So these runs miss the target of 0.8, narrowly, and the goal of 0.5.** Within one run, with all switches off and on, it was 59 against 44%, or 0.74. But that had the two changes that were taken out, and forced copies for all seats.

Latency at peak could not be timed on these cores. Four seats at 6,000 a second gave a p99 of 45 and 131 ms before, and 60 and 124 after, as the machine's load changed.

## What stands in the way
The profile is flat, and no part that remains has a tenth. These were not built, and their gains are estimates from the profile.

| Idea | Gain |
|---|---|
| Heartbeats, their echoes and progress go with the next vote. They are a third of all packets | 8%. A held echo must allow for its wait |
| Tags are checked where a batch is decoded | 4%, or 9% with 60,000 gateways. Keys would be shared between threads, and the simulator would run other code |
| The index of recent entries is built beside execution | 4% |
| Parts that no vote needs are polled only when they have news | 3 to 7%. A missed piece of news would be a stall |
| Agreement skips the heights that it has finished with | 3% |

Naps raise no limit: a full thread never sleeps. Only the other changes give a slow host more room.

**Doors** were profiled and left alone. On separate machines each of a door's two threads took about 17% of a core, and the test bed's tunnel 66%.
