# A hundred and eighty gigabytes
Topic: Checking and measuring

## The questions
The brief's 180 GB of history had never run with stores. Four stores of that size take about 270 GB, and our machine has 70. So only separate machines can answer these:

1. Is p99 at peak the same with 180 GB as with no history, while one seat is hostile and every seat is rebuilt?
2. How long does an emptied store take to be whole again meanwhile?
3. Does anything else grow with the history: memory, open files, or the time of a rebuild?

## The answers: f5cdb4db
**One run** of 35 minutes had four seats, 2 million accounts, 6,000 gateways, 30,000 requests a second, ledger version 3 and the default period. Seat 0 was `silent` throughout, and seat 2's store was emptied at second 300.

| | Must | Measured |
|---|---|---|
| Answered, and true | all | all 63,000,000 |
| p99, against that with no history | 1.2 times | **Missed: 1.5 times** on the median load machine, 528 against 352 ms. On the worst it was 3.4 times, 1,917 against 565 |
| The emptied store is whole | 1 hour | 46 minutes, [of which 37 were at peak](#the-refill) |
| Every seat is rebuilt | in 20 minutes | Each replica and vault at least twice. No disk lasted over 16 min 14 s |
| An honest successor's first vote | | After 6 to 12 s, and once 23, on a starved machine. With no history, 13 s in the one rebuild |
| A vault's rebuild | | 2.8 s at the median, and at most 4.6 |
| From the first start until all four stores are called complete | | About 3 s |

The hosts withheld so much processor time that [this run cannot show](#what-set-p99) whether the history itself costs a fifth.

## First, 3 GB and 30 GB on one machine
Each ran once, for 125 s at 500 requests a second with a period of 2 minutes, on three cores of a machine that was overloaded with other work. So the waits say nothing. The four stores were hard links to one.

| | 3 GB | 30 GB |
|---|---|---|
| A store | 1.31 GB | 13.3 GB |
| From the start until all seats vote and all stores are complete | 6.2 s | 6.7 s |
| Most memory: a replica; a vault | 127; 150 MB | 127; 79 MB |
| Most open files: a replica; a vault | 90; 55 | 89; 56 |
| A replica's last rebuild, in the four seats | 5 to 13 s | 8 to 10 s |
| p50 of a statement; of a transfer | 110; 59 ms | 102; 61 ms |

Nothing grew, so we changed no code. The scrub made the one difference: the four vaults took 0.9 cores at 3 GB, and 0.06 at 30 GB, where they proved nothing.
A pass has a slot for each number up to a power of two, and 35% of those are empty at 30 GB. That run must have fallen into them.

## The layout
There were 33 virtual machines on shared hosts, at least 2 ms apart there and back. Their traffic goes through tunnels that use their own cores, and speeds vary between machines and between minutes.

| | Machines | Cores each |
|---|---|---|
| A seat's three replica hosts | 1 a seat | 6 |
| Its warden and two doors | 1 a seat | 4 |
| Its vault host | 1 a seat | 8 |
| Disks for its store | 4 a seat | 2 |
| Load | 4 | 4 |
| Audit and checker | 1 | 4 |

A machine has 24 GB of disk, and the store took 81. An invented entry has 86 bytes and is stored in 39, so 180 GB are 2,093,088,768 entries.
The kernel had no NBD, NFS or device mapper. So `nbdkit` served a file on each disk machine, `nbdfuse` and a loop device made that a disk again, and btrfs striped those four and a local one.
We did not try an S3 server, which would have measured that server.

A plan's `history = "180GB"` is all that a deployment needs. `provision` took 3 to 4 minutes on a replica's machine, and 12 to 16 on a vault's, where it waited for the disks.
Write barriers were off for most of that, and on for every run.

## What set p99
The run with no history came first, for 6 minutes, on the same machines and with the same attacker. These are the figures of `bench/where_time_goes.py`.

| ms: half of the load machines; the last | No history | 180 GB | The limit |
|---|---|---|---|
| p50 | 79; 119 | 139; 184 | About 11: eight hops of 1 ms, and two syncs of 1.6 |
| p99 | 352; 565 | 528; 1,917 | |
| p99.9 | 612; 909 | 963; 4,096 | |
| The longest | 1,204; 1,481 | 4,535; 5,725 | |
| p99 of the time from due to sent | 115; 348 | 73; 1,606 | 0 |

With four load machines, 90% of them is the last. It was last because its own host starved it, so that it sent late.

| Stage: mean, and that of the slowest 1%, in ms | No history | 180 GB |
|---|---|---|
| Late or held back in the load machine | 11; 185 | 26; 718 |
| Between gateway and door, both ways | 30; 133 | 38; 126 |
| In the door, and between it and the replica | 15; 30 | 23; 64 |
| Until it is proposed | 13; 37 | 22; 55 |
| Until it is locked and synced | 21; 54 | 51; 216 |
| Until it is decided | 10; 22 | 18; 33 |
| Execution and its queue | 4; 10 | 8; 17 |

| Share of the mean machine's cores, %: no history; 180 GB | Computing | In the kernel | In the tunnel | Withheld | Idle | Its disk is busy |
|---|---|---|---|---|---|---|
| Replica | 13; 12 | 12; 11 | 4; 4 | **21; 28** | 49; 45 | 28; 30 |
| Door | 11; 12 | 14; 13 | 8; 8 | **25; 34** | 42; 33 | 0; 0 |
| Vault | 5; 15 | 2; 5 | 1; 2 | 10; 13 | 82; 65 | 2; 4 |
| Load | 19; 18 | 13; 14 | 9; 8 | 28; 31 | 31; 29 | 0; 2 |

Only the vaults' machines did more work with history, and no transfer waits for a vault. The voting thread was 30% busy, against 37%.
**Requests waited for cores that the hosts withheld.** Beside a silent seat every block needs all three honest replicas. From the third minute on, one of their machines lost over half of its cores, and p99 rose then, before the store was emptied.
A statement's p50 was 1.5 times a transfer's in both runs, so reading old entries did not set p99 either.

We tried in two ways to take the hosts out of the comparison. First we sorted stretches of 10 s by what the worst honest replica's host withheld:

| Withheld: the median second's p99, in ms (stretches) | No history | 180 GB | 180 GB, refilling |
|---|---|---|---|
| Under 30% | 153 (11) | 168 (5) | 187 (7) |
| 30 to 45% | 189 (11) | 188 (7) | 222 (10) |
| 45 to 55% | 212 (9) | 215 (6) | 275 (31) |
| 55 to 62% | 238 (5) | 285 (3) | 295 (65) |

So the history alone added up to a fifth, and with the refill it was 1.2 to 1.3 times. That may be the refill's doing, by way of hosts that our own machines shared. We could not tell.

Then both clusters ran side by side on the same machines, and got the load in turn, for 40 s each:

| p99 of the median load machine, in ms (withheld) | No history | 180 GB | |
|---|---|---|---|
| Refilling | 214 (35%) | 242 (29%) | 1.13 |
| Refilling | 358 (53%) | 354 (43%) | 0.99 |
| Refilling, and an honest replica is rebuilt at 180 GB | 216 (25%) | 446 (16%) | 2.06 |
| All stores whole | 190 (25%) | **47 (3%)** | 0.25 |

The refill went on beside the first three runs with no history too. The last row shows how much the hosts decide. **The target needs machines with cores of their own, and stays unproved.**

## The refill
The vault noticed within 2 s. Its store had lost 181 GB of journal, and was whole after 2,765 s, which is 65 MB a second. Two scheduled rebuilds of that vault fell into it, and it went on after each.
The run covered the first 30 minutes and 73%. Further runs at peak covered 7.5 of the other 16 minutes, and the audit read from the cluster for 10 of them.

- **It waits for syncs.** The checker has four lanes, and each stores one object at a time. In one sample a lane spent 57% of its time in `fsync`, 14% in writing back, and about a quarter in checking.
  Each sync here crosses the network to four disks. With syncs that cost nothing, the same lanes would need about 10 minutes.
- **It slowed from 15 segments a second to 9 or 10,** and was no faster without load. A guess: it goes from the newest to the oldest, and so beyond what the other vaults' machines had cached.
- More lanes should help on such a store. We did not try that: agent and vault both count on their number, and during a rolling upgrade they are of different releases.

## What grew
Open files did not: a replica had at most 103 in both runs, and a vault 66 against 56.
Memory did. An honest replica took up to 663 MB, against 441, and a vault up to 769, against 239. It rose within some incarnations' lives, and other replicas stayed near 330 MB with the same history.
The run with no history was a sixth as long, so we cannot say that the history was the cause, and did not trace it.

The scrub, at its default rate, proves about 3,400 of the 32,000 segments in a period. A rate that proves all was not run.

## What was checked
**No payment was lost, and no answer was wrong.** `audit` replayed and hashed all 2,160,158,627 entries, reached the attested root, and compared all 2 million live balances.
`keelhold-check` found every answer of the run true: 57,963,019 transfers, 629,178 resends and 4,407,803 reads.

We had meant to pipe the whole export into the checker, as in [the first hour at full size](full-size.md). That would have taken too long:

| The audit of invented entries | Entries a second |
|---|---|
| With `--detailed`, into the checker, on our overloaded machine | 170,000 |
| With a plain export, into a pipe | 460,000 |
| With `--window 1`, which exports none of them | 900,000, so 37 minutes |

So a throwaway program gave the checker the past. It replaced all but the last 90 million invented entries by 2 million transfers that leave the same balances, and passed the rest on, since statements reach into those.
The run's own entries came from the audit, cut down to the columns of a plain export.

Not checked:
- The audit took the invented entries from a copy made again from the seed, not from a store. The refilled store was proved by its own checker and census, and not read back by anybody else.
- The checker did not judge the first 2 billion entries, nor times and windows. The audit did.
- The runs with no history and the short runs after the long one were not compared with a journal. Their gateways verified every answer, and none was missing.
- Order in real time was judged within each load machine's record, not between them.
- `silent` takes no vault, so all three sources of the refill were honest.
