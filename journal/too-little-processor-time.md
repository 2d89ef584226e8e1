# Rebuilds with too little processor time

Topic: Rebuilds

**Problem.** Four light [storms](../docs/promises.md#the-storm) ran at once on eight cores that other work also used, and all but stopped. No answer was wrong.
It needs no fault. Two clusters of seven, side by side on three cores with a busy loop, each at 1,000 requests a second for 80 s, one run a row:

| | Answered of 80,000 | p99 | Longest gap | Slowest rebuild |
|---|---|---|---|---|
| No rebuilds, at 2faff47, for 25 s | all 25,000 | 0.3, 0.4 s | 0.2 s | |
| A period of 20 s, at 2faff47 | 50,138 and 48,710 | 60, 63 s | 43 s | 64 s |
| The same again, disturbed by profiling and by the next run | 75,160 and 79,914 | 35, 5 s | 24 s | |
| At d7723ca | all | 2.4, 1.9 s | 0.4 s | 6.9 s |

## Causes, and what was chosen
Temporary counters in each replica said what it waited for.

1. **Successors were seated far behind,** one at block 453 of 1,130. With three such seats of seven nothing commits, not even the handovers that would mend it.
   A replica that is stuck for 2 s starts to vote, since a peer may lie about its height. That is right for a member, but it also made a successor ready.
   Now a successor is ready only while it is within 32 blocks. The warden's limit for readiness starts again with the drain, so falling behind in it is no reason to start over.
2. **A successor that had met only other successors thought that it had caught up.** The simulator showed that once the first was mended. The warden now also waits
   until it has executed what was attested when it started.
3. **Each successor replayed minutes of blocks.** Checkpoints came by count, which a slow cluster is slow to reach. Now one also comes when agreed time begins a new span
   of 5 s, if there are 2,000 requests to replay and one for every six accounts. Time alone was rejected on paper: it would write a large ledger all through an idle night.
   From 1.8 million accounts on nothing changes.
4. **Background threads were starved, and others waited for them.** Successors waited for their peers to read blocks, and voters for their own checkpoints.
   Three such clusters side by side for 70 s, once, with the first three causes mended:

   | At normal priority | p99 | Resumed | Successors waited for batches | Voters waited for checkpoints |
   |---|---|---|---|---|
   | Neither | 24 s | 7 | 119 s | 2.6 s |
   | Writing | 9.8 s | 1 | 41 s | 0 |
   | Writing, and reading for a peer (chosen) | 5.8 s | 0 | 6 s | 0 |

   Vaults and agents write at normal priority too. Seven replicas at 20,000 a second on a noisy machine had a p99 of 103, 133, 105 and 91 ms before, and 174, 213, 109 and 81 after.
   A quiet machine showed no price for the writing: 41, 34 and 30 ms against 42, 36 and 32, and at four replicas with 1 GB of history 30, 22 and 24 against 23, 31 and 23.
5. **Slow vaults were each asked everything.** A search went on to the next source after a fixed 100 ms. In a starved storm look-ups took a quarter of the processors, and some waited for
   200 s while rebuilds were on time. The limit now follows the (f+1)th quickest seat's vault, up to 1 s. With replies of 450 ms a search asks two of four vaults, not all.
   Faulty seats cannot raise the limit. A gateway that asks for unknown ids can, and a silent vault then holds a search up for 1 s.

An earlier cause: the limit on a reply with blocks never grew from 100 ms. Since 793136e it doubles at each miss, up to 3 s, and no reply raises it.

**Wrong guesses.** That this earlier cause was all. That a checkpoint's pieces need a growing limit too: they are asked for again, so a late one still counts, and with every
piece 3 s late a million accounts came in 13 s. That the warden's 15 s for readiness must follow progress: with the five mended, a starved rebuild takes 7 s.

## The storms
`STORM_SEED=quince`, two light cases at a time on three cores. Every run is listed. The seed draws other attacks since there are 14 kinds.

| | 4, crashes | 7, hostile | 7, crashes | 4, hostile |
|---|---|---|---|---|
| 2faff47 | not run | not run | failed | failed |
| Causes 1 and 3 mended | not run | not run | passed | passed |
| d7723ca, without the cure of cause 5 | passed | **failed** | passed | passed |
| All five, as in cb816e6 | passed | passed | passed | passed |

The second and the last row ran one build under all three variants' names. One failure and one pass do not prove that cause 5 was the whole of that failure.

## Still open
- Three storms at once on three cores all failed, twice, before the cure of cause 5, and were not run after it. Rebuilds stayed on time, but each cluster answered about half of its load.
- The hostile storm at seven passed with little room: during a flood no member's program got a new transfer through for 75 s, of the 120 allowed.
- The storm at peak was not run starved. A large ledger in a slow cluster still leaves up to 4,096 blocks to replay.
