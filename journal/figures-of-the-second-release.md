# The figures of release 0.2.0: every run

Topic: Checking and measuring

[Performance](../docs/performance.md) sums these up. They are from three virtual machines with 32 AMD EPYC cores. No run was dropped. Each line is `bench/measure.py CASE --runs 1`.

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
