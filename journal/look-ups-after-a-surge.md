# Look-ups after a surge

Topic: History

**Problem.** After 240,000 requests a second for 10 s, transfers were quick again within two seconds. But some 27,000 statements and resends kept waiting for as long as
the ordinary peak went on, and the longest wait was 30 s. A long outage left the same tail.

**Wrong guess:** that gateways' retries, and the handshakes of their changes of door, used up the processors. Counters in one door showed two other things.

| Each second, at one door | Queries asked | Answered | Expired | Turns of the replica's loop |
|---|---|---|---|---|
| Before the surge | 90 | 90 | 0 | 4,700 |
| In it | 7,000 | 0 to 5 | 450 | 50 |
| After it | 2,700 | 30 to 50 | 2,100 | 600 to 1,600 |

1. **The backlog formed** because queries got 16 steps in each turn of the loop. A busy replica's turns are a hundred times longer, so it had 800 steps a second for them.
2. **It stayed** because searches started in order of arrival, and a query lived 3 s. With 3 s of searches waiting, each was started just before its query expired. The vault did
   2,000 searches a second, and nearly all were thrown away.

**Chosen.**
- Steps go by the time since the last turn: one for each 40 us, from 16 to 512. That gives queries about a tenth of a busy thread.
- A search that has not started in 1 s is given up, at no cost, so the others have 2 s to finish. A query's later searches keep the place of its first, until it has an entry to show.
- A gateway asks again after 40 ms. A copy of a query that is still open is now ignored.

**What went wrong on the way.** A query's place was at first that of its arrival. A caller may queue 1,024, so fifty callers who asked far in advance always went before
a newcomer. Now the place is given when the caller's turn comes. A walk at first kept its place to the end, so 128 walks that got one entry from each search shut everybody else out.

**Rejected on paper:** newest first. Retries are new too, so it would only reward those who retry most. Higher limits would have moved the collapse, not removed it.

**Measured** on 22 cores of a shared machine, one run each, with the peak going on afterwards. [The figures](figures-of-the-first-release.md) have a quiet machine's.

| | At 2faff47 | With these changes |
|---|---|---|
| 240,000 a second for 10 s: back to normal | never, in 10 s of peak; 12 s after all load ended | within 1 s |
| Its longest wait | 30 s | 0.9 s |
| 340,000 a second for 10 s | not run | within 1 s; 1.2 s |
| f+1 seats stopped for 25 s, 1 GB of history: back to normal | within 9 s | within 4 s |
