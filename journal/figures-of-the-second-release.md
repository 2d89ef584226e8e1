# The figures of release 0.2.0: every run

Topic: Checking and measuring

[The last section](#the-summary-beside-release-010) sums these up. They are from three virtual machines with 32 AMD EPYC cores. No run was dropped. Each line is `bench/measure.py CASE --runs 1`.

## Choices
There were 45 minutes of machine time for the final commit, and one pass over all rows takes about 25. So only the six main cases have three alternating runs, and most others one, without 0.1.0 beside them.
Building all four compilations would have cost five minutes more, so every seat had the default one, in both releases. The first version had its full build.

The old suite had verdicts for the first release's targets, and a sweep of attacks that repeated `bench/latency.py`. A case is now one command with a timeout, so any can be run by hand.

## What went wrong
- **The second machine's host was busy,** and unevenly so. At seven seats p99 was 26 with 0.1 cores withheld, and 860 with 4.2. With about as much withheld, 0.1.0 had 83. So this release may bear a stalling host worse than the last.
  We kept the medians as they fell, since choosing runs afterwards would flatter.
- **Thirteen seats never ran.** The case's period of 20 s is refused for so many, and the second try gave the flag twice. We had not rehearsed it. It now asks for 26 s, which has not been run.
- No time was left for the closed loops of PostgreSQL and etcd, a killed leader, or ten unbroken minutes at peak.
- `capacity/accounts` was cut to 60 s, with the rebuild at 15 s. That is too short for a checkpoint, and leaves little to catch up on. [An earlier, longer run](large-state.md#measured-with-100-million-accounts) took 31 s to the first vote.
  `capacity/overload` was cut to 34 s, so little new load came while it cleared.

An earlier commit, 55c63f28, met a quiet host, with all compilations, in the same three alternating runs. Its ratios are probably nearer the truth:

| p99: median (worst) | 4 | 4, silent | 4, flood | 7 | 7, silent | 7, flood |
|---|---|---|---|---|---|---|
| 607c68a6, with `flood` | 19.2 (24.8) | 27.6 (39.9) | 38.9 (93.2) | 51.2 (57.9) | 55.3 (68.6) | 401 (631) |
| 55c63f28, with `flood-carefully` | 13.6 (14.6) | 14.8 (17.2) | 27.6 (31.7) | 25.3 (28.7) | 34.3 (47.6) | 344 (348) |

## Two surprises
Both were timed for the first time here, once, and neither was traced.
- **A payee's event came 1.6 s after the answer, at p99.** A guess: doors are replaced every 20 s in this run, and a follower whose door goes [is slow to find another](following-a-feed.md#silence). A run without rebuilds would tell.
- **With 3 GB of history, p99 more than doubled, and the machine used 8 more cores.** A guess: the scrub, which has almost nothing to read in the small journal, or work left from the preload. A lower `--scrub-rate` would tell.

## The first machine: the first version, PostgreSQL and etcd
The first version ran its own `bench/trial.py --seconds 20 --rebuild-period 20s --check`.
```
607c68a6 latency/4 p50=11.1 p99=20 worst_p99=21.2 max=43.6 unknown=0 deposed=0 cores=18.4 stolen=0.3 MB/s=172
peers/postgres-peak p50=392 p99=661 max=718 unknown=20918 per_s=27908
607c68a6 sites/far p50=78.8 p99=145 max=187 unknown=0 per_s=29764
4177454 p50=28.9 p99=385 max=952 unknown=0 per_s=29909 deposed=26
peers/etcd-peak p50=4414 p99=8947 max=9145 unknown=271177 per_s=2882
607c68a6 latency/4 p50=10.9 p99=19.2 worst_p99=20.2 max=42.3 unknown=0 deposed=0 cores=18.5 stolen=0.1 MB/s=173
peers/postgres-peak p50=718 p99=954 max=988 unknown=30454 per_s=26955
4177454 p50=24.3 p99=336 max=922 unknown=0 per_s=29901 deposed=18
peers/etcd-peak p50=4361 p99=8886 max=9030 unknown=269282 per_s=3072
607c68a6 latency/4 p50=10.9 p99=20.5 worst_p99=21.5 max=50.8 unknown=0 deposed=0 cores=18.8 stolen=0.1 MB/s=175
peers/postgres-peak p50=687 p99=1032 max=1120 unknown=32681 per_s=26732
4177454 p50=25.6 p99=373 max=676 unknown=0 per_s=29961 deposed=30
peers/etcd-peak p50=4373 p99=8943 max=9133 unknown=271143 per_s=2886
```

## The second machine: both releases in turn
```
case p50 p99 worst_p99 max unknown deposed cores stolen MB/s
# 607c68a6
4 13.6 26.9 27.6 66.8 0 0 16.6 1.8 165
7 29.4 59.4 62 205 0 0 21.6 2 307
4:silent 13.4 30.7 33.3 390 0 0 15.9 1.1 163
7:silent 35.3 75.8 186 691 0 0 21.1 2.1 307
4:flood 15.4 47.1 51.2 356 0 1 17.7 0.7 191
7:flood 56.3 1016 1180 2029 0 10 25.6 0 367
13 FAILED to start
quiet 5.12 9.47 0 15.8 0 0 7.6 0 67
# fb04164a
4 8.7 16.3 17.2 78.4 0 0 12.6 0.4 144
7 27.6 860 1016 2053 0 0 19.8 4.2 238
4:silent 20.7 50.7 54.8 109 0 0 13.7 4.6 139
7:silent 41 223 430 561 0 0 19.2 3.8 261
4:flood-carefully 9.09 26.1 26.9 90.8 0 0 13.7 0 149
7:flood-carefully 23.6 219 459 547 0 0 22.2 0.1 299
13 FAILED to start
quiet 4.93 8.32 0 16.7 0 0 7.1 0 56
# 607c68a6
4 11 23 23.6 55.5 0 0 17.1 0.2 175
7 31.7 64 67.6 136 0 0 21.4 2.6 302
4:silent 13.3 27.6 29.4 398 0 0 16 0.8 171
7:silent 26.9 65 69.6 683 0 0 21.6 0.3 337
4:flood 14.3 118 156 398 0 1 18.3 0.5 214
7:flood 58.4 315 434 626 0 3 24.9 0.8 328
sites/far p50=79.9 p99=137 max=176 unknown=0 per_s=29755
capacity/three-doors 12.3 22.8 23.8 41.5 0 0 17.9 0 137
# fb04164a
4 7.93 13.4 13.8 65.9 0 0 11 0 141
7 12.9 25.6 28.2 110 0 0 20.7 0.1 262
4:silent 11.8 33.8 34.8 92.4 0 0 13.6 1.9 142
7:silent 27.4 73.7 96.3 202 0 0 19.5 1.8 258
4:flood-carefully 10.9 27.9 30 87.8 0 0 15.1 1 168
7:flood-carefully 26.9 135 197 361 0 0 23.6 0.1 323
sites/far p50=69.6 p99=113 max=159 unknown=0 per_s=29775
capacity/three-doors 8.13 12.4 12.7 82.7 0 0 9.3 0 117
# 607c68a6
4 10.6 18.9 20 39.9 0 0 17.7 0.1 174
7 37.4 82.9 95.2 252 0 0 20.9 4.1 299
4:silent 16 35.8 38.9 375 0 0 15.6 2.1 163
7:silent 32.8 81.9 97.3 855 0 0 21.4 1.3 323
4:flood 18.9 56.8 79.9 398 0 1 17.5 2.1 166
7:flood 46.1 231 332 739 0 6 25.1 0.1 349
rate/4:60k p50=15.6 p99=44 max=143 unknown=0 per_s=59959 deposed=0 cores=21.2 stolen=0.1
# fb04164a
4 8.06 14.3 14.8 94.3 0 0 11.5 0 143
7 13.1 26.6 27.4 111 0 0 20.5 0.1 256
4:silent 9.09 18.2 18.9 92.8 0 0 12.8 0.3 144
7:silent 28.4 78.8 87 225 0 0 19.8 2.1 256
4:flood-carefully 9.86 24.6 27.1 105 0 0 15.1 0.2 163
7:flood-carefully 25.1 180 250 473 0 1 23.3 0 300
rate/4:75k p50=17.4 p99=55.3 max=207 unknown=0 per_s=74769 deposed=0 cores=22.2 stolen=0
```

## The third machine: fb04164a alone
```
4:silent 10.5 26.9 27.9 116 0 0 13.6 0.9 143
7:silent 18.4 47.6 52.2 184 0 0 19.1 0.1 259
4 8.32 14.7 15.5 82.9 0 0 11.4 0 144
clearing/feed-and-holds p50=8.45 p99=15 max=79.2 unknown=0 per_s=29987 deposed=0 cores=12.7 stolen=0 event_p99=1589
13 FAILED to start
http/latency bench_p50=4.61 bench_p99=7.17 p50=5.4 p99=7.72
http/singles per_s=42332 p99=16.9 unknown=0 retried_per_s=20589 retried_unknown=0
http/feed per_s=415825 p99=61.2 unknown=0 retried_per_s=316892 retried_unknown=0 events_per_s=143830
http/failover ms=8.5
clearing/house rounds=5 suspend_max_ms=32 revoke_max_ms=35 close_window_max_ms=52 load_p99_ms=13.6 load_unknown=0
stores/size entry_bytes=147 stored_bytes=55.6
capacity/gateways p50=8.57 p99=16.9 max=154 unknown=0 per_s=29705 deposed=0 cores=9.7 stolen=0
capacity/few-large p50=12.2 p99=37.4 max=141 unknown=0 per_s=119767 deposed=0 cores=20.6 stolen=0
capacity/payout p50=328 p99=4915 max=4922 unknown=0 per_s=356472 deposed=0 cores=20.1 stolen=0 singles_p99=37.4
sites/lossy p50=186 p99=754 max=1187 unknown=0 per_s=29643
rate/7:45k p50=18.7 p99=59.4 max=253 unknown=0 per_s=44861 deposed=0 cores=23.9 stolen=0
stores/refill lost_mb=1504 refill_mb_s=240 p99_ms=18.2 unknown=0
stores/30MB p50=8.57 p99=14.6 max=93.6 unknown=0 per_s=29987 deposed=0 cores=12 stolen=0 replica_MB=300 first_vote_s=3.64 processes=147
stores/3GB p50=10.2 p99=34.8 max=161 unknown=0 per_s=29977 deposed=0 cores=19.7 stolen=0 replica_MB=356 first_vote_s=3.59 processes=147
capacity/accounts p50=8 p99=13.3 max=97 unknown=0 per_s=29996 deposed=0 cores=9.6 stolen=0 replica_MB=3155 first_vote_s=20.6 processes=141
capacity/overload p50=12452 p99=42992 max=50784 unknown=0 per_s=222097 deposed=9 cores=25.3 stolen=0 surge_per_s=197316 worst_second=152624 clearing_per_s=272367 backlog_s=22.5
rate/4:60k p50=11.8 p99=32 max=124 unknown=0 per_s=59963 deposed=0 cores=19.7 stolen=0.1
4:silent 8.57 14.7 15 85.3 0 0 10.9 0 145
7:silent 13.4 33.3 33.8 114 0 0 18.5 0 261
```

## The summary, beside release 0.1.0
The page on performance had these tables until release 0.4.0. "Now" is fb04164a. Misses are bold, the worst of three runs is in brackets, and † marks runs whose journal was not audited.

### Latency
At peak, through rebuilds. A flood is `flood` for 0.1.0, and now the stronger `flood-carefully` ([attacks](../docs/internals/attacks.md)).

| p99 | 0.1.0 | Now | Ratio | Target |
|---|---|---|---|---|
| 4 seats | 23.0 (26.9) | 14.3 (16.3) | **0.62** | 0.5 |
| One silent | 30.7 (35.8) | 33.8 (50.7) | **1.10** | 0.5 |
| One flooding | 56.8 (118) | 26.1 (27.9) | **0.46** | 0.4 |
| 7 seats | 64.0 (82.9) | 26.6 (860) | 0.42 | 0.5 |
| Two silent | 75.8 (81.9) | 78.8 (223) | **1.04** | 0.5 |
| Two flooding | 315 (1,016) | 180 (219) | **0.57** | 0.25 |

**The host was busy, so these ratios are rough.** It withheld 1 to 4.6 cores in 16 of the 36 runs. Those include all three of 0.1.0 at seven seats, which flatters that ratio, and five of the six with silent seats now.
Two more runs of each silent case on a quieter host, without 0.1.0 beside them, gave 14.7 and 26.9 at four seats, and 33.3 and 47.6 at seven.

| | 0.1.0 | Now | Target |
|---|---|---|---|
| Of all those runs under attack: the worst gateway's p99; the longest wait | 1,180; 2,029 | **459; 561** | 100; 250 |
| Leaders deposed in those 12 runs, honest or not | 22 | **1** | no honest one |
| Leaders deposed at peak with no attacker, in 5 minutes of short runs | | 0 | 0 in 10 minutes |
| p99 at 700 requests a second | 9.5 | **8.3** | ratio 0.5 |
| p50 with 20 ms between seats, without rebuilds | 79.9 | **69.6** | ratio 0.8 |
| p99 at 13 seats | | not measured | ratio 0.35 |

### Capacity
The first three rows are through rebuilds. The highest rates were only bracketed.

| | 0.1.0 | Now | Target |
|---|---|---|---|
| Highest rate with a p99 of 50, at 4 seats | 60,000 has a p99 of 44 | **60,000 has 32, and 75,000 has 55** | 150,000 |
| At 7 seats | | **45,000 has 59** | 90,000 |
| Cores of the whole machine: at peak; at 700 a second | 17.1 (17.7); 7.6 | **11.5 (12.6); 7.1** | ratios 0.6; 0.45 |
| Written to disk at peak, with three doors a seat | 137 MB/s | **117** | ratio 0.45 |
| p99 at 120,000 a second, when 12 gateways send over half | | 37 | 50 |
| p99 with 60,000 gateways of 1,000 members; with 6,000 | | 16.9; 12.4 | 1.5 times |
| 100 million accounts, for 60 s: p99; a replica's memory; a successor's start to its first vote † | | 13.3; 3.2 GB; 21 s | 30; 8 GB; 60 s |
| p99 of single payments beside a payout of 400,000 a second † | | 37, **but the payout gets 330,000** | 100 |
| Offered 400,000 a second for 30 s † | | Settles 197,000 a second, and 153,000 in the worst. Clears in 23 s, at 272,000. Deposes 9 leaders | 90% of [its capacity, about 160,000](overload.md) |
| Peak with 30 ms and 1% loss between seats | | All of it, **p99 754** | p99 700 |

### HTTP and clearing †
The first five rows are of one `keelhold gateway` over plain HTTP, for 4 s, with no other load.

| | Now | Target |
|---|---|---|
| p50 and p99 at 1,000 a second; the same without HTTP | 5.4 and 7.7; 4.6 and 7.2 | 1.2 times |
| Single transfers a second; retried | 42,300; 20,600 | 40,000; none |
| Transfers a second in batches; in retried batches | 416,000; 317,000 | 250,000; 100,000 |
| From a gateway's death to an answer at a running sibling | 8.5 | 1,000 |
| Events a second, catching up on a feed | 144,000 | 100,000 |
| From a payment's answer to the payee's event, p99, at peak through rebuilds, with every member following | **1,589** | 200 |
| p99 in that run, with a tenth of payments as holds; with no feed or holds | 15.0; 14.7 | 10% more |
| At peak with 1,000 members, the slowest of five: a stop order; closing a window | 35; 52 | 1,000 each |

### History †
| | Now | Target |
|---|---|---|
| Bytes that a seat writes in a period for old history | None, which `test_history_size.py` asserts | none |
| With 30 MB and with 3 GB of history, through rebuilds: p99; a replica's memory | **14.6 and 34.8; 300 and 356 MB** | within 10% |
| The same: processes; time to a first vote | 147 and 3.6 s in both | within 10% |
| Bytes stored for an entry of 147 | 55.6 | half |
| Reads of the store among 3 x 10^12 entries, with nothing cached: a receipt; an old verdict | 5; 9, counted in a unit test's sparse tree | 10 |
| An emptied store of 1.5 GB refills, at peak | 240 MB/s | 150 |

### Beside the first version, PostgreSQL and etcd
Each was offered the peak three times, in turn with 0.1.0, on another machine of the same kind. Keelhold ran through rebuilds.
PostgreSQL and etcd ran for 10 s with neither TLS nor signatures, and fell behind. [They promise other things](../docs/internals/benchmarks.md#postgresql-and-etcd).

| | Answers a second | p99 |
|---|---|---|
| Keelhold 0.1.0 | all | 20.0 (20.5) |
| Keelhold's first version, 4177454 | all | 373 (385) |
| PostgreSQL 15, with a synchronous standby | 27,000 (26,700) | 954 (1,032) |
| etcd 3.4, three members | 2,890 (2,880) | 8,943 (8,947) |

### The roofline, and what limits each miss
A hop between two processes takes 35 us, making and checking a signature 21 and 58 us, and a sync by four seats on one disk 0.4 ms (0.8 at p99).
Summed along the shortest path, without witnesses, they give a p99 of 3.4, 5 and 9 ms at 4, 7 and 13 seats. A request needs at least 68 us of processor time, and [takes 155](../docs/internals/cost.md).

| Miss | Limit |
|---|---|
| p99 with no attacker | The shared disk needs [slots of 3 or 4 ms](the-ordering-path.md), and [rebuilds](the-tail-of-rebuilds.md) add to the tail |
| Silent seats | Every other seat is then in each quorum, so any one's wait for a core or a sync delays all |
| Floods | [The careful flood](the-careful-flood.md). Attackers share the machine here, and `exhaust-processors`, which takes its cores, does more harm still |
| Highest rates, cores and the payout | [Processor time](cost-of-a-transfer.md), of which the load generator takes nearly half. At 700 a second nearly all cost is for each block |
| Disk | [Logs and witnesses](large-state.md#who-writes-what), whose every sync writes a whole page |
| Distance and loss | [The delays of a commit](the-ordering-path.md), and [one TCP stream for each lane](lossy-links.md) |
| The feed's delay | [A query that was lost with its replica](followers-through-a-handover.md), which is fixed since |
| 3 GB of history | [Not traced](#two-surprises) |
