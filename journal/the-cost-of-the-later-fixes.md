# What the fixes since 87b95cb8 cost

Topic: Checking and measuring

At peak, with nobody hostile, the median p99 went from 15.0 to 15.5 ms with four seats, and from 25.3 to 28.2 ms with seven. The ranges overlap, so either may be chance. The disks take 5 to 7% more.
[An earlier page](what-the-fixes-cost.md) has the first release's fixes.

## Method
87b95cb8 and b2c66d52 took turns, five times each, on 32 EPYC cores with nothing else running:

    bench/measure.py latency/4 latency/7 --runs 1

Every request was answered, and the audit and the checker passed. Times are in ms.

| Seats | Commit | p99 of each run | Median p50 | Longest wait | Median MB/s written |
|---|---|---|---|---|---|
| 4 | 87b95cb8 | 21.0, 17.2, 15.0, 13.6, 13.8 | 8.3 | 95 | 147 |
| | b2c66d52 | 42.0, 15.5, 15.7, 14.0, 13.8 | 8.3 | 107 | 158 |
| 7 | 87b95cb8 | 90.1, 29.7, 25.3, 23.0, 24.3 | 12.8 | 202 | 260 |
| | b2c66d52 | 95.2, 32.5, 25.3, 26.4, 28.2 | 12.9 | 214 | 274 |

The first run of each row is its worst. The machine's host withheld 0.9 to 3.5 cores in those, and at most 0.1 in the others. We did not trace the further writes.

## A leader that was not deposed
Every run of b2c66d52 reported one deposed leader, and none of 87b95cb8 did. A new cluster shows that count before any load: [the roll call](../docs/internals/restored-seats.md) at a founding changes the view once.
The benchmark now counts from the start of its load.

## Availability
That is where the fixes cost most. See [the roll call's price](bugs/w720-two-restored-seats-lose-a-transfer.md).
