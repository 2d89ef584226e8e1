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
log is written twice. Reusing old files would avoid that, and has not been tried.

## A checkpoint that outran its log
Executed blocks are synced lazily, and checkpoints are written by another thread. A review found that a checkpoint could
reach the disk first. After a power cut the logged blocks then led up to nothing and were dropped, and with one seat silent a
laggard could find f+1 seats neither for the blocks nor for the checkpoint. A checkpoint now waits for its block's record.
