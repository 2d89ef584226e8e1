# Start the successor first, or kill first?

Topic: Rebuilds

**The problem.** Killing a replica before rebuilding it, as PBFT does, gets an intruder out a second or two sooner and needs no
overlap of hosts. But the seat is empty meanwhile, and counts among the f. Both orders are built: `up --kill-first`.

**Experiment.** 4 seats, 2 million accounts, 1,000 requests/s for 40 s, a period of 20 s, so six or seven rebuilds a run. "Silent"
is seat 3's replica and warden stopped throughout. The four clusters ran side by side on a 32-core machine that was overloaded
with other work (load average 75 to 90), so compare the rows with each other only. Three runs; every request was answered.

| Order | Another seat | Longest gap, ms | p99, ms | Start to first vote, s | Killed replicas resumed |
|---|---|---|---|---|---|
| Successor first | well | 323, 242, 281 | 295, 274, 274 | 1.8 to 2.2 | 0 |
| Successor first | silent | 340, 337, 302 | 344, 266, 238 | 1.9 to 2.3 | 0 |
| Kill first | well | 283, 251, 283 | 332, 233, 217 | 0.5 to 1.3 | 0 |
| Kill first | silent | 1130, 967, 820 | 1008, 999, 844 | 0.8 to 1.1 | every one |

Successor first includes 1.25 s of draining between the start and the first vote. Kill first drains before the start.

**Again at peak,** 30,000 a second for 25 s on a quiet machine (commit f406b5b, one run each), with `attack silent` on seat 1:

| Order | Another seat | Longest gap, ms | p99, ms | Start to first vote, s |
|---|---|---|---|---|
| Successor first | well | 74 | 105 | 2.2 |
| Successor first | silent | 99 | 116 | 2.2 |
| Kill first | well | 129 | 86 | 1.1 |
| Kill first | silent | 1,417 | 2,163 | 1.6 |

**What it shows.** With every other seat well, the order makes no difference that these runs can see. With one silent, killing
first loses the quorum, and that is worse than a pause: the handover is itself a request that needs a quorum, so the successor
can never be seated. Service came back only because the warden saw that too few seats served, and resumed the replica that it had
just killed. Had that disk been wiped first, the cluster would have stopped for good.

**Choice.** Successor first. Kill first remains as the path that a crash takes anyway.

**A wrong guess.** The gaps of about 300 ms ended just as the predecessor's wipe did, so the wipe was suspected of holding up
syncs. With the wipe put off by 2.5 s, leaders were still deposed some 60 ms after each handover, long before it.
