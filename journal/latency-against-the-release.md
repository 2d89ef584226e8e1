# Latency against the release, after the new ordering

Topic: Checking and measuring

**Every target for p99 is missed, and four of six cases are slower than 607c68a6.**

`bench/latency.py CASES --seconds 20 --rebuild-period 20s --check` ran for 607c68a6 and 821cc045 in turn, three times, on 32 quiet EPYC cores with one disk. Every request was answered and checked.
Only 821cc045 has witnesses and format 2. Waits are in ms. p99 is given for each run, and the other waits as medians.

| Seats, attack | p50 | p99 at 607c68a6 | p99 at 821cc045 | Ratio; target | Longest wait | Changes of leader in each run |
|---|---|---|---|---|---|---|
| 4 | 10.1, now 8.2 | 17.7, 17.2, 19.2 | 19.7, 21.0, 17.9 | **1.11**; 0.5 | 40, now 87 | 0; now 2, 3, 1 |
| 7 | 20.2, now 17.2 | 43.0, 41.0, 39.9 | 37.9, 38.4, 43.5 | 0.94; 0.5 | 84, now 146 | 0 |
| 4, one silent | 10.5, now 10.2 | 19.2, 19.2, 19.7 | 31.0, 27.4, 30.2 | **1.57**; 0.5 | 388, now 105 | 0 |
| 7, two silent | 21.5, now 23.3 | 53.8, 43.5, 46.1 | 55.3, 57.3, 112.6 | **1.24**; 0.5 | 461, now 261 | 0 |
| 4, `flood` | 12.3, now 10.8 | 36.4, 27.6, 27.9 | 46.6, 28.9, 46.6 | **1.67**; 0.4 | 384, now 171 | 1, 0, 1; now 4, 0, 4 |
| 7, `flood` | 36.9, now 36.4 | 258, 209, 229 | 135, 186, 256 | 0.81; 0.25 | 551, now 626 | 4, 5, 4; now 2, 2, 1 |

## What misled us
Each step was timed in runs of a few seconds without rebuilds, where p99 at four seats fell from 17 to about 13: see [sockets](sockets-on-the-voting-thread.md), [slots](ordering-on-slots.md) and
[the protocol](prepares-promise-the-disk.md). The protocol lowered p50 by about 1 ms there, and did not lower p99. Format 2 was never timed by itself. So this table does not say which change costs what through rebuilds.

## Before and after the protocol
The same runs, unchecked and with one compilation in all seats, compared f77c37e2 (format 2, sockets and slots) with 04d85306 (the protocol, and later changes to doors and floods). These are p99 at four seats.
The host withheld a core in the first run.

| | f77c37e2 | 04d85306 |
|---|---|---|
| No attacker, beside `bench/tail.py` | 22.8, 20.7, 18.4 | 25.3, 18.9, 19.2 |
| One silent | 36.4, 23.8, 20.2 | 26.9, 28.9, 27.6 |
| One silent, disks in memory | 20.5, 18.2, 13.6 | 15.7, 14.7, 13.3 |

So the protocol has not beaten the step before it on one disk, and has not been timed between sites. Beside a silent seat, the disk is half of its p99.
Both changes of leader with no attacker came under the protocol, from the rule `late_proposal`. In all six traces, gateways' handshakes rose more than any other threads' work in the slowest tenth, to a core at each end.

## Where the tail came from, before the protocol
`bench/tail.py`, one run of 36 s each, with a rebuild period of 40 s:
- With the disks in memory, p99 was [a quarter to a third lower](log-writes.md#writing-over-old-files). With f seats silent, every sync of every other seat and of its witnesses is on the path, which may be why those rows are worst. That is a guess.
- At seven seats, vaults took 1.3 cores in the slowest tenth of the time, and 0.02 in the calm half. All seats fetched, hashed and checked each new segment at once. They now [take turns](taking-turns-at-a-segment.md), which has not been timed by itself.
- Next came the handshakes of gateways that leave a replaced door (up to 1.4 cores at each end), a successor's checkpoint, and the load's bursts. Nothing was done about those.
- On average 5 to 15 threads waited for a core even in calm moments, with a third or more of the machine idle.
