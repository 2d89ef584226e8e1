# What rebuilds add to the tail

Topic: Rebuilds

## The problem
`bench/tail.py` had shown gateways' handshakes, vaults and successors at work in the slowest moments. That is correlation, so we switched parts of the rebuilds off.

These are p50 / p99 in ms at peak on 32 EPYC cores, with a period of 20 s and switches on f4cda742. **Each is one unchecked run of 15 s.** At four seats the host withheld the cores in brackets, so small differences there mean nothing.

| | 4 seats | 7 seats |
|---|---|---|
| Everything is rebuilt | 17.2 / 38.4 (2.8) | 23.6 / 56.8 |
| Nothing is | 13.4 / 27.6 (2.0) | 12.0 / 25.3 |
| All but doors | 15.6 / 28.7 (2.4) | |
| All but replicas | 14.1 / 35.3 (1.8) | |
| Everything, but no disk's blocks are freed | 18.9 / 42.0 (3.6) | |
| **Everything, with a longer drain for doors** and one handshake thread in each | 15.0 / 30.2 (0.7) | 21.5 / 43.5 |
| That, with background threads and the linker under `SCHED_IDLE` | 13.6 / 26.9 (0.6) | |
| That, with all processes in one session too | 10.5 / 26.6 (0.5) | 22.3 / 68.6 |

## Doors
A door's 3,000 gateways all moved within 1.25 s, and at seven seats its 1,700 within 0.7 s. The drain now lasts 2 ms for each caller, up to 6 s or a quarter of the period.

| Option | Verdict |
|---|---|
| **A drain that follows the door's count of callers** | Chosen. A hostile door can claim any number, which buys it at most 5.5 s more, within its lease |
| A longer drain always | Every small cluster would wait for nothing |
| One handshake thread in place of four | Not kept: it was not timed by itself, and a door with 17,000 callers needs more after a crash |
| Cheaper certificates | There are [none](handshakes.md) |
| Resumption | Not built. Both ends together take 473 us in memory, of which about 55% is X25519 and Ed25519, and most of the rest OpenSSL's key schedule, which resumption repeats. It would also need a secret that outlives the door |

## Tag keys
After each handover, every gateway agrees a tag key with the new replica, on the thread that carries its payments. Each door tells 2,000 gateways a second, so seven doors can add more than a core to the load generator at once.
More than half of an agreement was libsodium checking the order of the replica's point, which is the same for all. Each thread now keeps that result, and an agreement takes 34 to 37 us in place of 82 to 92 (three runs of 10,000 each).
This helps only a process with many gateways, such as `bench`: it makes the measuring tool lighter, and the cluster no faster.

We timed it at seven seats, and with greetings four times further apart, one run each. p99 was 133 before, 166 after, and 188 with the slower greetings, while the host withheld three cores. That shows no gain, and the pace is unchanged.
In all three, over two thirds of the slowest requests' time was spent between the load generator and the door.

## Priorities
Each process has a session of its own, and with the kernel's autogroups each session gets an equal share. So niceness ranks threads only within a process, and a vault's background thread weighs as much as a replica.
We expected a large gain from ending that, and found a small one at four seats and a loss at seven, where successors took longer (`alternatives/idle-priority.patch`).
Separate sessions also keep a process that spins in 60 threads to one share, so they stay.

## Wiping and linking
We suspected discards. One thread synced 16 KB over and over, while another wrote 64 MB and freed it, ten times for each row, on ext4 with `discard` and no journal, on a busy machine:

| Meanwhile | Sync p50 / p99, ms | It took, ms |
|---|---|---|
| Nothing | 0.45 / 8.3 | |
| Freeing in steps of 8 MB, as a wipe does | 0.65 / 8.8 | 63 |
| In steps of 1 MB; of 256 KB | 0.63 / 6.9; 0.47 / 5.9 | 383; 936 |
| Writing without a pause; with 4 ms after each 256 KB | 0.81 / 9.3; 0.38 / 8.1 | 132; 1,254 |

Nothing stood out from that machine's noise, so wiping is unchanged. A file system with a journal was not tried. Linking a replica takes 0.11 s of one core, and its objects carry no debugging data to strip.

## What is left
At seven seats rebuilds still nearly doubled the median. Each replica's took 5 to 8 s against a turn of 2.9 s, so two or three successors were always replaying and syncing beside the seven.
With doors, a replica's drain moves no gateway, and keeps the successor waiting for 0.5 to 3 s of that time.
