# What one transfer costs in CPU time

Topic: Processes

The load generator's drivers now share as few threads as their load needs, and doors that share a machine divide its cores.
On a virtual machine, waking a thread costs more than signing a request. What is left is spread so thinly that 150,000 single transfers a second do not fit on one 32-core machine.

## The problem
At peak the whole machine used 17.6 cores, of which `bench` took 5.7 and the doors 3.3. No function had more than 7% of a profile.

Unless it says otherwise, each figure is from **one run** of 7 or 8 s with no rebuilds, on a quiet 32-core AMD EPYC virtual machine, with one compilation in all seats. Cores are the scheduler's
run time of those threads. Like runs differed by about 0.1 cores, and by 2 ms or more in p99. Each table is from one machine, and different tables are from different ones.

## The roofline
Small tests on a busy machine:

| | Microseconds |
|---|---|
| Ed25519 in libsodium: signing; verifying | 16; 46 |
| Deriving a tag key | 76 |
| SHA-256 of a tree's node | 0.11 |
| Reading the clock | 0.03 |
| A cache miss in 256 MB: small pages; huge pages | 0.57; 0.26 |
| Sleeping and waking, from the slopes below | about 55 |

| For one request at four seats, in microseconds | The floor, by calculation | Measured at 150,000 a second |
|---|---|---|
| Gateway: a signature, a send and a receive, two TLS records, twelve hashes | 33 | 73 |
| Door: a receive and a send, two records, five hashes | 15 | 30 |
| Four replicas: decoding, a tag, nine hashes, three cache misses, the log | 12 | 30 |
| Four vaults: hashing twice, compressing | 8 | 13 |
| Checkpoints | 0 | 9 |
| All of these | 68 | 155 |

[The last section](#by-thread) divides the second column further.

## One change at a time, at peak
The first pool of threads slept 250 microseconds between turns, and filled a thread to 35%.

| | Drivers' cores | Their wake-ups a second | |
|---|---|---|---|
| A thread for each of 40 members, in an earlier run | 5.6 | 55,000 to 72,000 | |
| The first pool, with jemalloc on huge pages | 5.0 | 43,000 | |
| That without huge pages | 5.2 | 46,000 | |
| That without prefetching the next row's gateway | 5.0 | 44,000 | Prefetching was removed |
| That with 600 microseconds between turns | 4.0 | 26,000 | |
| That with no pause | 4.4 | 36,000 | p50 fell by 1 ms |

| With slots of 3 ms, and no pause | Drivers' cores | Wake-ups | p99, ms |
|---|---|---|---|
| Threads filled to 50% | 3.5 | 24,000 | 12.9 |
| Filled to 75% | 2.9 | 12,000 | 18.4 |

| Threads for each door's connections | Their cores | Wake-ups | p99, ms |
|---|---|---|---|
| Four seats: four; two | 1.9; 1.5 | 17,000; 10,000 | 15.2; 13.6 |
| Seven seats: four; one | 2.0; 1.5 | 18,000; 6,000 | 24.6; 22.8 |

Three smaller changes were not timed apart. A connection thread looked at all of its connections four times a second, for the memory that they hold, at about 1.3 microseconds each. It now looks only at those
that hold some. It wakes the door's logic once for 64 messages or a turn, and not whenever that has caught up. And a gateway in `bench` reads the clock once for each poll, which took the clock from 4 to 1.4 microseconds in profiles.

## At higher rates
| At 100,000 a second | Drivers' cores | Cores that they waited for | Wake-ups | p99, ms |
|---|---|---|---|---|
| No pause | 10.8 | 8.5 | 45,000 | 65 |
| A pause that grows with the pool's load, up to 1.5 ms: kept | 9.1 | 2.3 | 18,000 | 46 |
| That, with four threads at each door, and a late driver moved at once | 9.3 | 4.2 | 23,000 | 52 |
| That pause, with drivers pinned to cores and short turns | | | | 54 |

At 262d228, before door processes, witnesses and format 2, p99 was 41 ms at 100,000 a second, 50 to 85 at 120,000 and 87 at 150,000, on another machine. So we have not got beyond that.

## Headroom matters more than cores
The tables above led us to fill drivers' threads to 50%, and to give each door two threads. Then we timed 14 s at peak with a rebuild period of 20 s. Cells are p99 in ms, and the machine's cores.

| | 4 seats | 7 seats | 7 seats, two under `flood-carefully` |
|---|---|---|---|
| Filled to 50%, two threads at a door | 13.4; 14.2 | 22.3; 18.0 | 128; 21.6 |
| Four threads at a door | | 22.0; 18.4 | |
| Filled to 30% | | 23.8; 18.1 | |
| Both | 13.3; 16.4 | | 55; 23.1 |
| The first, with a driver moved as soon as it is 0.6 ms late | | 24.6; 19.1 | |
| That with short turns | 13.2; 14.7 | | 115; 23.1 |

Under the flood, the slowest 1% spent 68 and 46 ms between gateway and door with two threads, and 13 with four. Those are single runs, but latency under attack comes first. So a door has four threads again, unless
that would be more than one for each core of the machine, and drivers' threads are filled to 40%. **That combination itself was not timed.**

With 60,000 gateways of 1,000 members at twelve doors, p99 was 23.8 ms against 12.9 with 6,000. A later run gave 104 ms, with the drivers taking 8 cores where they had taken 4.4. It had late drivers moved at once, which is
[not kept](alternatives/driver-pool-switches.patch), but we did not show that to be the cause. On a machine with a load average over 100, those gateways fell seconds behind, and their search for other doors then spent 8 cores on handshakes.

## 60,000 gateways again
At f2eb8bd3, at peak with four seats, on one quiet machine, one run each. `perf` ran for 4 s of the second.

| | p50, ms | p99, ms | Cores: drivers | Doors' logic | Doors' connections | Voting threads | Canaries for 100 rows |
|---|---|---|---|---|---|---|---|
| 6,000 gateways at four doors, for 7 s | 7.6 | 11.8 | 3.6 | 0.9 | 1.6 | 1.8 | 2.8 |
| 60,000 at twelve, for 15 s | 9.1 | 23.8 | 4.9 | 2.4 | 2.6 | 2.5 | 6.8 |
| That with a rebuild period of 20 s, for 14 s | 6,029 | 24,904 | 10.3, with all of `bench` | | | | |

The 104 ms did not come back, so we take it for the switch's doing. But 23.8 is twice the p99 with 6,000, and we wanted 1.5 times.
The doors' logic grew most, and in step with their number: each door does its own work for every block. The agents also spent 0.55 cores on looking through the doors' open files.

**The third row is a collapse,** though every row was answered in the end. The machine used 29.6 cores. The drivers were at most 48 ms late for 99% of the rows, and the slowest 1% spent 21 s before a door had them.
That period replaces 120,000 connections every 20 s, which is 6,000 handshakes and 12,000 tag keys a second at each end. We estimate 8 cores for those, on top of 18.
A gateway also dials a second seat when a dial takes 600 ms, and a third when a request takes 1 s, so a queue of handshakes can feed itself. That run was not profiled, and no longer period was timed.

By arithmetic, a longer period removes only part of it. A door's drain is at most 6 s, so one with 10,000 connections still sends 1,700 a second to its successor, where the schedule aims at 500.
Raising `longest_door_drain` to 20 s is the first thing to try.

## What limits each aim that is missed
| Aim | Reached | What limits it | Tried |
|---|---|---|---|
| 150,000 a second at four seats, with p99 within 50 ms | About 100,000 | The machine. At 120,000 it used 27 cores and p99 was 139 ms. The drivers ran on 10.1 cores and waited for 9.7 more. Voting and executing threads were on average 60% and 45% busy | The pool, its pause, pinning, huge pages and prefetching, all above |
| 90,000 at seven seats | About 70,000 | Probably the same. It was not profiled | The same |
| 0.6 of the first release's cores at peak | 0.73 | Waking threads, and work for each block. The six busiest kinds of thread woke 68,000 times a second, which at 55 microseconds is 3.7 of their 9 cores | Fuller and fewer threads saved 2 cores, and [doubled p99 under attack](#headroom-matters-more-than-cores) |
| 3 cores at 700 rows a second | 5.5 by busy time, 6.3 by idle time | Work for each block. Voting threads took 2.3 cores, a quarter of that in Ed25519; witnesses with the other `keelhold` processes 1.0; logs 0.7. Together they woke 41,000 times a second | Nothing. Fewer blocks would save most of it, but p99 was 7.6 ms there, against an aim of 5 |
| 0.45 of its disk writes | 0.81 | [Logs, and a whole page for every sync](large-state.md#who-writes-what). Checkpoints are a fifteenth | Compressing checkpoints saved 20 MB a second. Taking them three times as often changed nothing |
| A payout of 400,000 a second | About 320,000 | We think [a door's quota](ceilings-for-paid-work.md#a-payout-beside-the-peak), since no replica's thread was over 55% busy | Two wider margins, which both failed a test of fairness |

The profiles at 700, 30,000 and 120,000 a second are from f2eb8bd3. At 120,000, a request took 208 microseconds in all:

| | Microseconds | Of those |
|---|---|---|
| Gateway and load generator | 84 | Ed25519 26, the kernel 22, logic 15, TLS 8 |
| Door | 45 | The kernel 21, TLS 8 |
| Voting; executing | 20; 15 | |
| Vaults: checking; reading | 7.5; 6.5 | |
| Checkpoints and segments | 6 | |

150,000 a second needs about 125. Checkpoints, the vaults' checks and all of TLS at gateways and doors come to 29 together, so removing them whole would not get there. None was changed.

## Wrong guesses
- **That cache misses were the gap.** Nearly every line of the profile was a first touch of something. But huge pages for all of the servers' heaps changed nothing at peak (replicas 3.25 cores against 3.24, doors' connections 1.89 against 1.90),
  and 0.3 of 26 cores at 150,000 a second. They need another trick for each of three allocators, so they were left out.
- **That a pause between turns saves wake-ups.** A thread whose events come further apart than the pause sleeps twice for each. And since the pool counted that as load, it spread over more threads, which made the events rarer still.
- **That a thread's load can be read from the clock.** On a busy machine each seemed full, and the pool never shrank. It now reads the thread's CPU time.
- **That all 32 cores can be used.** At 125,000 and at 150,000 a second, five were idle while about twenty threads waited for one. Linux stops looking for an idle core when 85% are busy, which would explain it. We did not confirm that.

## Rejected on paper
| | Would save, of 155 microseconds | Why not |
|---|---|---|
| Sealing TLS records ourselves, after OpenSSL's handshake | About 8 | It is part of TLS written by hand |
| A faster Ed25519 | Up to 10 | Debian 12 has [none](highest-rate.md#what-did-not-help) |
| Verifying in batches, or with tables for each key | About 1 | No seat verifies a request's signature unless its tag fails |
| Vaults that claim a segment without reading it back | 6 | Replicas' disks are wiped on that claim |
| A fixed number of threads in `bench` | Nothing | A trace's rate is not known beforehand, and a flooding member would delay its neighbours |

## How far it went
`keelhold bench --rate R` for 7 or 8 s, with 6,000 gateways and 2 million accounts, on the same machine as the cluster. Each figure is one run with no rebuilds, and with at most two connection threads at each door.
Everything was answered.

| Seats | Single requests a second | p50, ms | p99, ms |
|---|---|---|---|
| 4 | 100,000 | 15 | 46 |
| 4 | 120,000, with `--traffic few-large` | 11 | 30 |
| 4 | 150,000 | 89 | 299 |
| 7 | 70,000 | 17 | 50 |

Each second's burst doubles the rate, and at 150,000 that is more than the machine can take.

### Batches and other shapes
Four replicas and the load generator on one quiet 32-core AMD EPYC virtual machine, for 8 s, at commit 262d228. Everything was answered.

| Offered a second | Settled | p50, ms | p99 of each run, ms | Largest replica, MB |
|---|---|---|---|---|
| 750,000 in batches of 500 | all | 21 | 57, 103, 139 | 254 |
| 1,000,000 in batches of 500 | all | 61 | 356 | 299 |
| 1,800,000 in batches of 500, for 10 s | 1,060,000 a second | 2,064 | 16,122 | 391 |

At a million a second the leader was changed nine times with no fault.

Other shapes at 30,000 a second, at commit cfc8a8a, one run each:

| | p50, ms | p99, ms | |
|---|---|---|---|
| `--traffic hot-account` | 9 | 15 | |
| `--traffic reads` | 9 | 13 | |
| `--traffic payroll` | 25 | 37 | Half of the rows wait for the whole of their file |
| `--traffic bursts` | 48 | 116 | 150,000 a second while it lasts |
| Every seat rebuilt every 20 s | 10 | 20 | |
| 20 million accounts | 9 | 17 | 497 MB for a replica |
| 60,000 gateways, 10 replicas | 41 | 105 | The host was contended |

## By thread
Microseconds of a virtual processor for each call of the built-in workload, at 150,000 a second, summed over the gateway and all four seats. Canaries are included.
They are from 4 s of `perf record` during `keelhold bench --rate 150000`, on a quiet 32-core AMD EPYC.

| Threads | In all | Ed25519 | The kernel, with waking | TLS | SHA-256 | The rest |
|---|---|---|---|---|---|---|
| Gateway, with the load generator's own books | 73 | 21 | 21 | 6 | 2 | 23 |
| Door | 30 | | 14 | 5 | 1 | 10 |
| Ordering | 14 | 1 | 4 | 1 | 1 | 7 |
| Execution | 13 | | 1 | | 3 | 9 |
| Vaults | 13 | | 2 | | | 11, with hashing |
| Checkpoints | 9 | | 1 | | 1 | 7 |
| Log | 3 | | 2 | | 1 | |

- Nobody checks a gateway's signature unless a tag fails ([why](who-checks-a-signature.md)).
- Much is paid for each block or each wake-up, so a request costs twice as much at 30,000 a second.
- The rest is mostly cache misses: with 12,000 connections, nothing of one is still in the cache when it is next used.
- **For single requests the limit is the machine:** no one thread is full. In large batches the limit is each replica's execution, at about 1.3 us a transfer.
