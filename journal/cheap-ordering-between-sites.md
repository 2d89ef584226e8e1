# Making ordering cheap between sites

Topic: Ordering

**The problem.** [At 120,000 requests a second](time-at-full-size.md), a replica's voting thread was 69% busy, and nearly as much at half that rate. So it was full in every burst.
On hosts that withheld a fifth of the cores, with three doors a seat, it was 66 to 87% busy and p99 was 3 s.

## What the thread did
The profile on separate machines was flat. Shares of the thread:

| Part | % |
|---|---|
| System calls | 15 to 44 |
| Copying | 9 |
| `malloc` and `free` | 9 |
| SHA-256; AES-GCM | 7.5; 7.3 |
| Indexing recent entries for queries | 6 |
| Checking tags | 5 |
| Listing the lanes for a summary, in every turn | 3.3 |

**We had taken the bytes for batches. Many were summaries.** On one machine at 8,000 a second, batches came to 2.4 MB a second, and AES was still 3% of the thread.
A summary lists every unexecuted batch, so with 21 lanes it grows to about 20 KB. A proposal carries three, and a reminder seven. So the cost grows with the latency, and with the square of the slots in a second.
On two machines the threads that decode long frames took 28 and 39% of a core, against 8 to 11 elsewhere. We take those for leaders that were being reminded, and did not confirm it.

By reading, three more rules made an overload dearer just when time was short:
- From 16 batches under way a door skips slots. Its lane is then not steady, and replicas take batches up every 4 ms in place of every 12.
- Gateways that are kept waiting put several payments into a request. A long batch of those passed for a payroll, and its door then cut a batch every 0.75 ms.
- A replica holds 64 batches for a seat, and each door may send 32. So a third door's are dropped in a backlog, and sent again only once the lane stands still. That fits the 186 ms between door and replica in that run.

## What changed
1. **Slots double once more where seats are far apart,** from 10,000 entries a second at seven seats: 12 ms, and 24 from 35,000. A transfer takes 50 ms there anyway.
   In those slots replicas keep to the clock even if no lane is steady, and only a full batch is followed at once. A door skips a slot for each 192 ms of backlog, so three doors reach 64 batches after about 0.9 s, where it was 0.3.
2. **A replica's links to doors have their own thread.** It reads, decrypts, decodes and hashes batches, and encrypts and sends results. Votes [stay on the voting thread](sockets-on-the-voting-thread.md).
3. **The log's thread encodes its frames.** The voting thread only notes each record and its size.
4. **A turn looks only at batches that are pending,** and builds a summary only if one may have news. Gateways' tag keys are fetched from memory four requests ahead.

## Measured
ba75aecf and the new code in turn, three runs each, on a quiet machine of 32 EPYC cores, with one compilation. The command is `bench/across_sites.py --cores 32 --doors 2 --gateways 3000 --accounts 500000 --segment-bits 16 --rebuild-period 19m --at 1`, for 10 s, or 15 under the flood.
Every answer was checked. The thread's share is the mean of all replicas over 4 s, hostile ones too. Latencies are of the whole run, in ms. Each cell has the median run, and p99 has all three.

| | Voting thread, % | Replicas' cores | Doors' cores | p50 | p99 before | p99 after |
|---|---|---|---|---|---|---|
| 7 seats between sites, 42,000 | 51, then **26** | 6.2, 4.7 | 4.0, 3.2 | 73, 81 | 92, 94, 96 | 98, 99, 100 |
| 40,000, two seats under `flood-carefully` | 56, **35** | 6.8, 6.0 | 4.2, 3.4 | 82, 83 | 147, 262, 291 | **127, 129, 150** |
| 16,000 | 66, **34** | 5.9, 4.2 | 3.8, 2.8 | 62, 70 | 83, 88, 114 | 80, 81, 82 |
| 7 seats on one site, 30,000 | 63, 53 | 6.2, 6.9 | 4.2, 4.3 | 14, 14 | 26, 41, 129 | 28, 42, 49 |
| 4 seats on one site, 700 | 49, 45 | 2.3, 2.4 | 0.65, 0.65 | 6, 7 | 9, 10, 10 | 10, 10, 11 |

The host withheld up to 3 cores in the flood's run that gave 150, and under 0.7 in all others.

**The price is 8 ms of the median between sites,** while processors are plentiful. On one site the second thread costs about 0.3 ms, and up to 0.6 cores.
Slots are unchanged on one site, so the fourth row is the gain of changes 2 to 4 together: a sixth of the thread. They were not timed apart. The rest of the first three rows is the slots'.
**120,000 a second was not measured here,** since one machine cannot offer it. Nor was the number of packets: by counting, those for each slot halve.

## When a replica takes batches up
Doors are up to 15 ms from a replica. If it stops waiting half-way through a slot of 24, the far ones miss it, and wait a whole slot. These are from `keelhold-national --stall-gap 0 --seconds 2` with the load forced, as p50 / p99.

| It waits for this much of the slot | 12 ms | 24 ms | 24 ms, two silent |
|---|---|---|---|
| 3/8 | 61 / 75 | 71 / 92 | 84 / 106 |
| 1/2, as on one site | 58 / 77 | 71 / 94 | 85 / 109 |
| 5/8 | 60 / 78 | 66 / 89 | 88 / 112 |
| **3/4** | 60 / 68 | **64 / 81** | **75 / 91** |

Slots of 6 ms give 51 / 62, and 63 / 84 beside silent seats. A run of 4 s with 3/4 gave 68 / 87 and 78 / 102, so a few ms are chance.

With slots of 24 ms, no honest leader was deposed in single runs of 6 to 12 s under `hide`, `complain` and `withdraw`, with 1% loss, or through rebuilds.
A leader that is 26 ms late gave a p99 of 109, against 95 with short slots, and drew 17 reminders in place of 1,584.

## Not built
| Idea | Why not |
|---|---|
| Summaries that leave out prepared batches, or list only some | They would stay short in any backlog, and are the next thing to try. But the leader's monitor and the backstop rest on an honest batch staying in every honest summary, so it needs a new model |
| Checking tags on another thread | About 0.35 us a request, and a wake-up costs 22 us. The keys would have to be shared between threads |
| Turns of the voting thread at least 0.5 ms apart | It would lower the share and not raise the limit, since a full thread takes events in handfuls already |
| Holding followers' copies of a summary for the longer slot | An eighth of the packets, and a hostile leader would gain up to 18 ms |
| Longer slots from 5,000 a second | Lanes are steady from there, so it would save as much. It would also add the 8 ms to clusters that are far from full |

## What is left
- The load is told by what is executed. A cluster that is starved to below 10,000 a second goes back to short slots, as one did on a host that withheld 8 of its 12 cores.
- Seats with more than three doors can still outrun the replicas' room for their batches in a backlog.
- The simulator's loads are too light for these slots. Unit tests cover the rules, and attackers met them only with the load forced.
- Thirteen seats were not timed. Their summaries and reminders are larger still, which may be part of [their overload](slots-that-follow-the-load.md).
