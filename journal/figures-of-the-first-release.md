# The figures of release 0.1.0

Topic: Checking and measuring

These are the first release's results against its own targets. [Performance](../docs/performance.md) has today's.

**Peak** is 30,000 requests a second, open loop, from 6,000 gateways with their own keys and connections, over 2 million
accounts. A few accounts and gateways are far busier than the rest, each second has a burst at twice the rate, and 8% of the
requests are reads, statements or resends. Signatures, TLS and syncs are on. Waits are in ms, from when a request was due until its
answer is verified.

Unless said, there are four replicas on one virtual machine, the load generator included. No run was dropped or repeated, and Keelhold
answered every request in every run. In single runs, take differences under 30% as noise.

| Machine | Commit | |
|---|---|---|
| 32 cores of an AMD EPYC | 6ef611a, unless said | Quiet: the host withheld 0.02 to 0.08 cores, on average over 3 to 8 minutes |
| 30 cores of an Intel Xeon, **marked †** | 0bdf209, which is older | Slower (p99 at peak was 27, against 14), and shared with a small test suite and at times with builds |

Fixes to the warden (528c319) and to gateways at seven or more seats (7a2fdcb), and a small change to the `garbage` attack (dbb69b7), came after these runs.
Each run's figures and plots, and the suite that made them, are in commit 607c68a6, under `docs/measured` and `bench`.

All of this page is older than door processes. [The journal](what-door-processes-cost.md) has what those cost at peak.

## Against the targets
Of three runs, the median is given, and the worst in brackets. Under attack, each figure is the worst of all cases. Misses are bold.

| | Target | Measured | Runs |
|---|---|---|---|
| Peak, every seat rebuilt in 40 s | p99 25, p99.9 250, max 2,000 | 17.7 (20.2), 24 (28), 44 (53) | 3 |
| The same, 7 replicas | the same | **38 (41)**, 83 (156), 170 (254) | 3 |
| One of 4 seats hostile, through rebuilds | p99 50, p99.9 250, max 2,000; worst gateway's p99 100 | 36, 117, 249; 41 | 28 cases, once |
| Two of 7 seats colluding | the same | **178, 319**, 622; **365** | 28 cases, once |
| One member's gateways hostile | the same | 27, 42, 71; 35 | 6 cases, once |
| Longest gap in a handover | 50 | 48; in the runs at peak 16 (**68**) | 1; 6 |
| Leader killed, paused, cut off: longest gap | 500 | 86, 113, 110 | 1 each |
| Leader lost in a handover | 1.5 sends a request; backlog gone in 2 s | 1.05; no backlog | 1 |
| 240,000 a second for 10 s, before [a seat was held to 50,000](bugs/s6-doors-raise-each-others-share.md) | 80% of the highest rate settles; then back to normal | 238,000 (237,000) a second; backlog gone in 0.1 s (0.1); max 349 (397) | 3 |
| Highest rate at a p99 of 50 | 120,000 a second | **90,000**, at 33 (45); 120,000 at 65 (79) | 3 each |
| Highest rate in batches of 500 | 500,000 a second | 500,000 at a p99 of 28 (31); 1,000,000 at 213 (219) | 3 each |
| A successor's start to its first vote | 10 s (aim: 2) | 5.2 (5.3); at most 6.6 with hostile seats; 6.5 with 5 GB of history † | 3; 56; 1 |
| A replica's memory | 1 GB; 1.5 GB in a flood | 200 (207) MB, at 7 replicas 224 (224); at most 266 in floods and overload | 3 each; 8 |
| 180 GB for an hour, one seat hostile, commit a039ca9 | all rebuilt within 20 minutes; p99 100 | every time; 94 | 1 |
| Three sites, commit 74b4dfa | p99 150 | 109 (120) | 3 |

The runs at peak, of lost leaders and of hostile seats were audited, and every answer was checked against a separate model. With f+1 seats
stopped for 3 s, answers stopped for 3.07 s and none was wrong.

**A hostile leader was often deposed:** the leader changed under `silent`, `slow-lanes`, `censor`, `equivocate`, `flood`, `garbage` and `destroy`, and at 7 replicas also
under `starve` and `retired-keys`. The seat stays hostile, but those figures may not be of a hostile leader throughout. `slow-leader` kept the lead, at a p99 of 17, and 28 at 7 replicas.

Simulated gateways share only a cache of verified block headers. At peak the load generator takes 4 to 5 cores, and in the nine runs against the baseline it sent
at most 13 ms late. [At higher rates it matters more](../docs/internals/cost.md#is-the-load-generator-the-limit).

## Against the baseline
[The baseline's](baseline.md) three cases, at 4177454 and at cb816e6 (6ef611a but for a comment) in turn, three times each.
The host withheld 0.5 cores in the first round at cb816e6, which gave its three worst figures, and at most 0.13 otherwise.

| `bench/trial.py` | Baseline's p99 | Now | Ratio | Replicas' cores |
|---|---|---|---|---|
| `--seconds 10` | 336 (397) | 13.7 (14.1) | 1/25 | 12.4, now 6.1 |
| `--seconds 10 --replicas 7` | 1,458 (1,589) | 25.1 (31.0) | 1/58 | 17.8, now 10.6 |
| `--seconds 15 --rebuild-period 20s` | 260 (381) | 19.5 (20.5) | 1/13 | 13.2, now 6.9 |

One figure grew: a successor voted after 2.3 s then, and after 3.9 now. Both include the time in which gateways leave its predecessor.

## Beside PostgreSQL and etcd †
One run of 15 s each. [They promise other things](../docs/internals/benchmarks.md#postgresql-and-etcd), and here they use neither TLS nor signatures.

| | Offered the peak: answers a second, p99 | The best closed loop tried |
|---|---|---|
| Keelhold | 30,000, 27 | |
| PostgreSQL 15, synchronous standby | 12,600, 8,490 | 22,900, 11; without busy accounts 24,800, 30 |
| etcd 3.4, transfers | 2,350, 13,700 | 3,970, 71 |
| etcd, puts alone | 10,700, 7,130 | 12,000, 293 |

## Growth †
At peak, with two rebuilds, one run each.

| | 4 replicas | 7 | 10 | 13 | 20 million accounts | 60,000 gateways, 10 replicas | 5 GB of history |
|---|---|---|---|---|---|---|---|
| p99 | 26 | 51 | 117 | 166 | 33 | 303 | 29 |
| A replica, MB | 193 | 205 | 209 | 226 | 977 | 410 | 238 |
| First vote, s | 6.4 | 7.0 | 7.8 | 5.5 | 9.5 | 9.0 | 6.5 |

Twenty million accounts are close to the limits on both memory and the first vote. Other shapes of traffic gave a p99 of 30 (one hot account), 35 (reads),
52 (payroll files), 158 (bursts after idleness) and 13 (a quiet night).

## What falls short
- **Seven replicas miss 25 ms.** They and the load share the cores and one disk. On 22 cores of a busier machine, [the disk was a fifth to a half of the wait](a-flooding-peer.md#two-of-seven),
  and the rest was processor time. At bb65788 three runs gave 33 (37), so there is no gain here.
- **With two of seven seats colluding, 8 of 28 attacks miss 50 ms,** and in four of them a gateway's p99 passes 100. The worst are by followers: `equivocate` 178
  (95 at 0bdf209), `flood` 139 (291) and `destroy` 73 (63). The other five stay within 56. Under `flood`, [the thread that votes waits for a core](a-flooding-peer.md#two-of-seven).
  Under `equivocate` the leader changed 7 times, and the cause was not traced.
- **Seven seats on separate machines miss too.** Two runs gave a p99 of 80 and 67 with no attacker, and 453 and 330 under `flood`, with one wait of 2.6 s. So shared cores are not the whole cause there.
  After a pause of all seats, two that censor kept a few gateways waiting for 8 s. Such waits are [gone in simulation](choosing-a-door.md), and were not measured again there.
- **Stolen gateways that send only single transfers won** when these figures were taken: p99 229 ms, in [one run on a busier machine](a-flooding-member.md#what-is-left). The table's six attacks do not include that one.
  The [quotas](one-quota.md) that have come since were timed only in a model.
- **Honest leaders are deposed when processor time is short:** 4 to 7 times in the surge or at a million a second, and 13 times in 20 s of bursts after idleness †.
  A burst is over before [the bound on every block](watching-the-leader.md#bursts-with-too-few-processors) has followed it.
- **One run at peak had a gap of 68 ms,** at 7 replicas and with three changes of leader. Whether a handover caused it is not known. The other five stayed within 22.
  The run of handovers alone only just met its 50.
- **Single transfers: the limit is the machine.** A call [cost](../docs/internals/cost.md) 175 us of processor time at 262d228, half of it in the gateways, so at 120,000 a second each
  burst asks for 42 of the 32 cores ([what was tried](highest-rate.md)). One of the three runs at that rate met the target, at 45. No rate between 90,000 and 120,000 was run.
- **The surge hardly overloads the cluster:** nearly all of it settles as it comes, at a p99 of about 210 ms. [A surge of 340,000 a second](look-ups-after-a-surge.md) was run only once, on a busier machine.
- **A first vote misses the aim of 2 s.** Up to three seconds of it are given to gateways, to leave the predecessor.

Memory over a long time was not measured at these commits. In the hour at full size it stayed within 289 MB.

## The drills †
One run each of [the three drills](../docs/internals/drills.md), with every answer checked.

**History that cannot be fetched in time.** Answers stopped for 22 s without the defence, and for at most 45 ms with it.

![](drills/history.png)

**The leader just under its timeout.** p99 was 860 ms with the fixed timeout, 28 s as in plain PBFT, and 23 ms in Keelhold, where the attacker kept the lead.

![](drills/slow-leader.png)

**A rebuild that overlaps a leader change.** p99 was 118 ms in Keelhold, with 1.07 sends a request, and 631 ms with the fixed timeout. **The impatient gateways caused no collapse in this run:**
30 cores had room to absorb them (1.23 sends a request, p99 573 ms, longest wait 2.3 s). Nor did a stall of 3 s cause one. The drill leaves two defences in place:
gateways [share signatures](overload.md) in a backlog, and a door ignores a copy of a request that it has. On 20 busy cores, at an older commit, there was a collapse: 13,100 answers
a second, 3.95 sends a request, and a gap of 23 s. Part of that may have been [endless dialling](free-rides.md), which has since been mended.

![](drills/storm.png)
