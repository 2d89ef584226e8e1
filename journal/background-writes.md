# Checkpoints must not stall the vote log

Topic: Processes

**Problem.** Votes wait for `fdatasync` on a disk that also takes checkpoints of hundreds of megabytes, and removes them.

**Experiment.** One thread appends 4 KB and syncs, over and over, while another writes a 500 MB file and then removes it.
ext4 with `discard`, on a machine busy with other work. The longest sync in each of three runs:

| Meanwhile | Longest sync, ms | Writing took, s |
|---|---|---|
| Nothing | 5, 6, 17 | |
| Write it all, then sync | 99, 83, 175 | 1.7, 1.1, 1.0 |
| Start writeback after each megabyte, once the one before is out | 8, 9, 11 | 0.7, 0.4, 0.9 |
| Unlink | 38, 39, 34 | |
| Unlink, then shrink by 8 MB every 2 ms | 12, 12, 7 | |

**Choice.** `src/io/disk_files.cpp` does both by itself, so no caller can forget. `O_DIRECT` was rejected on paper: it needs
aligned buffers, and a checkpoint is soon read again by a successor.

**Two traps.** Waiting in `sync_file_range` consumes the kernel's one report of a failed write, so the file remembers it and
fails every later sync. And a removed file may still be open elsewhere, so it is shrunk only if the kernel grants a write
lease, which shows that it is not.

## Later: all replicas at once
That was one writer. All replicas checkpoint at the same block, and on one machine they share a disk: each checkpoint took p99 to 60 ms
or more, and every handover was a checkpoint too. Three changes were made together, so their shares are not known:

- A checkpoint is written a piece at a time, over a third of the time since the last, and 3 s at most.
- A handover is no longer a checkpoint. Nothing needed that: a successor follows the blocks across epochs like any laggard. The price is that
  it may have 12 s of blocks to replay instead of 5, and votes after about 3 s instead of 2.4.
- The log names an executed block's batches by their place in the file, instead of holding them a second time.

Along with [votes that wait for no sync](votes-without-syncs.md), p99 at peak and 4 replicas went from 59 ms to 24, and through rebuilds
every 20 s from about 120 to 31.
