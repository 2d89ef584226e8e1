# Sockets on the voting thread, and bulk data apart
Topic: Processes

## The problem
Every message between replicas, or between a replica and a door, crossed two carrier threads: logic, carrier, socket, carrier, logic. In a microbenchmark on loopback that hop took 128 us,
against 35 us for two threads that block in `epoll_wait` themselves, and 25 us for two that spin. A transfer waits for six such hops. At peak, a block cost 249 context switches at four seats and 792 at seven.

Checkpoints, fetched blocks and history also shared one connection with the votes. A vote waited behind them in the send queue, in the socket, and for the reading pace.

## Options
| Option | Verdict |
|---|---|
| Spin instead of sleeping | Tried in a prototype on 607c68a6: three more cores, and no gain in p99 |
| Every link on the logic's thread, bulk too | That prototype gave 7.0 / 12.9 ms against 9.3 / 15.6 at four seats. The voting thread then encrypts every checkpoint that it serves. Measured below as "bulk on the link" |
| One connection, with bulk cut into small frames that yield to votes | Not built. Votes would still queue behind bulk in the kernel, and TLS for both would run on one thread |
| **A second connection for bulk, on a thread of lower priority** | Chosen |

Three smaller choices:
- **A broken bulk connection does not end the link.** A follower that loses its link to the leader asks for a view change at once, and a starved background thread must not cause that.
- **Without a bulk connection, bulk goes on the link.** Holding it back would need a second queue, and a flood of handshakes could then stop a replica from catching up.
- **So the receiver cannot refuse bulk on the link.** That gives up little: a hostile peer can send as many bytes as batches, and the pace bounds both.

## Measured
32 EPYC cores with the load generator, one disk, witnesses on, 30,000 transfers a second, no rebuilds. Runs last 6 s, or 16 s under `flood`, with f followers hostile. Old (2f7ca2cf) and new alternate.
The new side also checks votes on the voting thread. Cells are p50 / p99 in ms: the median of three runs, then the worst p99. No run was audited.

| | Before | After | Cores of the machine |
|---|---|---|---|
| 4 seats | 10.4 / 17.2 (21.5) | 7.9 / 16.1 (20.2) | 16.5, then 14.0 |
| 7 seats | 19.2 / 35.3 (48.1) | 12.5 / 27.9 (29.4) | 20.8, then 19.2 |
| 4 seats, `flood` | 11.8 / 34.3 (49.2) | 9.6 / 20.0 (21.0) | 17.7, then 16.6 |
| 7 seats, `flood` | 32.5 / 393 (434), 4 to 6 leaders deposed | 23.0 / 67.6 (90.1), 0 or 1 | 24.7, then 23.4 |

The host's speed drifted by a fifth between rounds, and one four-seat run met a slow disk, so that row's gain in p99 is within the noise. Its gain in p50 is not.

One switch at a time, on top of the new side, medians of three:

| Switch | 4 seats | 7 seats | |
|---|---|---|---|
| None | 7.9 / 16.1 | 12.5 / 27.9 | |
| Votes checked on other threads, as before | 9.2 / 15.2 | 16.0 / 30.5 | Checking in place helps at seven seats, in each round |
| Bulk on the link, under `flood`, 8 s | 10.8 / 29.7 | | Against 9.6 / 20.0, but the shorter run gives the start more weight. It is also what an attacker that ignores the bulk connection can do |
| A time slice of 200 us for the logic, the log and execution (`sched_setattr`) | 8.7 / 14.5 | 16.4 / 31.5 | Nothing, under `flood` neither. We had expected these threads to preempt others on waking |
| A door's threads write answers at once, and gather only reads for 400 us | 9.0 / 14.5 | 14.3 / 31.7 | Nothing |
| Two threads for a door's gateways, and blocks of under 300 operations executed on the voting thread | 9.3 / 16.0 | | A core less, and no quicker |

## Reading gateways once a slot
A door's four connection threads each woke every 400 us, and each woke the logic. Once doors cut batches on slots of the clock, none of that was of use before the cut.
They now read 0.5 ms before it, and write answers at once. The first prototype of this had shown no gain of its own, so we expected to save only CPU.

The same machine and load, 6 s, with the ordering that syncs batches beside the proposal. Each of three runs is shown.

| | 4 seats | 7 seats | Context switches a second, 4 / 7 | Cores, 4 / 7 |
|---|---|---|---|---|
| Every 400 us | 7.7 / 16.6, 6.5 / 13.6, 6.5 / 11.1 | 11.8 / 24.1, 10.9 / 21.5, 10.5 / 39.4 | 265,000 / 288,000 | 14.3 / 19.4 |
| **Once a slot** | 7.1 / 13.4, 6.3 / 11.3, 6.5 / 11.5 | 11.3 / 20.0, 9.9 / 21.0, 9.9 / 18.4 | 221,000 / 232,000 | 14.4 / 18.0 |
| And attestations held for the next vote, with the load generator gathering for 100 us | 7.3 / 23.0, 6.3 / 11.3, 6.3 / 11.5 | | 228,000 | 14.8 |
| And attestations held, with two threads for gateways | | 10.5 / 21.0, 9.6 / 18.9, 9.5 / 17.4 | 225,000 | 17.1 |

Neither of the last two was kept. Holding attestations gained nothing at four seats, and was not measured alone at seven. Two threads halve what one door can carry.

The switches are kept in `alternatives/threads-and-sockets.patch` and `alternatives/reading-gateways.patch`.

## Where the rest goes
A profile at seven seats is flat. The voting thread is 45 to 60% busy, and no function has more than a sixteenth of that: the largest is the kernel waking other threads, then Ed25519.
The load generator takes over three cores, as much as all voting threads together. We suspected BBR's pacing on the links, but `ss` showed rates above 100 Gbit/s.
