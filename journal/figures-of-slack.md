# Figures of slack

Topic: Checking and measuring

**The question.** Did the work on a replica's slack reach its targets? **A restart and a lone successor meet their "must", and p99 with no attacker is no worse. The other rows miss it, and no goal is met.**

*Old* is ca247afa, which is 0.4.0 (fe86f21e) with the replica's benchmark added. *New* is f9c2e4b9, which still had [a price for repeats](bugs/r2951-a-stalled-successor-never-finishes.md).
They ran alternately, old first, three times each with no warm-up, on a virtual machine that ran nothing else: 32 AMD EPYC cores (family 25), 128 GiB and one disk.
Both were built with clang 19 alone, and the other three compilations were copies of that one. So these figures say nothing of GCC's.

## Results
Runs are in their order, and all are given. A ratio is the new median over the old.

| | Old | New | Medians | Ratio | Must | Goal |
|---|---|---|---|---|---|---|
| A replica's highest rate, in thousands a second | 271; 309; 307 | 550; 550; 487 | 307; 550 | x1.79 | x1.8: missed, within the noise | x3: missed |
| With answers 5 s late | 239; 254; 225 | 473; 477; 468 | 239; 473 | x1.98 | x2.2: missed | x4.5: missed |
| Late, at half speed | 87; 103; 99 | 157; 170; 157 | 99; 157 | x1.60 | x2: missed | x4: missed |
| A restart, in s | 24.3; 23.7; 24.0 | 7.7; 7.1; 7.5 | 24.0; 7.5 | x0.31 | x0.4: **met** | x0.25: missed |
| A successor, in s | 50.3; 42.9; 46.0 | 12.3; 12.2; 13.8 | 46.0; 12.3 | x0.27 | x0.5: **met** | x0.25: missed |
| A rebuild in a whole cluster, in s | 24.3; 29.0; 32.1 | 17.0; 14.7; 18.3 | 29.0; 17.0 | x0.59 | x0.5: missed | x0.25: missed |
| The voting thread, % of a core | 38.2; 45.0; 46.6 | 37.6; 38.3; 41.3 | 45.0; 38.3 | x0.85 | x0.8: missed | x0.5: missed |
| p99 at peak, in ms: no attacker | 28; 49; 59 | 38; 28; 60 | 49; 38 | x0.78 | No worse: **met**, within the noise | 13 ms: missed |
| Two silent | 43; 59; 164 | 410; 56; 180 | 59; 180 | x3.03 | No worse than 7164d066: not shown | 1.2 times no attacker: missed |
| `flood-carefully` | 158; 59; 516 | 95; 55; 215 | 158; 95 | x0.60 | x0.5: missed | The same: missed |
| `flood-steadily` | 156; 176; 365 | 113; 91; 124 | 176; 113 | x0.64 | x0.5: missed | The same: missed |

The new median lies inside the old range for the voting thread, for no attacker and for `flood-carefully`, so those gains are not established.
7164d066 was not run. Beside silent seats it had 43 and 31 ms on two other machines, and even the best new run is above both.

## What the host withheld
Cores, as the mean over a run, from `steal` in `/proc/stat`.

| | Old | New |
|---|---|---|
| The first five rows | 0; 0; 0 | 0; 0; 0 |
| The whole cluster | 0.01; 0.47; 1.19 | 0.21; 0.12; 0.98 |
| The voting thread | 0.01; 0.50; 0.61 | 0.03; 0.01; 0.20 |
| No attacker | 0.03; 0.18; 0.39 | 0.18; 0.02; 0.21 |
| Two silent | 0.02; 0.02; 1.52 | 2.52; 0.02; 0.46 |
| `flood-carefully` | 0.01; 0.03; 2.36 | 0.49; 0.02; 0.07 |
| `flood-steadily` | 0.03; 0.01; 0.32 | 0.02; 0.01; 0.19 |

- **The latencies mostly follow this table,** since seven seats nearly fill the machine. In the runs of 410, 180 and 516 ms, the slowest 1% waited longest for the load generator itself (`bench_lag`). The new 215 under `flood-carefully` had little withheld, and is not explained.
- **With at most 0.03 withheld,** old against new: no attacker 28 against 28; silent 43 and 59 against 56; `flood-carefully` 158 and 59 against 55; `flood-steadily` 156 and 176 against 113 and 91.
- **The voting thread's gain may be the host's doing.** With at most 0.03 withheld it took 38.2% before, and 37.6 and 38.3% after.

## More from the same runs
| | Old | New |
|---|---|---|
| The executor's processor time for one interval, in s: prompt | 11.1; 8.1; 7.7 | 5.3; 5.2; 6.1 |
| Late | 13.8; 13.1; 14.5 | 6.4; 6.2; 6.3 |
| Late over prompt, of the medians | 1.72 | 1.20 |
| A restart's processor time, in s | 24.3; 23.6; 23.8 | 26.3; 25.1; 25.8 |
| A successor, until its checkpoint is installed, in s | 19.8; 18.7; 19.9 | 3.4; 3.2; 3.8 |
| Whole cluster: fetch and install, in s | 13.6; 14.5; 15.7 | 4.7; 4.1; 5.5 |
| Replay and drain, in s | 10.3; 14.1; 15.9 | 11.9; 10.0; 12.3 |
| p99 meanwhile, in ms | 24; 45; 77 | 44; 30; 63 |
| The voting thread's wake-ups a second | 2,357; 2,305; 2,269 | 1,688; 1,715; 1,663 |
| The whole replica in those runs, % of a core | 127; 143; 149 | 126; 127; 139 |

In a whole cluster the fetch takes a third of the time, but the replay hardly less. It is now 70% of the rebuild, and is what stands in the way.

| At peak: p50 (the longest wait), in ms | Old | New |
|---|---|---|
| No attacker | 13 (70); 19 (150); 22 (184) | 16 (95); 14 (116); 21 (243) |
| Two silent | 15 (822); 17 (840); 36 (848) | 54 (919); 16 (167); 29 (804) |
| `flood-carefully` | 16 (820); 19 (825); 60 (1,183) | 30 (286); 18 (126); 25 (513) |
| `flood-steadily` | 39 (996); 38 (846); 68 (911) | 43 (284); 25 (219); 44 (374) |

The view changed in four of the old code's six runs under a flood, and in none of the new code's runs at peak.

## Commands
The replica's benchmark has 100 million accounts. Each build prepared a folder in `/dev/shm`. Both voters read the old one, at ledger version 3, so that their digests can be compared.
Elsewhere each build had its default: in the replica's other rows and the whole cluster, version 3 for the old and 4 for the new.

    bench/replica/run.py prepare FOLDER PROGRAM
    bench/replica/run.py voter OLD_FOLDER PROGRAM --rounds 1 --rate=0 --answer-lag=5 --half-speed --cores 0-5
    bench/replica/run.py voter OLD_FOLDER PROGRAM --rounds 1 --rate=0 --cores 6-11
    bench/replica/run.py voter OLD_FOLDER PROGRAM --rounds 1 --rate=0 --answer-lag=5 --cores 6-11
    bench/replica/run.py successor FOLDER PROGRAM --rounds 1 --cores 12-27 --source-cores 28-31
    bench/replica/run.py restart FOLDER PROGRAM --rounds 1 --cores 12-27

The three sets of cores worked side by side, and shared the memory's bandwidth and the disk. A restart and a successor had 16 cores, and the restart's files were in the cache.
[On five busy cores](a-quicker-rebuild-and-restart.md) their ratios were x0.40 and x0.36. The rest ran one at a time:

    bench/slow_seat.py --build BUILD --attacks none --slow none --rate 60000 --seconds 55 --at 20 rebuild:2 --unchecked --rebuild-period 16m
    bench/thread_times.py --slowdown 3 BUILD
    bench/trial.py --replicas 7 --seconds 20 --rebuild-period 20s --check [--before attack:KIND:follower]

The whole cluster has four seats and 100 million new accounts, and its time is from the order to the first vote. The voting thread is timed at 120,000 requests a second, with clocks three times slower and 2 million accounts.
`trial.py` is each commit's own, with its built-in traffic. The other scripts are the new commit's.

## What was checked
- The voters' digests of results, headers, checkpoints and state were equal between old and new in every run.
- Every restart and successor reached the right header. Every successor caught up, and its checkpoints were right.
- All 24 runs at peak passed the audit, and every answer was checked against the model. Each had 6 to 8 rebuilds.
- No request went unanswered in any cluster.
- Of the voting thread's runs, only the new code's first was audited and checked. **The whole cluster's runs were not,** to save time. No lease ended in them, and no leader was deposed.

Not measured: `bench/slow_seat.py` with seven seats, hostile ones and a slow one.
