# Rebuilds with too little processor time

**Problem.** Four light [storms](../docs/promises.md#the-storm), 22 seats in all, ran at once on eight cores that other work also used.
The load average reached 470. At bb65788 three of them all but stopped for two minutes. No answer was wrong, and the two that were started again on their disks
were whole in 4 s.

## One cause, fixed
Successors stood still for 10 s at a time. A replica that fetched blocks gave its source 100 ms and four network delays, dropped a later reply, and asked the next
source. That limit never grew. Now it doubles at each miss, up to 3 s. A useful reply lowers it, and no reply raises it, so a faulty source cannot stretch it by answering slowly.

| Every reply takes | 2,000 blocks in the simulator, at bb65788 | At 793136e |
|---|---|---|
| 80 ms | 0.8 s | 0.8 s |
| 150 ms | None in 120 s, after 1,041 replies | 1.3 s, 9 replies |
| 1 s | None in 120 s | 8.6 s, 12 replies |

**Wrong guess:** that this was all. At 793136e, under a load average of 550, all four failed, and so did a storm at peak beside them.

## The collapse, still open
It needs no fault. Two clusters of seven ran side by side on three busy cores, once, each at 1,000 requests a second for 80 s and a period of 20 s.
Both fell behind within 30 s. bb65788 answered 31,844 of 80,000, and 793136e 44,636.

The logs show a circle. A successor must replay all since the last checkpoint: up to 4,096 blocks or 300,000 operations, which a slow cluster takes minutes to reach.
It does not finish within the 15 s of slack, so its predecessor's lease ends. That one is resumed, another successor starts over, and both take time from the rest. A successor
that is stuck for 2 s also calls itself ready, and was seated 2,000 blocks behind. The default period has four minutes of slack; it was not tried under such a load.

Not yet tried:
- A checkpoint by agreed time too, so that a slow cluster leaves little to replay.
- Reading blocks for a successor at normal priority. It is background work now, and gets a tenth of a thread's share.
- No handover to a stuck successor while its predecessor still votes.
- A limit that grows for a checkpoint's pieces too. One that takes over 500 ms and 20 delays is dropped.
