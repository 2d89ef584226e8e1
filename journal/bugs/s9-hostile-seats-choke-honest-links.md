# S9: Hostile seats choke honest links

**How it showed.** With links that are read at the mesh's pace, in two ways.

- Hostile followers padded their summaries, which every proposal quotes, and claimed to stand still. At seven seats payments took 460 ms, and honest leaders were deposed.
- A hostile leader ordered 3,500 blocks a second, and made one seat fetch its batches too. The queues passed for a slow network, and its bound grew from 6 ms to 160.

**Found by** a review at commit cfc5235.

**Cause.** In both, honest replicas sent each other more than a link reads, at a hostile seat's wish. On each beat the leader repeated 16 proposals or more to everybody. And nothing
held a leader to the gap that an honest one keeps between blocks.

**Fix.** Only votes are repeated to all. A proposal is repeated to a seat that stands still below it. And followers complain of a leader that is faster than an honest one can be
(`ordering/block_pace`). Pacing the votes instead was rejected on paper: a hostile leader could then keep a pipeline of blocks waiting in front of every payment.

**Tests.** `ChokedLinksOfTheLeader.*`, `ChokedLinksOfAFollower.*` and `BlockPaces.*`. The soak has ten seats, and a leader that stays just within the pace.

**Cost.** None for an honest leader. The pace is kept for each seat, so f hostile seats that pass the lead among themselves may order f times as many blocks. An honest leader's gap is f ms, so
that is no more than at four seats.
