# What hostile seats cost at peak
Topic: Checking and measuring

All figures are from 32 EPYC cores with the load generator and one disk, at 30,000 transfers a second, without rebuilds or an audit. Times are p50 / p99 in ms. `bench/latency.py 4:flood 7:silent` runs such cases.

## The wait of 390 ms
Beside a silent or flooding seat, the longest wait was about 390 ms in nearly every run. We first suspected the 360 ms that an overdrawn dial budget waits. But the timeline put the wait in the first two seconds,
and it was there at four seats too, where no further seat is ever dialled.

A gateway took the time of its quickest dial as the latency of a door that had not answered yet. When 6,000 gateways start together, dials queue for a tenth of a second or more, so the timeout began at its ceiling of 250 ms.
A second request at the same silent door then waited 125 ms more for the hedge's verdict, and 15 for its answer.

| Option | Verdict |
|---|---|
| Lower the ceiling | No: a slow cluster needs it |
| Take the primary's score as the guess for other doors | No: a slow door could then stretch its own timeout |
| Let the first answers outweigh the guess quickly | Dropped: in the simulated overload it raised the sends for each request to 1.31, past the limit of 1.3. The runs below still had it, beside the cap |
| **Cap the guess at 5(f+1) ms** | Chosen. A distant gateway may hedge its first few requests needlessly, within its budget |

The wait before dialling past two silent doors had the same flaw, since it began at 320 ms. It is now capped at 80f ms.

| Longest wait under `flood`, three runs | Before | After |
|---|---|---|
| 4 seats | 331 to 390 | 81 to 104 |
| 7 seats | 415 to 426 | 154 to 227 |

## What `flood` costs
It changes tactic each second, so the timeline tells the tactics apart. We had expected its full batches to be worst, and planned to tighten the lanes' shares. They were the mildest.
With [sockets on the voting thread](sockets-on-the-voting-thread.md), at seven seats, the mean of each 100 ms window's p99 was:

| Tactic | Median of three runs | Where a profile showed the extra CPU |
|---|---|---|
| Full batches, three kinds | 30 to 36 | |
| Fetches and look-ups | 79 | Reading history for the attacker: 3.9 cores. Carrying it: 2.7 |
| False signatures | 39 | Mostly the backlog of fetches |
| The largest messages | 53 | Carrying and decoding them: 4.3 cores, at both ends together |
| Small messages; connections | 31; 38 | Handshakes: 3.1 cores |

So the paces protected each thread, but not the machine. Changed:
- Bulk data that was not asked for is read at 10 MB/s from a replica, down from 43 to 60. A seat's doors get 20 on their bulk connections, down from 160, and no frame longer than a batch.
- A look-up by another seat's replica costs 5f times as much of its allowance, as copying already did. A seat whose own vault is down therefore gets 4,000/f chunks a second from each other vault, down from 20,000.
- The voting thread decodes only 10 MB/s for a seat. `flood` does not try this, but batches just under 64 KiB at the doors' pace would by arithmetic have taken half of that thread.

These were not timed apart from the new ordering, and the runs below show no gain from them in p99.

## Ranking
With the ordering that syncs batches beside the proposal, and doors that still read every 400 us. One run of 7 s each, or three of 8 s for `flood`. So short a run gives much weight to each gateway's finding out its door.

| Attack, by f followers unless said | 4 seats | 7 seats | Longest wait, 4 / 7 |
|---|---|---|---|
| None (median of three) | 6.5 / 13.6 | 10.9 / 24.1 | 63 / 93 |
| `flood` (median; the worst p99 was 38 and 97) | 9.1 / 23.8 | 20.2 / 82.9 | 87 / 206 |
| `slow-lanes`, as leader | 7.4 / 52.2 | | 111 |
| `withhold-batches` | | 19.2 / 52.2 | 166 |
| `equivocate` | 9.6 / 21.8 | 21.5 / 51.7 | 86 / 138 |
| `silent` | 9.3 / 24.3 | 17.9 / 46.6 | 74 / 141 |
| `rival-batches` | 6.8 / 15.0 | 15.5 / 46.6 | 76 / 152 |
| `spoil-tags` | 7.7 / 22.3 | 19.2 / 44.5 | 65 / 101 |
| `starve`, as leader | 7.7 / 21.8 | 14.5 / 44.5 | 66 / 115 |
| `slow-leader`, as leader | 14.2 / 20.7 | 24.8 / 36.9 | 74 / 117 |
| `slow-door` | 8.0 / 26.6 | 15.0 / 31.7 | 74 / 117 |
| `garbage` | 7.2 / 23.6 | 10.6 / 20.0 | 85 / 129 |
| `censor` | 7.2 / 18.7 | 11.1 / 20.2 | 86 / 119 |
| `mint` | 7.6 / 13.4 | 10.9 / 23.8 | 74 / 110 |
| `lie` | 6.4 / 13.3 | 10.4 / 21.5 | 98 / 106 |
| `destroy` | | 10.2 / 18.4 | 88 |
| `exhaust-processors` | 6.5 / 11.4 | | 61 |

The other kinds were not run at peak.

`slow-door` holds answers for 85% of the gateways' shortest timeout. Lowering that constant would improve its row, but only by weakening the attack: a door could still hold answers for three times the usual latency. So it stays.

What did change is how soon its victims leave. A slow answer moved the door's score by an eighth, and a canary went with every fourth request, so each victim had about twelve slow answers.
Now one slow answer earns a canary with the next request, while the warm door is untried or winning. In `Challenges` of `unit_client` that leaves three slow answers, and costs a slow cluster one canary for each gateway.

[Shunning and budgets](shunning-and-budgets.md) has what was done about `flood` next.
