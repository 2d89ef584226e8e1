# The second national run
Topic: Checking and measuring

## The questions
[Short runs](time-at-full-size.md) carry 120,000 a second across four sites, which one machine cannot offer. They leave these open:

1. What do a burst of 180,000, the loss of a site and the loss of all power cost at that rate? Only separate disks really drop unsynced writes.
2. On what do the voting thread and the executor spend their time there, with 100 million accounts and a tunnel?
3. How much of the wait was the tunnels'? They have one thread on each machine, so the load now has 28 machines in place of 16, and a seat three doors in place of two.
4. Does it hold for 20 minutes, through rebuilds and changing attacks, on seven seats and on nine?

## Faults and profiles: ba75aecf
Seven seats on four sites, on 63 machines, with 100 million accounts, 60,000 gateways, ledger version 3 and a period of 8 minutes. A seat's three replica hosts shared one machine of 8 cores.
Each column is one run at 120,000 a second, and its waits are the median load machine's, in ms.

| | No fault, 40 s | `flood-carefully` in two seats, 45 s | Two seats' site cut off for 35 s of 90 | 180,000 for 60 s of 85 | Power cut at 36 s of 100 |
|---|---|---|---|---|---|
| Answered, 30 s after the load | all | all | all | all | 82% |
| p50 | 696 | 1,262 | 3,047 | 4,456 | 32,000 |
| p99 | 2,982 | 3,867 | 13,631 | 23,200 | 89,000 |
| The longest, of all machines | 8,771 | 13,306 | 37,722 | 56,318 | 95,760 |
| Withheld from the replicas' machines | 22% | 16% | 12% | 12% | |

**Nothing was lost, and no answer was wrong.** The five runs made one journal of 41.4 million entries. It was audited, with one member's balances, and the checker found all 44.7 million answers true.

**The same code had given a p99 of 659 ms** on hosts that withheld 3%, with two doors a seat. The tunnels were now only half busy, and the leg between gateway and door took 50 ms as before. So the tunnels were not the limit. The replicas had no slack.

| Thread | Busy | On what, on the leader |
|---|---|---|
| Voting | 66 to 87% | System calls 15% (44% on one host), copies 9, `malloc` 9, SHA-256 7.5, AES-GCM 7.3, history queries 6, requests' tags 5, listing lanes 3.5 |
| Executor | 52 to 68%; 78% in the burst | SHA-256 19%, waiting for accounts' rows 12, `malloc` 11, kept calls 8, decoding 6 |

Neither profile has a peak, so no single fix halves either. A request waited 186 ms between door and replica, where the wire takes 3: it lay in a socket until the voting thread came round.

### The faults
- **The burst** ran at the executor's limit, about 170,000 a second. The median request waited 4 s, and the slowest 1% waited 20 s in their own gateways: a busy gateway got one window of rows for each round trip.
- **The lost site** stopped answers for about 3 s, and again at each of the two handovers that fell into the outage. With five seats left every replica is needed, and the slowest was seconds behind. So blocks stayed undecided, and honest leaders were deposed at least four times.
- **A successor is ready when it is within 32 blocks,** and in an overload those are 5 s of work. It voted 0.1 s after most handovers, but 1 to 5 s after four of thirteen. While f seats are away or hostile, the cluster waits for it.
- **After the power cut** replicas took 36 to 46 s to load their checkpoints and replay their logs. The full rate was answered again 53 s after the cut. Six seats then rebuilt at once, as each does after a restart, and the backlog of 6 million cleared slowly.
- **A rebuild took 30 to 80 s,** and its turn comes every 69 s. So a successor nearly always shared a machine and a tunnel with a voter, which no real seat would do. The long runs give each replica host a machine.

### The hosts' stalls, in the simulator
On the busiest replica machines each processor stood still for 5 ms or more about three times a second: for 7 ms at the median, and at most 56. That is a tenth of what the host withheld, so the rest came in shorter pieces.
`keelhold-national --busy SEATS` now plays such hosts. These are runs of 15 s, in ms:

| Seven seats | p50; p99 | The floor |
|---|---|---|
| No fault | 51; 62 | 41; 46 |
| The leader's hosts and another seat's are busy | 53; 70 | 41; 52 |
| Two seats are silent | 65; 84 | 53; 63 |
| Both | 69; 90 | 56; 73 |

No leader was deposed. **So the stalls themselves cost under 10 ms.** The seconds come from queues in front of threads that then have too little time, and the simulator does not count processor time.
