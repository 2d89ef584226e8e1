# One log, and what a sync costs

Topic: Ordering

## The problem
A transfer waited for five syncs in a row: its batch at the door and at the others, the leader's vote, a prepare vote, a lock.
([Two have gone since.](votes-without-syncs.md))

## Telling a torn write from damage
A torn tail can be dropped, because nobody was told of it. Damage cannot: it may hide a vote. Checksums alone do not tell them
apart. So one frame is synced before the next is begun, and a bad frame with a later frame's header behind it is damage. That
leaves the very last frame, so an empty frame follows 10 ms after the log falls idle. Frames carry a random salt, or a gateway
could put something that looks like a later frame into a transfer's reference.

We do not repair a damaged log from peers. The replica is unfit to vote and is replaced, which is the path that runs every few
minutes anyway.

## Growing the file
`fdatasync` after 6 KB, median of 2,500 for each writer, on a busy machine with ext4:

| Writers | Appending | After `fallocate` | Over written zeros |
|---|---|---|---|
| 4 | 0.51 ms | 0.64 ms | 0.34 ms |
| 7 | 0.84 ms | 0.73 ms | 0.33 ms |

We had guessed that `fallocate` would do. It does not: the first write to each extent still changes metadata. With 256 KB of
zeros written ahead, the median wait of a transfer at peak and 4 replicas fell from 22.0 ms (19.5 to 23.0) to 16.4 (16.1 to
17.9), in three alternating runs. At 7 replicas, then short of processors, it changed nothing. The cost is that every byte of
log is written twice. The zeros have since [left the sync's path](the-ordering-path.md#the-other-changes).

## Writing over old files
With witnesses, the one disk of a one-machine cluster was about 40% of the wait at peak: through rebuilds, p50 / p99 was 10.6 / 18.2 ms at four seats and 19.5 / 37.4 at seven,
and 6.5 / 14.0 and 10.5 / 23.8 with every disk in memory (one run each of 36 s, beside `bench/tail.py`).

A small program synced as a cluster does: n logs write a batch frame (30 KB at four, 50 at seven) at one moment, and then n logs and 2n witnesses write a lock.
These are the mean and p99 until 2f+1 have the batch frame, in microseconds, over 450 rounds on a busy machine:

| | 4 seats | 7 seats |
|---|---|---|
| Appending | 822 / 3,348 | 1,079 / 4,226 |
| After `fallocate` | 734 / 3,362 | 994 / 3,450 |
| 256 KB of zeros ahead | 624 / 2,691 | 877 / 3,291 |
| 2 MB of zeros ahead | 584 / 5,805 | 861 / 8,383 |
| **Over an old file** | **449 / 1,409** | **625 / 2,678** |
| The same with `O_DIRECT` | 440 / 1,408 | 643 / 2,752 |

The locks took 0.65 to 0.85 ms at four seats and 0.94 to 1.19 at seven in every variant. That is about 50 us for each sync, one after another, since that disk has one queue. Only fewer syncs would shorten them.

So a dropped log file is now kept as the spare, and the next file is written over it. With files that were written beforehand, as an upper bound, p50 at peak fell in all six pairs of runs of 6 s,
by 0.4 to 1.2 ms at four seats and 0.5 to 1.4 at seven. p99 fell in three pairs and rose in three. The log's bytes are also written once, and no longer twice.

**A replica has a spare only from its fourth file on,** after about 30 s at peak. That is nearly all of a life of 20 minutes, and little of the 40 s that benchmarks give it. We did not write zeros in the background for the first files:
the same bytes would then reach the disk in bursts. Files above 256 MiB, as a large state has them, are not used again, since a reader looks only that far behind a torn frame.

Old frames are told apart by their salt. `recover` took any bytes behind the last frame for a torn write, so each frame in such a file is followed by an end mark.
A file that a job is still reading is removed as before. The price is one more file's room on the disk for most of the time between two checkpoints.

[Gentler bulk writes](alternatives/gentle-writes.patch) gained nothing that one run could show (p99 35.8 against 37.4 ms at seven seats): a checkpoint spread over 7 s, a pause of 5 ms after each 256 KB, and files freed 1 MB at a time.

## A checkpoint that outran its log
Executed blocks are synced lazily, and checkpoints are written by another thread. A review found that a checkpoint could
reach the disk first. After a power cut the logged blocks then led up to nothing and were dropped, and with one seat silent a
laggard could find f+1 seats neither for the blocks nor for the checkpoint. A checkpoint now waits for its block's record.
