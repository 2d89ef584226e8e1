# S40: Hostile doors that flood the lanes can depose an honest leader

**How it showed.** In two sieges of four seats, the attacker held one seat and the doors of others. It flooded three or four lanes, and starved the leading seat of its own lane. An honest leader fell 0.5 s and 1.1 s after the flood began, on a sound network.
The simulator stops there, so what followed was not seen. It breaks [the promise](../../docs/promises.md) that no honest leader is deposed.

**Found by** the simulator, with seeds 20389 and 21706. Seed 26578 shows the same with seven seats. That is three of the last 12,000 seeds.

**Cause.** The leader may wait longer for a faulty seat than its followers wait for the leader. Prints in `LeaderMonitor` and `BatchFetcher` showed the same steps in all three seeds, at 607c68a6. The times are seed 21706's.

| ms | What happens |
|---|---|
| 0 | The attacker has kept its summaries back, so one block orders more than `limits::seat_bytes` of its batches. The leader proposes it on the others' summaries, and was sent none of the batches |
| 1 | The followers execute it. `RecentBatches` keeps only `seat_bytes` for each seat, so they forget the oldest batch. The leader's `FetchBatches` gets the newest megabyte of each lane, and nobody can answer its next request |
| 9 | More batches have made seven more blocks. The leader has executed none, so its pipeline is full, and it stops proposing. The followers have executed all eight, so `LeaderMonitor::is_pipeline_full` is false for them, and their clocks run |
| 12 | The leader asks one seat for the block from its log (`FetchContents`). It has no experience of any source, so the lowest seat wins the tie. That is the attacker's, which does not answer. It has `limits::least_reply_time`, 100 ms |
| 84 | The followers' turnaround rule runs out: `bound()`, 5 ms, and the grace of 70 ms. They ask for a view change |

The backstop plays no part. The flood's volume does not matter either: ten full batches and a few small ones are enough. The first guess, that the leader could not keep up with the flood, was wrong, and so was a second, that
the repeated replies to its overlapping `FetchBatches` used up its links' pace. It is rare in the simulator because the attacker must starve the leader, gather one block, refuse fetches and win the tie, all in one draw. An attacker who means to can do it at will, if the leader asks it first.

**Fix.** A leader asks f+1 seats at once for the first range that it lacks (`BatchFetcher::hedge_front`). Making the leader hold all that it proposes would also end this, but [lets a flood depose it in another way](../prepares-promise-the-disk.md). The options were:
- A leader whose pipeline is full asks f+1 seats at once for the block that it lacks. That costs f more copies of up to 2 MB, only then.
- `FetchBatches` is answered from the log when memory no longer has the batch. It already tries each seat in turn, every 5 ms.
- A leader proposes ahead of its execution. But `pipeline_depth` bounds what a view change carries, and is part of the format.

**Tests.** `StarvedLeader.IsNotDeposedIfTheSeatThatItAsksIsSilent` scripts these steps. Its twin differs only in that the faulty seat answers, and keeps its leader. They replace a test that needed seed 21706 to fail, which any change of timing would have broken.

**Cost.** f more copies of up to 2 MB at a time, while a leader lacks a decided block.
