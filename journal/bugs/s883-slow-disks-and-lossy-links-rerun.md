# S883: Slow syncs and packet loss stopped release 0.1.0

**How it showed.** With 2.5 s added to every sync and the leader killed, views changed 14 times in 70 s. Slight packet loss between sites, or one slow disk beside a dead seat, all but stopped the peak.

**Found by** a model playing ordinary trouble against 607c68a6.

**Cause and fix.** [Timeouts now allow for a replica's own syncs, and a lane's credit for the delay](../slow-disks.md). [A link that loses packets changes to BBR](../lossy-links.md). Those entries have the rivals and the costs.

**Rerun** at 5c7fea0f with the plays that first showed them, once each, at 2,000 rows a second on three cores of a busy machine. Every row was answered, and rightly. That is too little load to say anything of the peak.

| Trouble | p99 | Changes of leader |
|---|---|---|
| All syncs take 200, 500 or 2,500 ms more, and the leader is killed | 2.3, 5.8 and 29 s | One for each kill |
| One seat is lost, and another's syncs take 50, 200 or 500 ms more | 0.4, 2.5 and 6.1 s | 0, 2 and 2 |
| 30 ms between sites with 0.1% or 1% lost, and 80 ms with 1% | 1.2, 0.5 and 0.9 s | 4, 0 and 0 |

**Tests.** `EveryDiskIsSlow.*`, `LongRoundTrips.*` and `tests/unit/net/congestion_test.cpp`, and at peak `test_trouble.py`.
