# S322: Doors that write for the leader alone fill its links, and depose it

**How it showed.** At seven seats, two seats' doors used their whole quota, and sent each batch only to the honest leader and to their own seats. The leader fell within a second. With the same batches sent to every seat it stayed, and no read waited more than 12 ms. Four seats did not show it.

**Found by** a review of [the new ordering](../prepares-promise-the-disk.md), and confirmed in the simulator.

**Cause.** The leader and f hostile seats make f+1 summaries, so the leader proposed batches that no other honest seat had. Its copies were limited, but the followers fetched the rest over the same links.
Two seats' quotas are more than one link is read at, in bytes with large batches and in messages with small ones. Proposals queued behind them, and were late. Copies were also charged only by the byte.

**Fix.** Each copy costs 200 µs more of the allowance. Once the copies of a seat's batches have run out for f+1 followers, the leader proposes that seat's lanes only when 2f+1 list them, for 10 s. An honest door writes for every seat, so its lanes go on.

| Option | Why not |
|---|---|
| One follower's shortage is enough | A hostile follower could then slow every honest lane, by asking for batches and listing none |
| Wait only until the allowance is back | The doors' whole credit then comes at once. That held up a read for 44 ms, and the leader earns back only 5 ms of grace in a second |

**Tests.** `HeavySplitDoors.*`, which failed before, and `SoakHeavySplitDoors.*` for other ways to hand out the batches. The mutant is `ordering-leader-carries-any-load`.

**Cost.** Such doors can still cause that one long wait every 10 s, and again after each handover. Doors that leave out the leader are not affected: with large batches they took the median wait from 5 to 18 ms, and the longest to 40 ms, and deposed nobody in 6 s. All figures are the simulator's.
