# The third national run
Topic: Checking and measuring

## The questions
[The second run](the-second-national-run.md) failed because a replica had no slack. One machine cannot offer 120,000 a second to seven seats, and has neither tunnels nor hosts that withhold their cores. So only separate machines can say:

1. With the first prototypes of a cheaper executor, checkpoint and fetch: how long does a rebuild take between sites, and what do the voting thread and the doors spend their time on? Which attack still builds a backlog? A short run asks this, while there is time to mend what it shows.
2. With those mended: does the cluster hold for 20 minutes, at the same rate and layout and under the same attacks, and does the audit pass?

Both need the last run's 77 machines: with fewer, the load's and the doors' tunnels were full, and successors shared a machine with voters.

## The short run: f822f0e8
It had the first prototypes, and [the four fixes of backlogs](bugs/g2503-a-lost-answer-waits-behind-statements.md). All seats ran one compilation, with three allocators. The eight attacks took 10 minutes in place of 20. The gateways verified each answer, and the journal was not audited.

**All 72 million requests were answered. p50 was 141 ms, p99 352 and the longest wait 2.9 s.** No lease ended. With no attacker, 30 s had 115 and 203 ms.
But these hosts withheld only 1% of the replicas' cores, against 10 to 14% in the last run. So the gain is partly theirs.

- A rebuild still took 42 to 73 s. A typical one fetched for 22 s, installed for 5 and replayed for 30.
- The voting thread took 47 to 53% of a core, and the executor 32%. The first had no peak: signatures 12%, `malloc` 10, history queries 7, and reading the clock 3.
- `flood-steadily` was the worst attack, with a median of 160 to 210 ms. It stopped nothing.
- Each checkpoint added 10 to 30 ms to p99, for 10 s of every 30.
- **None of the 77 machines had AVX-512,** so hashing sixteen entries at once gained nothing there.
- At the founding, six agents were silent for longer than their wardens allow, while they wrote the first disks of 100 million accounts. So six seats were rebuilt at once, before the load began.

No backlog formed, so each attack's figures are its own. They are the worst load machine's, in ms.

| | `slow-leader` | `silent` | `flood-carefully` | `flood-steadily` | `equivocate` | `slow-lanes` | `withhold-batches` | `slow-door` |
|---|---|---|---|---|---|---|---|---|
| Seconds | 70 | 120 | 110 | 110 | 70 | 40 | 40 | 40 |
| The median second's p99 | 172 | 198 | 200 | 264 | 223 | 215 | 238 | 185 |
| The worst second's | 950 | 885 | 500 | 639 | 672 | 451 | 655 | 274 |

## Twenty minutes: b7f36c6f
This had all the changes for speed, four compilations, and other machines. It also had [a price that was taken out afterwards](bugs/r2951-a-stalled-successor-never-finishes.md). Every seat was rebuilt at least twice.

Seats 0 and 2 were hostile, as in the second run. But [a new cluster now begins under seat 1](bugs/t2980-the-two-faced-attack-silences-itself.md), so **in neither run did `slow-leader` hold the lead.** The next run should take the leader's seat.

| | The second run | Now | Must |
|---|---|---|---|
| Unanswered | 1.1% | none of 144 million | none |
| p50 | 2.0 s | 0.73 s | |
| p99 | 352 s | **134 s** | 2 s |
| The longest wait | 570 s | **358 s** | 10 s |
| Honest leases that ended | one | **one** | none |
| `audit` | no verdict | clean | passes |

**It held for 11 minutes, and then missed by far.** From second 680 on, one host withheld up to 58% of an honest replica's cores, and at the end three withheld about half.

| Attack | From second | The median second's p50; p99, ms | The worst second's p99 | Answers a second | Waiting at its end | Withheld from the five honest replicas, % |
|---|---|---|---|---|---|---|
| `slow-leader` | 0 | 212; 361 | 2,523 | 120,000 | 20,000 | 13, 6, 28, 6, 26 |
| `silent` | 180 | 186; 354 | 1,434 | 120,000 | 22,000 | 11, 8, 11, 28, 16 |
| `flood-carefully` | 420 | 225; 676 | 8,978 | 120,000 | 17,000 | 7, 9, 9, 28, 25 |
| `flood-steadily` | 660 | 7,340; 26,600 | 51,600 | 106,000 | 1.7 million | 30, 6, **53**, 28, 11 |
| `equivocate` | 780 | 8,000; 43,000 | 70,300 | 114,000 | 2.4 million | 14, 2, **58**, 6, 7 |
| `slow-lanes` | 900 | 7,930; 41,700 | 131,000 | 111,000 | 3.3 million | 33, 2, **58**, 28, 27 |
| `withhold-batches` | 1,000 | 14,800; 47,100 | 118,000 | 103,000 | 5.0 million | **49**, 2, **54**, 16, **51** |
| `slow-door` | 1,100 | 6,360; 83,900 | 212,000 | 166,000 | 0.4 million | **50**, 9, 42, 9, **50** |

These waits are the median load machine's. The first four rows began without a backlog. In the others the waits are mostly the backlog's, and only the answers a second are the attack's own.

### Where the time went
[The limit](time-at-full-size.md#the-limit) is a p50 of 43 ms and a p99 of 48, or 53 and 63 beside two silent seats.

| ms: half of the load machines; 90%; the last | Short run, no attacker | Short run | Twenty minutes |
|---|---|---|---|
| p50 | 115; 121; 122 | 141; 143; 143 | 733; 795; 836 |
| p99 | 203; 211; 213 | 352; 356; 356 | 134,000; 168,000; 180,000 |
| The first p99, over the limit | 4.2 | 5.6 | 2,100 |

| Stage: mean, and that of the slowest 1%, in ms | Short run, no attacker | Short run | Twenty minutes |
|---|---|---|---|
| Held back in the gateway | 0; 0 | 0; 2 | **5,600; 154,000** |
| At a door that did not answer it | 0; 4 | 0; 44 | 232; 2,390 |
| Between gateway and door, both ways | 20; **80** | 24; 54 | 76; 104 |
| In the door's queue | 11; 12 | 12; 52 | 1,820; 4,420 |
| Between door and replica, both ways | 20; 35 | 21; 35 | 107; 459 |
| Until it is proposed | 33; 56 | 42; 83 | 478; 780 |
| Until it is locked and synced | 19; 18 | 24; **85** | 498; 928 |
| Until it is decided | 9; 9 | 17; 57 | 131; 115 |
| Execution and its queue | 7; 16 | 9; 41 | 152; 383 |

| Twenty minutes: share of the mean machine's cores, % | Computing | In the kernel | In the tunnel | Withheld | Idle | Its disk is busy |
|---|---|---|---|---|---|---|
| Replica host, 6 cores, of which most run nothing at a time | 12 | 5 | 3 | 10 | 70 | 7 |
| Door and vault, 5 | 36 | 13 | 8 | 14 | 30 | 5 |
| Door, 3 | 16 | 9 | 12 | 11 | 52 | 0 |
| Load, 4 | 19 | 11 | 10 | 18 | 42 | 0 |

**Why were the last ones last?** A slower machine, and then their own gateway's queue. From second 780 to 950 the slow replica's machine ran for 2.4 cores and lost 3.5, so it had no idle time.
Its executor got 0.42 of a core and waited 0.23 for one, and its voting thread got 0.25 and waited 0.28. The pool for computing took 0.24, the tunnel 0.23, and links, writing and decoding 0.4 together.

### What it shows
We read these from the logs and the threads' use. None was traced further.

1. **A replica with 42% of its six cores carries about 110,000 a second,** beside two hostile seats. No one thread is full: all its work together is. So the backlog grew slowly, where in the second run payments had stopped for 75 s.
2. **A backlog is cleared unfairly.** While the typical request waited 8 s, the slowest waited minutes in their own gateways. The backlog of at most 5 million was 42 s of work, so served in order, p99 would have been about a third. Presumably these are the busiest gateways, which get one window of rows in each round trip.
3. **Honest leaders were deposed 60 times,** 41 of them for a late proposal. In 81 seconds next to nothing was answered, all but three of them during the backlog. How much capacity that cost is not known, since answers then came in lumps.
4. **One lease ended, and payments stopped for 15 s.** That seat's successor was on a host that withheld nearly half. It began a fetch four times, and took 143 s where the slack is 120 ([R1440](bugs/r1440-an-overload-outlasts-a-short-slack.md)). The price of repeats may have had a part in that.
5. **A rebuild took 20 and 22 s in the first two minutes, and 52 s at the median** of the 13 honest ones. It had been 95. Seven of them began a fetch more than once.
6. **In the backlog a handover took 1 to 8 s** from the warden's request to the first vote, against 0.1 to 1.2 before it.

### What was checked
**The audit was clean.** It replayed 132,481,107 entries, and read all 100 million live balances, in 7.4 minutes on a vault host. **The checker found all 144 million answers true,** in 14.5 minutes beside it.

## What stands in the way
- A host that withholds over half of its cores, beside f hostile seats. To carry the rate there, a replica's whole work must fall by a tenth, and by more for a backlog to clear.
- Items 2 to 4 turn that small shortfall into waits of minutes. They are bugs, and stay open as [S3040](bugs/s3040-a-slow-host-makes-waits-of-minutes.md).
- On quiet hosts p99 is still over twice the goal of 150 ms, and the median nearly three times the limit. No stage is over a third of it: slots, tunnels and syncs each add 10 to 20 ms.
