# Checkpoints that cost little, for 2 million accounts and for 100 million

Topic: Rebuilds

## The problem
At peak the four seats wrote about 196 MB a second to one disk, on which every vote's sync waits. We guessed that checkpoints were half of that.
With 100 million accounts a snapshot paused execution for 40 to 80 ms, a replica held its 3 GB twice, and three checkpoints with their log needed about 19 GB of disk.

## Who writes what
One run each of `bench/trial.py --seconds 42 --rebuild-period 20s` on a busy machine, while a script summed the growth of the cluster's files. MB a second, for all four seats:

| | Before | After |
|---|---|---|
| Logs | 61 | 62 |
| Checkpoints, a successor's first included | 29 | 9.5 |
| Sealed segments, at replicas | 11 | 13 |
| Stores | 5.7 | 5.8 |

So the guess was wrong. The disk gets more than the files grow by, since a young replica writes zeros ahead of its log, and every sync of a log or a witness writes a whole page.

## How often
We meant to make checkpoints rarer. But a successor fetches, executes and logs all blocks since the last one. With a checkpoint of S bytes every T seconds, a log of L bytes a second and a rebuild period P,
a seat writes S/T + (S + LT/2)/P for the two. That is least at T = sqrt(2SP/L): 18 s for 80 MB, 10 MB/s and 20 s. T was 13 s, so nothing could be gained that way, and S had to shrink.

| Option | |
|---|---|
| Write only the pages that changed | Rejected on paper. At peak nearly every page of 4 KiB changes between two checkpoints, at either size |
| Write only the rows that changed | Rejected on paper. Seats vouch for a checkpoint by the hashes of its pieces, and serve those from the disk. That needs the whole state anyway |
| Compress on the wire too | A third of the bytes to fetch. But every replica would run the same decompressor on a hostile peer's bytes |
| **Compress each piece on the disk, with zstd at level 1** | Names and messages stay as they were. A piece's stored bytes have a checksum of their own, so damage never reaches the decompressor |

With a quarter of the bytes the best T is about 9 s. So the triggers now double with 256 MiB of state, not 128. That also halves the log of a large state, and what a successor or a restart must replay.

Seats do not take turns at writing. With f seats silent every other seat is on each payment's path, so trouble in all at once costs fewer payments than trouble in one after another. That is argued, not measured.

## A snapshot without copies
[Pages](ledger-pages.md) had 4 KiB, so that copying one at its first write was cheap, and were [copied ahead](executing-format-2.md) so that the copying was spread out. That gave 710,000 pointers, and twice the memory.
Now a page has 64 KiB, and is not copied at all: a row that changes while a snapshot shares its page goes into a small hash table beside the page. Each write also looks at one other page, and puts its changed rows in place if the snapshot has let go of it.
A page with a quarter of its rows changed is copied after all, which bounds the memory at twice the state, as before.

We had rejected use counts, because reading one orders nothing between threads. Dropping a pointer does, so the table drops one before it writes.

`keelhold-ledger-bench --accounts 100000000`, one run on a machine with a load of 50 to 70. The figures for before are those of [the earlier entry](executing-format-2.md), under a load of 30 to 40.

| | Before | After |
|---|---|---|
| Taking a snapshot | 40 to 80 ms | 4.7 ms |
| Restoring one | 5.8 s | 2.0 s |
| A single transfer | 1.3 us | 1.8 us |
| The same, at its worst near a snapshot | 2.6 us, and the copying | 4.3 us |
| A successor's memory | twice the state | 3.1 GB |

So the price is a slower transfer while a checkpoint is being written. The snapshot is still taken before that block's results leave. Moving it behind them would only delay the next block instead, once in two minutes at peak.

A trial's accounts are nearly all alike, and its 2.9 GB compress to 70 MB. Made-up rows with scattered balances, members and positions took 11.5 bytes each, at 360 MB a second. That is 1.15 GB, and 8 s of a core.
A large state keeps two checkpoints and not three, and a peer can hold back four and not twelve. A hostile peer could otherwise have made each replica keep 60 GB.

## A successor
It used to fetch everything, and then hash and write it in one burst. Now it writes each piece as soon as those before it have come. A silent source could hold up the first piece until the end, so an overdue piece is asked for again after 128 others.
With 100 million accounts, four seats and one lying source, fetching and installing takes 17 s. Each source's pace sets that.

Catching up was the longer part: about 150,000 requests a second on a quiet machine, which hardly gains on a cluster at 120,000. The executing thread ran for 48% of the time and the main thread for 29%, since each waited for the other after every block.
A replica that is over 32 blocks behind now has up to 16 executed in one job, and starts the next job before it takes those results. Blocks are still taken one by one, each with its own header, so the log, the attestations and the votes see no difference.
Such a replica answers no queries meanwhile.

Three limits assumed a small state: 30 s to read a disk, a quarter of the slack to get ready, and [30 s to ask for a lease](bugs/r360-a-large-first-disk-is-never-screened.md).
A warden does not know the state's size, and the genesis file has only the first accounts. So the first two now grow with the memory that the agent measures.

## Measured with 100 million accounts
At 337b05ea, with four seats on 32 quiet cores and one disk. One run each, with every request answered but not checked. An earlier run of 110 s at peak was checked, and audited clean.

    bench/trial.py --accounts 100000000 --seconds 145 --before attack:bad-state:3 --at 75 rebuild:2
    bench/trial.py --accounts 100000000 --rate 120000 --gateways 600 --seconds 76 --at 8 rebuild:2 --at 75 kill-all

| | At peak, beside a lying seat | At 120,000 a second |
|---|---|---|
| p50; p99; longest wait, ms | 8.3; 13.7; 84 | p50 37. The worst tenth of a second before the kill had a p99 of 311 |
| The largest replica | 3.2 GB | 3.4 GB |
| A successor's start to its first vote | 31 s | 43 s |
| Every process is killed, until answers come again | | 27 s, with the files still cached |

At peak the successor caught up at about 300,000 requests a second, with its executing thread 95% busy. It had 75 s of blocks to start with, and could have 135.
Seven seats, separate machines and a real power cut were not run. On a busy machine `recover` took 71 s and 9.7 GB.

With 2 million accounts and a period of 20 s, that commit wrote 144, 143 and 143 MB a second, with a p99 of 15.4, 15.9 and 14.7 ms. It also has changes to the log and to slots. **The aim of 100 MB a second is missed,** and checkpoints are now about a fifteenth of the bytes.

## What gained nothing that one run could show
2 million accounts at peak, 20 s with a period of 20 s, on 32 quiet cores, before executing ahead. Later runs were quicker whatever they tried.

| | 4 seats: p99, ms | MB/s written | 7 seats: p99 | MB/s |
|---|---|---|---|---|
| As chosen | 22.5 | 157 | 43.5 | 281 |
| Checkpoints three times as often | 22.8 | 156 | 45.6 | 283 |
| A third as often | | | 44.0 | 273 |
| Sources send pieces at half the pace, and blocks at an eighth | 19.2 | 156 | | |
| No drain before a handover | | | 39.4 | 282 |
| That, with checkpoints three times as often | | | 42.5 | 281 |

The last three may be real. Slower sources would keep a large state from catching up, though, and a successor may need the drain's time to derive its gateways' keys.
