# When all shards restart at once

Topic: History (superseded)

> Superseded by [History that is written once](write-once-history.md): there are no shards, and a rebuild copies no history.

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


## The work itself was the next problem
With verdicts found, 5 GB at a period of 20 s still took one machine down to a p50 of seconds. Threads that hash used 7 cores:
each of 24 processes hashed its whole disk every 35 s, and scrubbed at 16 MiB/s in between. Most of that could never count. An old
copy's bytes are checked by the new copy anyway, and a new copy that cannot fill within its lease must start its check again.
Such shards now check at the scrubbing rate, which went down to 4 MiB/s. For that a successor replica must know what is safe
without hearing it verified again, so it takes f+1 replicas' word, as long as 2f+1 seats' vaults still offer the segments.

Rejected on paper: a mark on disk that says "verified", which the last process may have forged, and several SHA-256 streams at
once, which OpenSSL does not offer and we will not write.

One run each of 50 or 60 s at peak, on 20 cores of a machine whose load average from other work was 40 to 100. Unrelated speed work landed between them.

| | Answers a second | p50 | p99 | Slowest first vote |
|---|---|---|---|---|
| Before | 18,636, and 9,120 unanswered | 5.4 s | 44 s | 4.2 s |
| At leisure whenever a newer copy runs; copies at 200 MB/s in all, from here on | 24,970 | 451 ms | 18 s | 6.0 s |
| The same, unless the shard still grows | 21,538 | 219 ms | 29 s | 8.7 s |
| Only once the range is known to be safe | 29,788 | 67 ms | 2.0 s | 11.4 s |
| Skimming paced too | 29,954 | 33 ms | 0.9 s | 5.7 s |

**Wrong guess.** The second and third rows let shards rest before any replica had ever heard them claim their segments. Nothing became safe,
so no old replica disk was wiped, and each kept disk ran a process that followed the blocks. The moment at which all leases end
together still shows in p99.

## While the vaults are away
With every vault stopped for 80 s under 4,000 requests a second, transfers went on, but their p99 grew from 26 to 300 ms. By the
code, each gateway retried up to 16 queries a second and changed doors at every eighth failure of each. Queries that have failed
eight times now take turns, about one a second, and the first answer frees them all. A unit test counts the retries. The run was
repeated, but the machine was too busy for its waits to show a difference.
