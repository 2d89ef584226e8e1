# When all shards restart at once

**Problem.** With 5 GB of history, a 20 s period and a copy rate of 25 MB/s, 30,000 rows/s ran with a p99 of about 100 ms
for 26 s. Then the slowest 2% waited ever longer, up to 18 s.

**Cause.** No copy finished within a lease, and the first leases all end together: in a smaller run, twelve shards restarted
within 0.12 s. A restarted shard served statements at once, but it learned which file has which id only by checking the file,
oldest first. So no seat could find a recent verdict until its check was nearly over. By our reading of the code, each miss
then asks every shard and replica and is retried by its gateway, which fills the doors' searches; that part was not traced.

**Chosen.** A shard first skims its files for ids, newest first, without hashing. What it finds is only a hint, kept apart
from the checked directory, bounded, and dropped when the check ends. Look-ups also left the niced threads that hash. The check
is paced at 200 MiB/s, or a quarter of the lease if that is faster. Rejected on paper: searching every unchecked file's index,
which costs thousands of reads a miss, and checking newest first, which leaves old ids waiting.

**Measured**, one run each on ten shared cores: one 600 MB shard a seat, segments of 2,048 entries, copies at 3 MB/s, and 1,600
rows/s of which 3 in 16 were statements and 3 in 16 resends of any age. The three changes were not measured apart, and the run
with 5 GB was not repeated here.

| | p50 | p99 | Longest |
|---|---|---|---|
| Before | 34 ms | 29 s | 32 s |
| After | 19 ms | 166 ms | 383 ms |

Before, transfers waited as well, and `bench` itself fell 13 s behind. Verdicts that nobody can find are still costly.

**Wrong guesses.**
- A lighter run with larger segments showed nothing: replicas still had every resent id at hand.
- The vault's logic thread seemed to use up to a whole core. `top -H` with a list of processes showed 10 to 58% for it, about
  its whole process's time. By `/proc/<pid>/task`, it had 5 to 7% of that. It does not spin, and hashing was already niced.
- `no_free_host` was no lack of hosts. After a slow copy the next one is due at once, while the old one's bay is still being
  wiped. That moment no longer raises it.
- Waits of 650 ms just after `up` with 2 GB were not reproduced. With 600 MB, statements in the first 3 s took 5 ms longer than
  transfers, as they did later. Every shard checks its disk then, so competing for cores is the likelier cause.

**The default copy rate** was whatever the period needed: 266 MB/s for each of twelve shards, which took transfers on one machine
to a p50 of 2 s. There it is now 300 MB/s for all the shards that `up` makes, from 5 to 50 MB/s each. `deploy` keeps the formula.
