# The figures of release 0.4.0: every run

Topic: Checking and measuring

[Performance](../docs/performance.md) sums these up. They are from several virtual machines with 32 AMD EPYC cores. No run was dropped.

## Choices
The final code had about 70 minutes of machine time, and three runs of every row beside 7164d066 would take over three hours. So six cases on one site and three across sites have three alternating runs each, and most others one.
A run across sites takes 100 s with its check. We kept its 60 s, and so made the last of its runs on a second machine, since in a shorter one [the attack's onset sets p99](just-after-doors-fall-silent.md).
Rows that the last changes could not touch were measured earlier, on f5cdb4db. Every seat had the default compilation, in both releases, which saves about ten minutes of building on each machine.

The first version was not run again. Its code has not changed, and its p99 is about 25 times that of either release.

## What the runs show
- **On one site nothing was gained at seven seats.** The work of this release went into storms and distance, and we had timed it mostly across sites. At four seats only the flood got cheaper.
- **Beside two silent seats p99 is worse,** at 33, 49 and 80 ms against 33 to 36. Among the slowest 1%, the way between gateway and door took 8, 15 and 24 ms against 7 to 9. Under the flood it took 16 to 62, and the load generator itself ran up to 33 ms late.
  A guess: each gateway now keeps three doors, so a rebuilt door brings half as many handshakes again, on a machine that has few cores to spare. That was not traced.
- **The longest wait beside two hostile seats of seven is about 820 ms,** in five runs of six, and within 9 ms each time. So it is a timer. Two of a new gateway's timeouts of 400 ms would fit, but we did not see which requests waited. It touches too few to show in any gateway's p99.
- **Across sites the gain is in the flood, and in what lateness adds:** at most 1.02 sends a row, against up to 1.2.
- **Run A no longer collapses, and is not calm either.** From 5 s after the trigger no span of 5 s had a p99 over 720 ms, but one of the last five seconds failed the test. The seats' 8 cores were full, and the relays took 2.3 of them.
- **Run B still collapses.** Its p99 was 1.4 to 3.8 s before the trigger, so it began over capacity. The backlog shrank after the surge, but 1,758 rows were never answered. We did not record their kinds. With 15 cores [a draft did far better](races-and-trials.md#on-real-processes), and we kept the 12 that the target names. 7164d066 did not run beside it.
- **60,000 gateways with a period of 20 s collapse too,** with a p50 of 10 s and 5,318 rows unanswered. The check found every answer that was given true. 7164d066 did not run beside it, and had a p99 of 25 s on another machine. [A patch](alternatives/gentler-rebuilds-for-many-gateways.patch) for this case was not measured.
- **Thirteen seats overload the machine in both releases.** We had taken that for [a regression](slots-that-follow-the-load.md#a-busy-cluster), from single runs. Two pairs gave ratios of 1.05 and 0.41, so neither a loss nor a gain is shown.
- **3 GB of history cost 12% of p99 and 1.4 cores,** in one run. [Last time](figures-of-the-second-release.md#two-surprises) it was 138% and 8 cores. The target is for the worst of five, so one run does not settle it.

## What went wrong
- **The first runs of `bench/payments.py` were lost,** since the machine lacked a package that the Python client needs. It was the one script that we had not rehearsed.
- **`bench/across_sites.py` could not run spare seats by itself.** It deployed without the stand-ins for their compilations. Beyond seven seats it also waited two minutes for doors that `up` had not made. A rehearsal found both, and they are fixed.
- **`bench/trial.py` always ran ledger version 2.** It now takes `--ledger-version`.

## Both releases in turn
Each line is a case of `bench/measure.py --list`, after `o:` for 7164d066 or `n:` for this release at ledger version 3. They are in the order in which they ran. [The page on benchmarks](../docs/internals/benchmarks.md) explains most names. The others:

| Name | Meaning |
|---|---|
| `by` | Cores of the load generator, honest replicas, the other honest processes and hostile seats, from the generator's start |
| `slow` | The two longest stages among the slowest 1%, with their mean ms |
| `st`, `unk`, `views`, `v` | Cores withheld, requests unanswered, changes of view with the one at the founding, and the ledger's version |
| `p99s`, `maxs` | p99 and the longest wait, for each 5 s |
| `cores`, across sites | Of gateways, their handshakes, doors, their handshakes, replicas, vaults, relays, the seats' other processes, and what none of those accounts for |
| `RC=1`, across sites | The last 5 s were not calm, or a request was unanswered. The check passed |

The last figure is the whole run's time.

### The first machine: 9afae067
```
o:4 p50=8.32 p99=14.1 worst_p99=14.8 max=84.5 unknown=0 deposed=0 cores=16.2 stolen=0 MB/s=154 by=4.7,3.7,5.2,0 slow=gateway_network:3,door_queue:3 30s
n:4 p50=8.45 p99=13.7 worst_p99=14.8 max=62 unknown=0 deposed=0 cores=16 stolen=0 MB/s=153 by=4.7,3.9,5.2,0 slow=gateway_network:4,door_queue:3 31s
o:7 p50=13.4 p99=26.9 worst_p99=28.7 max=101 unknown=0 deposed=0 cores=22.6 stolen=0.1 MB/s=271 by=5,6.8,7.1,0 slow=gateway_network:6,door_queue:4 32s
n:7 p50=14.2 p99=30.2 worst_p99=32.8 max=81.9 unknown=0 deposed=0 cores=23.2 stolen=0.1 MB/s=265 by=5.5,6.5,7.8,0 slow=gateway_network:10,door_queue:4 33s
o:4:silent p50=8.83 p99=16.3 worst_p99=16.6 max=104 unknown=0 deposed=0 cores=16.4 stolen=0 MB/s=153 by=5,3,4.8,1.2 slow=gateway_network:4,door_queue:3 31s
n:4:silent p50=8.96 p99=15.9 worst_p99=16.6 max=77 unknown=0 deposed=0 cores=15.2 stolen=0 MB/s=154 by=4.5,3,4.4,1.2 slow=gateway_network:3,door_queue:3 31s
o:7:silent p50=14 p99=33.3 worst_p99=34.8 max=119 unknown=0 deposed=0 cores=22 stolen=0 MB/s=275 by=5.1,4.8,6,2.3 slow=gateway_network:8,lock:7 33s
n:7:silent p50=15.6 p99=79.9 worst_p99=114 max=823 unknown=0 deposed=0 cores=22.9 stolen=0.1 MB/s=271 by=5.4,4.8,6.4,2.6 slow=gateway_network:24,lock:14 34s
o:4:flood-carefully p50=9.6 p99=23 worst_p99=24.1 max=91 unknown=0 deposed=0 cores=19 stolen=0.1 MB/s=173 by=5.2,3.9,5.4,1.9 slow=gateway_network:5,lock:4 32s
n:4:flood-carefully p50=8.83 p99=15 worst_p99=15.1 max=88 unknown=0 deposed=0 cores=17 stolen=0 MB/s=147 by=4.8,3.3,4.7,1.8 slow=gateway_network:3,door_queue:3 31s
o:7:flood-carefully p50=20.7 p99=110 worst_p99=156 max=307 unknown=0 deposed=1 cores=25.3 stolen=0 MB/s=329 by=4.7,6,6.4,3.5 slow=gateway_network:44,propose:23 37s
n:7:flood-carefully p50=16.9 p99=93.2 worst_p99=143 max=819 unknown=0 deposed=0 cores=25.1 stolen=0 MB/s=268 by=5.4,5.3,6.7,3.9 slow=gateway_network:62,bench_lag:33 35s
o:sites/silent p50=111 p99=193 max=822 unk=0 sends=1.039 msgs=1.039 dials=22001 calm=0 views=0 st=0.01 v=2 floor=[65.0, 80.0] p99s=236,443,185,137,172,161,157,186,160,175,197,185 cores=4,0.4,2.7,0.4,6.5,1.7,3.6,1.2,1.9 91s
n:sites/silent p50=110 p99=164 max=663 unk=0 sends=1.009 msgs=1.015 dials=19527 calm=0 views=1 st=0.01 v=3 floor=[65.0, 80.0] p99s=124,380,183,156,126,149,151,128,156,137,160,125 cores=3.8,0.3,2.4,0.3,5.3,1.5,3.4,1,2.1 92s
o:sites/flood-carefully p50=158 p99=598 max=1718 unk=0 sends=1.099 msgs=1.099 dials=65206 calm=15 views=2 st=0.03 v=2 floor=[65.0, 80.0] p99s=217,432,276,806,682,298,478,703,418,504,677,342 cores=4.1,0.8,2.7,0.9,7.2,2.4,3.8,1,1.6 92s
n:sites/flood-carefully p50=109 p99=287 max=1038 unk=0 sends=1.015 msgs=1.027 dials=38205 calm=0 views=0 st=0.01 v=3 floor=[65.0, 80.0] p99s=123,443,364,144,274,223,205,199,153,171,164,140 cores=4,0.4,2.7,0.5,6.6,2.1,3.6,1,2 94s
o:sites/across p50=94 p99=170 max=579 unk=0 sends=1.029 msgs=1.029 dials=12630 calm=0 views=0 st=0.01 v=2 floor=[60.0, 75.0] p99s=253,129,136,118,130,128,139,141,153,142,145,229 cores=4.1,0.3,3,0.3,6.8,1.6,3.7,1.2,1.7 89s
n:sites/across p50=90 p99=127 max=331 unk=0 sends=0.995 msgs=0.995 dials=16679 calm=0 views=0 st=0.04 v=3 floor=[60.0, 75.0] p99s=123,132,131,128,114,157,115,126,124,131,153,138 cores=3.9,0.3,2.6,0.3,5.8,1.5,3.6,1,1.8 90s
o:4 p50=8.45 p99=14.2 worst_p99=14.6 max=74.2 unknown=0 deposed=0 cores=16.4 stolen=0.1 MB/s=154 by=4.8,3.8,5.4,0 slow=gateway_network:3,door_queue:3 31s
n:4 p50=8.57 p99=14.2 worst_p99=14.5 max=58.6 unknown=0 deposed=0 cores=16.1 stolen=0 MB/s=154 by=4.8,3.9,5.2,0 slow=gateway_network:3,door_queue:3 31s
o:7 p50=13.3 p99=30.7 worst_p99=31 max=110 unknown=0 deposed=0 cores=22.6 stolen=0.1 MB/s=275 by=5,6.8,7.1,0 slow=gateway_network:7,lock_sync:5 33s
n:7 p50=13.4 p99=29.2 worst_p99=30 max=83.7 unknown=0 deposed=0 cores=22.8 stolen=0 MB/s=269 by=5.4,6.3,7.6,0 slow=gateway_network:8,door_queue:4 33s
o:4:silent p50=8.96 p99=16 worst_p99=16.3 max=82.7 unknown=0 deposed=0 cores=16.6 stolen=0 MB/s=156 by=5.1,3,4.8,1.2 slow=gateway_network:3,door_queue:3 31s
n:4:silent p50=9.21 p99=16.9 worst_p99=17.4 max=83.1 unknown=0 deposed=0 cores=15.6 stolen=0 MB/s=153 by=4.6,3,4.5,1.2 slow=gateway_network:4,door_queue:2 31s
o:7:silent p50=14.5 p99=36.4 worst_p99=37.4 max=142 unknown=0 deposed=0 cores=22.4 stolen=0 MB/s=273 by=5.3,4.8,6.1,2.4 slow=lock:7,gateway_network:7 33s
n:7:silent p50=14.8 p99=48.6 worst_p99=51.2 max=822 unknown=0 deposed=0 cores=22.7 stolen=0 MB/s=269 by=5.5,4.6,6.2,2.5 slow=gateway_network:15,decide:8 34s
o:4:flood-carefully p50=9.09 p99=21.2 worst_p99=22.5 max=85.5 unknown=0 deposed=0 cores=18.6 stolen=0 MB/s=178 by=4.9,3.6,5.2,1.7 slow=gateway_network:3,propose:3 31s
n:4:flood-carefully p50=8.83 p99=15.5 worst_p99=16.1 max=75.7 unknown=0 deposed=0 cores=17.2 stolen=0 MB/s=157 by=4.8,3.4,4.7,1.7 slow=gateway_network:3,door_queue:3 31s
o:7:flood-carefully p50=19.7 p99=72.7 worst_p99=87 max=216 unknown=0 deposed=0 cores=25.2 stolen=0 MB/s=315 by=5,6,6.9,3.6 slow=gateway_network:17,propose:13 35s
n:7:flood-carefully p50=17.7 p99=106 worst_p99=176 max=289 unknown=0 deposed=0 cores=25.3 stolen=0 MB/s=268 by=5.1,5.3,6.6,3.8 slow=gateway_network:51,bench_lag:26 37s
o:4 p50=8.32 p99=14.1 worst_p99=14.5 max=70.6 unknown=0 deposed=0 cores=16.2 stolen=0 MB/s=155 by=4.7,3.7,5.3,0 slow=gateway_network:3,door_queue:3 30s
n:4 p50=8.32 p99=15.1 worst_p99=15.5 max=67.4 unknown=0 deposed=0 cores=15.6 stolen=0 MB/s=155 by=4.6,3.7,5.1,0 slow=gateway_network:3,door_queue:3 31s
o:7 p50=12.8 p99=26.9 worst_p99=27.6 max=135 unknown=0 deposed=0 cores=22.3 stolen=0 MB/s=277 by=4.9,6.5,7,0 slow=gateway_network:6,decide:3 32s
n:7 p50=12.9 p99=27.4 worst_p99=29.4 max=79.1 unknown=0 deposed=0 cores=22.7 stolen=0 MB/s=271 by=5.4,6.2,7.4,0 slow=gateway_network:7,door_queue:4 33s
o:4:silent p50=8.57 p99=15.5 worst_p99=15.7 max=83.7 unknown=0 deposed=0 cores=15.8 stolen=0 MB/s=156 by=4.8,2.8,4.6,1.1 slow=gateway_network:3,door_queue:3 31s
n:4:silent p50=8.96 p99=16.3 worst_p99=16.4 max=90.5 unknown=0 deposed=0 cores=15 stolen=0 MB/s=153 by=4.5,2.9,4.3,1.1 slow=gateway_network:3,door_queue:3 31s
o:7:silent p50=13.6 p99=35.3 worst_p99=36.9 max=165 unknown=0 deposed=0 cores=21.7 stolen=0 MB/s=268 by=4.6,4.3,5.7,2.1 slow=gateway_network:9,lock:8 35s
n:7:silent p50=14.3 p99=33.3 worst_p99=33.3 max=820 unknown=0 deposed=0 cores=22.4 stolen=0 MB/s=268 by=5,4.7,6.2,2.4 slow=gateway_network:8,gateway_retry:4 34s
o:4:flood-carefully p50=8.96 p99=18.7 worst_p99=18.9 max=95.2 unknown=0 deposed=0 cores=18.5 stolen=0 MB/s=179 by=4.9,3.7,5.1,1.8 slow=gateway_network:3,lock_sync:3 32s
n:4:flood-carefully p50=8.96 p99=17.4 worst_p99=18.2 max=70.6 unknown=0 deposed=0 cores=18.7 stolen=0 MB/s=159 by=5.1,3.4,5.1,1.9 slow=gateway_network:4,lock_sync:2 31s
o:7:flood-carefully p50=18.7 p99=95.2 worst_p99=128 max=221 unknown=0 deposed=0 cores=25.2 stolen=0 MB/s=327 by=5,6.2,6.7,3.6 slow=gateway_network:23,propose:15 34s
n:7:flood-carefully p50=15.6 p99=46.1 worst_p99=50.2 max=828 unknown=0 deposed=0 cores=24.7 stolen=0 MB/s=271 by=5.2,5.4,6.6,3.8 slow=gateway_network:16,bench_lag:6 35s
o:sites/silent p50=111 p99=193 max=999 unk=0 sends=1.04 msgs=1.04 dials=22090 calm=0 views=0 st=0.02 v=2 floor=[65.0, 80.0] p99s=232,471,168,151,164,158,195,194,197,187,179,155 cores=4,0.4,2.6,0.4,6.2,1.7,3.5,1.2,2 91s
n:sites/silent p50=111 p99=180 max=796 unk=0 sends=1.009 msgs=1.016 dials=19625 calm=0 views=1 st=0.05 v=3 floor=[65.0, 80.0] p99s=186,397,152,194,141,166,178,140,156,177,175,148 cores=4,0.3,2.5,0.3,5.5,1.6,3.5,1,1.9 92s
o:sites/flood-carefully p50=238 p99=2982 max=10679 unk=0 sends=1.196 msgs=1.196 dials=98231 calm=None views=9 st=0.46 v=2 floor=[65.0, 80.0] p99s=307,614,975,1525,550,295,422,569,4392,4803,3837,2894 cores=4.1,1.2,2.7,1.4,6.7,2.4,4,0.9,1.2 99s RC=1
n:sites/flood-carefully p50=119 p99=406 max=1430 unk=0 sends=1.019 msgs=1.033 dials=43364 calm=0 views=0 st=0.05 v=3 floor=[65.0, 80.0] p99s=164,499,555,243,297,283,281,224,226,216,195,268 cores=4.1,0.5,2.8,0.5,6.5,2.3,3.7,1,1.8 94s
o:sites/across p50=96 p99=156 max=475 unk=0 sends=1.026 msgs=1.026 dials=12039 calm=0 views=0 st=0.02 v=2 floor=[60.0, 75.0] p99s=204,140,133,126,134,142,134,149,140,151,150,156 cores=4.1,0.2,3,0.3,6.8,1.6,3.7,1.2,1.6 90s
```

### The second machine: 7a41ece9
`7:slow-leader:leader` and `7:flood-steadily` are cases of `bench/latency.py`, with the flags of the other cases at seven seats. Time ran out before second runs of A, B and the batches, and before `equivocate`.
```
n:sites/storm p50=319 p99=885 max=2517 unk=0 sends=1.052 msgs=1.095 dials=143 calm=None views=1 st=0 v=3 floor=[65.0, 80.0] p99s=1118,865,302,465,1449,557,443,359,434,607,628,720 cores=2,0,1.2,0,2.4,0.8,2.3,0.6,0.4 105s RC=1
n:sites/history-storm p50=3375 p99=22020 max=69940 unk=1758 sends=1.069 msgs=1.799 dials=5942 calm=None views=1 st=0 v=3 floor=[65.0, 80.0] p99s=3752,3586,1883,1390,30154,31968,31797,29561,23276,19243,14654,10371 cores=1.9,0.1,1.2,0.1,2.3,1,2.5,0.5,0.5 138s RC=1
o:13 p50=64.5 p99=426 worst_p99=786 max=1089 unknown=0 deposed=0 cores=27.9 stolen=0.1 MB/s=469 by=4.2,14.8,4.8,0 slow=bench_lag:213,gateway_network:154 46s
n:13 p50=49.2 p99=446 worst_p99=508 max=1110 unknown=0 deposed=0 cores=27.1 stolen=0 MB/s=381 by=5.6,13.6,4.2,0 slow=gateway_network:211,bench_lag:193 50s
n:sites/lost-6 p50=61 p99=133 max=461 unk=0 sends=1.022 msgs=1.034 dials=5374 calm=0 views=2 st=0.01 v=3 floor=[25.0, 60.0] p99s=79,93,98,255,102,102 maxs=101,123,459,461,187,185 cores=3.9,0.3,2.5,0.3,5,0.8,2.8,0.9,1.7 59s
n:sites/lost-9 p50=97 p99=688 max=1401 unk=0 sends=1.038 msgs=1.063 dials=6689 calm=1 views=3 st=0.03 v=3 floor=[25.0, 60.0] p99s=175,182,166,987,152,146 maxs=286,241,309,1401,368,453 cores=4,0.3,2.5,0.4,5.8,1.3,3.4,1.1,1.7 64s
n:sites/stalls p50=112 p99=217 max=844 unk=0 sends=1.011 msgs=1.02 dials=19839 calm=0 views=1 st=0.01 v=3 floor=[65.0, 80.0] p99s=146,398,225,195,215,189,208,193,220,204,209,215 cores=3.9,0.3,2.4,0.3,5.3,1.6,3.4,1,2.1 92s
n:sites/stalls-nine p50=133 p99=365 max=1736 unk=0 sends=1.017 msgs=1.034 dials=28085 calm=1 views=1 st=0.04 v=3 floor=[65.0, 80.0] p99s=234,1043,232,280,230,258,276,302,269,222,234,262 cores=3.6,0.3,2.6,0.5,6.5,1.9,4,1.2,2.3 98s
n:stores/30MB p50=8.57 p99=14.6 max=57.5 unknown=0 per_s=29985 deposed=0 cores=16.5 stolen=0 replica_MB=283 first_vote_s=3.41 processes=147 by=4.8,4,5.4,0 slow=gateway_network:3,door_queue:3 26s
n:stores/3GB p50=8.7 p99=16.3 max=78.4 unknown=0 per_s=29987 deposed=0 cores=17.9 stolen=0 replica_MB=284 first_vote_s=3.67 processes=147 by=4.8,4.2,6.3,0 slow=gateway_network:4,door_queue:2 31s
o:capacity/batches p50=455 p99=5177 max=5357 unknown=0 per_s=558725 deposed=1 cores=21.9 stolen=0 by=0.7,7.6,9.2,0 slow=gateway_queue:5157,door_queue:102 11s
n:capacity/batches p50=188 p99=4063 max=4175 unknown=0 per_s=633903 deposed=1 cores=25 stolen=0 by=0.7,8.3,10,0 slow=gateway_queue:3663,door_queue:397 10s
n:clearing/feed p50=8.45 p99=14.2 max=48.3 unknown=0 per_s=29988 deposed=0 cores=17 stolen=0 event_p99=123 by=5,4.1,5.4,0 slow=gateway_network:3,door_queue:2 30s
o:quiet p50=5.31 p99=8.19 worst_p99=0 max=12.1 unknown=0 deposed=0 cores=8 stolen=0 MB/s=81 by=1.3,2.9,2.8,0 slow=propose:2,gateway_network:1 28s
n:quiet p50=6.33 p99=10.1 worst_p99=0 max=13.8 unknown=0 deposed=0 cores=6.9 stolen=0 MB/s=56 by=1.3,2.4,2.5,0 slow=acknowledge:3,propose:2 28s
o:rate/4:75k p50=19.5 p99=68.6 max=240 unknown=0 per_s=74752 deposed=0 cores=25.6 stolen=0.1 by=7.6,6.1,8.2,0 slow=gateway_network:35,bench_lag:16 35s
n:rate/4:75k p50=18.2 p99=62.5 max=181 unknown=0 per_s=74879 deposed=0 cores=25.1 stolen=0.1 by=7.7,5.7,8.2,0 slow=gateway_network:31,bench_lag:11 34s
o:rate/7:45k p50=21.5 p99=91.1 max=272 unknown=0 per_s=44929 deposed=0 cores=25.7 stolen=0 by=5.9,8,8.2,0 slow=gateway_network:50,bench_lag:22 34s
n:rate/7:45k p50=24.3 p99=62.5 max=160 unknown=0 per_s=44940 deposed=0 cores=24.2 stolen=0.1 by=6.4,6.3,8,0 slow=gateway_network:27,door_queue:9 35s
n:capacity/gateways-rebuilt p50=10355 p99=40894 worst_p99=49283 max=49337 unknown=5318 deposed=0 cores=30.8 stolen=0.2 MB/s=66 by=10.7,5.3,12,0 slow=gateway_retry:27494,gateway_queue:12510 107s
n:sites/across p50=99 p99=156 max=330 unk=0 sends=0.995 msgs=0.995 dials=16100 calm=0 views=0 st=0.3 v=3 floor=[60.0, 75.0] p99s=135,132,145,133,126,149,172,152,166,154,175,146 cores=4.1,0.3,2.8,0.3,5.9,1.7,3.7,1,1.4 91s
o:sites/across p50=97 p99=193 max=913 unk=0 sends=1.034 msgs=1.034 dials=13358 calm=0 views=0 st=0.02 v=2 floor=[60.0, 75.0] p99s=327,141,164,124,138,159,139,136,167,141,144,137 cores=4,0.3,2.9,0.4,6.5,1.6,3.7,1.1,1.7 89s
n:sites/across p50=89 p99=124 max=291 unk=0 sends=0.995 msgs=0.995 dials=16355 calm=0 views=0 st=0.01 v=3 floor=[60.0, 75.0] p99s=125,122,125,125,109,152,118,117,123,115,131,133 cores=3.7,0.3,2.5,0.3,5.5,1.5,3.5,1,2 90s
o:sites/silent p50=113 p99=215 max=1081 unk=0 sends=1.043 msgs=1.043 dials=22388 calm=0 views=0 st=0.03 v=2 floor=[65.0, 80.0] p99s=308,429,169,165,158,172,162,198,179,283,179,154 cores=4,0.4,2.7,0.4,6.4,1.8,3.6,1.2,1.9 91s
n:sites/silent p50=111 p99=174 max=674 unk=0 sends=1.009 msgs=1.016 dials=19704 calm=0 views=1 st=0.02 v=3 floor=[65.0, 80.0] p99s=150,390,177,196,131,178,152,136,149,156,186,138 cores=3.8,0.3,2.4,0.3,5.4,1.6,3.4,1,2 93s
o:sites/flood-carefully p50=143 p99=664 max=3151 unk=0 sends=1.09 msgs=1.09 dials=52483 calm=6 views=5 st=0.02 v=2 floor=[65.0, 80.0] p99s=192,815,891,270,247,233,411,300,255,285,289,311 cores=4,0.6,2.7,0.7,7.1,2.2,3.7,1,1.8 93s
n:sites/flood-carefully p50=111 p99=328 max=1026 unk=0 sends=1.018 msgs=1.031 dials=42079 calm=0 views=0 st=0.02 v=3 floor=[65.0, 80.0] p99s=139,383,161,483,299,160,187,211,194,251,156,171 cores=4,0.5,2.7,0.5,6.4,2.2,3.7,1,1.9 95s
n:sites/lost-8 p50=84 p99=381 max=1427 unk=0 sends=1.026 msgs=1.046 dials=6334 calm=0 views=2 st=0.01 v=3 floor=[60.0, 75.0] p99s=142,138,128,729,107,113 maxs=194,198,201,1427,550,514 cores=4,0.4,2.8,0.4,6,1.2,3.7,1.2,2.1 63s
n:rate/4:60k p50=11 p99=28.9 max=103 unknown=0 per_s=59960 deposed=0 cores=23 stolen=0 by=6.8,5.2,7.2,0 slow=gateway_network:9,execute:4 32s
n:7:slow-leader:leader p50=23.8 p99=41.5 worst_p99=44 max=90.7 unknown=0 deposed=0 cores=23.5 stolen=0 MB/s=266 by=5.3,4.8,5.7,3.7 slow=propose:11,door_queue:9 35s
n:7:flood-steadily p50=35.3 p99=117 worst_p99=121 max=863 unknown=0 deposed=0 cores=26.4 stolen=0 MB/s=276 by=5,6.4,6.2,4.8 slow=lock:58,gateway_network:13 38s
o:sites/storm p50=1704 p99=5702 max=31176 unk=0 sends=1.264 msgs=1.264 dials=48772 calm=None views=4 st=0 v=2 floor=[65.0, 80.0] p99s=3677,3373,1798,6509,9263,5878,5487,4632,4477,4642,5978,5075 cores=1.8,0.9,0.9,1,2,0.8,2.4,0.5,0.5 106s RC=1
o:13 p50=86 p99=1786 worst_p99=2195 max=3102 unknown=0 deposed=1 cores=28.8 stolen=0.2 MB/s=452 by=4.9,15.3,4.7,0 slow=bench_lag:600,gateway_queue:529 47s
n:13 p50=71.7 p99=729 worst_p99=1081 max=1428 unknown=0 deposed=0 cores=27.5 stolen=0.2 MB/s=380 by=5.6,13.5,4.1,0 slow=bench_lag:419,gateway_network:264 53s
```

`bench/payments.py --rounds 2 --count 100` ran once, first. Every call was answered, and rightly.

| One call at a time: p50, and the longest (p99 for HTTP), in ms | HTTP | Python | TypeScript | Command |
|---|---|---|---|---|
| Transfer | 3.52, 5.14 | 4.1, 10.4 | 4.6, 18.2 | 23.2, 29.4 |
| Payment | 4.1, 5.83 | 4.6, 8.0 | 5.2, 22.0 | 32.3, 43.1 |
| Offer | 107, 208 | 107, 212 | 108, 210 | 152, 251 |

| 3,000 a second beside 27,000 plain transfers, in two rounds | p50 | p99 | The others' p99 |
|---|---|---|---|
| Transfers | 9.79, 9.16 | 15.8, 13.5 | 14.8, 13.1 |
| Payments | 9.40, 9.14 | 13.9, 13.3 | 13.1, 12.5 |
| Offers | 211, 223 | 319, 334 | 13.3, 13.6 |

## Members: f5cdb4db
`bench/files.py`, three runs. The host withheld next to nothing.

| | Seconds | Seconds of CPU | MB |
|---|---|---|---|
| A NACHA file of a million entries | 11.42, 11.07, 11.11 | 6.01, 5.50, 5.80 | 344 |
| 1,000 more in NACHA, with stored keys | 0.07, 0.07, 0.07 | 0.03 | 16 |
| In CSV | 0.04, 0.04, 0.04 | 0.02 | 15 |
| In NACHA, with no stored keys | 3.97, 3.90, 4.06 | 0.57, 0.54, 0.58 | 16 |
| In CSV | 3.89, 3.64, 3.59 | 0.67, 0.61, 0.58 | 15 |
| The large file again | 22.74, 27.09, 24.49 | 5.38, 5.24, 5.58 | 344 |
| The export of six sevenths of it | 6.01, 4.92, 5.31 | 4.83, 4.34, 4.36 | 442 |

Sending the large file again takes twice as long as paying it. That was not traced.

`bench/searches.py`, one run, while the host withheld 0.2 cores. The index took in 10 million events at 164,878 a second, for 2.8 us and 48 bytes each. Statements were exported at 36,676 lines a second as CSV, and 33,035 as camt.053.

| ms | p50 | p99 | Longest |
|---|---|---|---|
| Finding one over HTTP, 300 times | 23.2 | 32.6 | 35.3 |
| By the command, 30 times | 68.5 | | 180.7 |
| A past balance of the busy account, likewise | 23.6 | | 28.0 |
| 1,000 lines of it | 65.5 | | 85.8 |
| A quiet account's statement | 56.8 | | 66.6 |
| 3,000 transfers a second without an index | 7.09, 6.92, 7.04 | 10.29, 10.03, 9.79 | |
| With one | 7.27, 6.82, 6.84 | 10.38, 10.47, 10.36 | |

## The slowest leader, simulated: f5cdb4db
`keelhold-national --attack slow --hostile 0,1 --first-site SITE --hold MS --seconds 5`, with p99 in ms. A leader that loses its place costs more in these 5 s than one that keeps it, but only once.

| Site | The same seats silent | Kept its place: how late, and p99 | Lost it | So it adds |
|---|---|---|---|---|
| 0 | 75.0 | 35: 117.4 | 37: 131.6; 38: 131.9; 39: 137.5; 40: 136.5; 45: 140.0 | 42 |
| 2 | 83.6 | 42: 122.2; 46: 123.7 | 48: 149.3; 50: 155.9 | 40 |

## PostgreSQL and etcd
`peers/postgres-peak` and `peers/etcd-peak` ran in turn on a machine of their own, whose host withheld up to 0.2 cores. PostgreSQL was slower than [last time](figures-of-the-second-release.md#the-first-machine-the-first-version-postgresql-and-etcd), with the same script.

| | Answers a second | p50 | p99 | Longest | Unanswered of 300,000 |
|---|---|---|---|---|---|
| PostgreSQL | 22,942; 24,867; 25,282 | 1,402; 798; 816 | 2,250; 1,637; 1,522 | 2,327; 1,732; 1,636 | 70,577; 51,327; 47,185 |
| etcd | 2,856; 2,843; 2,942 | 4,481; 4,469; 4,430 | 8,958; 8,965; 8,935 | 9,221; 9,264; 9,134 | 271,440; 271,567; 270,580 |
