# A quicker rebuild and restart

Topic: Rebuilds

**Problem.** In [the second national run](the-second-national-run.md) a rebuild took 95 s of a slack of 120, a restart 36 to 46 s, and honest leases ended.
With 100 million accounts the state is 2.9 GB, in 5,600 pieces.

**Method.** `bench/replica/run.py`, with one prepared folder for all programs. They ran in turn on five cores of a machine whose load was 100 to 200, and the sources shared those cores.
So the waits are long and vary, and processor time is the steadier figure. *Released* is 0.4.0. *Prototype* is f822f0e8, which had cheaper pieces for a successor, groups packed off the writer's queue, and a restart on four threads.
*Now* also has a cheaper executor, whose share was not separated. Headers and checkpoints' names were the same in all runs.

| Seconds | Released | Prototype | Now | The limit |
|---|---|---|---|---|
| Restart, with 30 s to replay | 23.6; 19.7; 19.4 | 9.2; 8.7; 8.5 | 8.0; 8.5; 7.0 | The executor's 3.6 million requests, after 1 s of loading |
| Of which before the replay | 10.8 | 1.9 | 2.2 | |
| Its processor time | 19.7 | 18.6 | 21.9, with 5 of tag keys | |
| Successor, until within 32 blocks | 48.0; 60.8 | 43.3; 27.3 | 18.4; 20.4 | |
| Its fetch | 18.1 | 9.5 | 4.5 | 2.3: five sources at 480 pieces a second |
| Its install | 1.6 | 2.1 | 0.6 | 0.3: one pass over memory |
| Its voting thread during those | 4.0 | 3.5 | 0.6 | |
| A voter's checkpoint: processor time; length (one run) | 10.0; 14.5 | | 6.6; 9.6 | 1.9: 2.9 GB hashed |

A whole cluster of four seats, with 100 million new accounts, ran on the same five cores. Each figure is one run of
`bench/slow_seat.py --attacks none --slow none --rate 2000 --batch 20 --gateways 200 --at 3 rebuild:2 --unchecked --rebuild-period 16m`.

| Seconds | Start | Fetch and install | Replay, and the drain of 3 s | From the order to the first vote |
|---|---|---|---|---|
| Released | 0.44 | 15.3 | 3.2 | 18.9 |
| Now | 0.45 | 5.3 | 3.1 | 8.8 |

That load leaves nearly nothing to replay. At 20,000 a second the cluster itself filled the cores, and the fetch took 12 s.
0.4.0 loaded a checkpoint that this code had written, and went on from it.

## The fetch
Three things held it, one behind the other.

1. **The sources' price,** 33 MB a second each with f = 2. Each seat now saves up 2,048 pieces in four minutes at the price of blocks. Alone, that took a successor from 41.9 to 24.4 s in an earlier series.
2. **The successor's voting thread,** which hashed and decoded each piece. On separate machines it was 90% busy with that, three quarters of it in the kernel: touching fresh memory cost about 20 µs a page there.
   Jobs now check the pieces. A request counts as answered only when its piece is checked, so a liar still costs one window.
3. **The links.** One is read at 120 MB a second, and a stream between sites carries 55 to 120. Four requests of 512 KiB at a round trip of 30 ms allow only 60.

| For the links | |
|---|---|
| Send the stored zstd frames | A third of the bytes, and no packing at the successor. Rejected [as before](large-state.md): every variant would run one large decoder on a hostile peer's bytes |
| Leave out the columns that are constant in a page (argued) | 31% of the benchmark's rows. But one large balance or one hold in a page brings its columns back, so about 60% for a real ledger |
| Leave out zeros (argued) | 43%, but 57% for accounts that were never used, whose last entry is all ones |
| **Leave out the bytes that equal an earlier row's** | 18% for new accounts (measured), and about 41% for the benchmark's (counted). The decoder has 20 lines, and took 1.4% of a successor's profile |

The window grows from 4 to 16 requests while replies are prompt. **We first took "prompt" for one patience, about 100 ms.** In a real cluster on saturated cores replies took up to 230 ms, though the sources' queues were empty, and the window fell back to 4.
With four patiences that fetch took 12.1 s in place of 14.4, in one run each. A fixed window of 16 would not do: a piece that is asked for again costs its source 105 ms, so the last of 16 would be taken for lost.

Two hashes of the whole state went. A source checks only the stored bytes, since the successor checks the rest, and the successor gives the writer the digests that it has just checked.

## What a checkpoint costs a voter
In the short run on separate machines, each checkpoint added 10 to 30 ms to p99 for 10 s. We expected the disk's bursts, but the disk was 15 to 20% busy.
The voting thread waited for a core for 20% of the time, in place of 7%, behind the packing. So a large state is now packed four pieces at a time at background priority, until it lags 2 s behind its pace.
**That gain is argued:** five shared cores cannot show it.

Storing accounts by columns halves the processor time again, to 3.3 s, and writes 723 MB in place of 973. But it needs a new storage format, and a rebuild gained only 5%. It is [a patch](alternatives/checkpoints-by-columns.patch).
We found no way to that gain within zstd's frames. Its time goes into two or three matches for each row, which would remain if we supplied them. Without matches a row takes about 13 bytes in place of 9.7.

## What the review of the prototypes found
- Only states above 512 MB took the new paths, so no scenario or seed reached them. Now states of every size do, and the size chooses only the effort and the priority.
- A restart rewrote and synced the log's last frame before a checkpoint of another release had stopped it. The scan now only reads.
- Each thread that had ever packed kept 8 MB. The buffers now belong to one checkpoint.
- Restoring the state while the last pieces are written opened a race of our own, which reading found before it was merged. Execution could reach the same block meanwhile, and its checkpoint would truncate the same partial file. None is now written during an install.

## Tag keys
60,000 take 5 to 6 s of processor time, and one job at a time derived them, after the replay. Now all jobs are queued as soon as there is a state, so four threads work beside a restart's replay, which blocks the logic.
A restarted replica never waits for them. A successor does, but at most 250 µs for each gateway: the threads have background priority, and a starved host must not cost a lease.

## What stands in the way
The replay: 14 of a successor's 19 s, and 6 of a restart's 8. For 5.8 million requests the successor used 32 s of processor time: the executor 8.8 and its helper 3.9, tag keys and a checkpoint 8.5, segments and writes 5.0, the log 3.3, decoding 3.1, and TLS 1.8.
With enough cores the executor's thread sets the rate, and on six at half speed that sum does. The log's files are scanned side by side, but each by one thread, which takes 1.3 to 2 s.
