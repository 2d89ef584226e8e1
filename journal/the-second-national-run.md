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

## The voting thread and the executor, unloaded: 6e1291d9
[Ordering](cheap-ordering-between-sites.md) and [execution](a-cheap-executor.md) were then made cheaper, and gateways [hold fewer calls back](when-a-gateway-holds-calls-back.md). Each replica host now had a machine of 6 cores, which made 77 machines.
This is one run of 30 s at 120,000 a second, with nobody hostile. The hosts withheld 14% of the replicas' cores, where it had been 22%. So the gain is partly the layout's and the hosts'.

| ms | Before | Now: half of the load machines; 90%; the last | [The limit](time-at-full-size.md#the-limit) |
|---|---|---|---|
| p50 | 696 | 143; 195; 311 | 43 |
| p99 | 2,982 | 391; 713; 2,916 | 48 |

| Stage: mean, and that of the slowest 1%, in ms | Before | Now |
|---|---|---|
| Held back in the gateway, or at another door | 211; 1,984 | 0; 9 |
| Between gateway and door, both ways | 51; 50 | **41; 246** |
| In the door's queue | 46; 182 | 12; 20 |
| Between door and replica, both ways | 186; 957 | 24; 50 |
| Until it is proposed | 146; 196 | 44; 118 |
| Until it is locked and synced | 94; 87 | 28; 69 |
| Until it is decided | 62; 54 | 15; 20 |
| Execution and its queue | 72; 55 | 10; 31 |

| Share of the mean machine's cores, % | Computing | In the kernel | In the tunnel | Withheld | Idle | Its disk is busy |
|---|---|---|---|---|---|---|
| Replica, 6 cores | 24 | 13 | 6 | 14 | 42 | 18 |
| Door and vault, 5 | 23 | 16 | 11 | 12 | 38 | 8 |
| Door, 3 | 20 | 13 | 15 | 26 | 27 | 0 |
| Load, 4 | 20 | 12 | 12 | 18 | 38 | 0 |

The voting thread was 38% busy on the median machine, and the executor 28%. The last load machines were last because their own hosts starved them: the worst sent its requests 1.5 s late at p99.

## Twenty minutes on seven seats: 6e1291d9
The leader's seat and one at another site played eight attacks in turn. Every seat was rebuilt at least twice. **It missed by far:** p50 was 2.0 s, p99 352 s and the longest wait 570 s, and 1.1% were unanswered at the end.

| Attack | From second | The median second's p50; p99, in ms | The worst second's p99 |
|---|---|---|---|
| `slow-leader` | 0 | 152; 244 | 5,865 |
| `silent` | 180 | 168; 335 | 4,588 |
| `flood-carefully` | 420 | 397; 995 | 44,827 |
| `flood-steadily` | 660 | **Payments stopped for 75 s** | |
| `equivocate`, `slow-lanes`, `withhold-batches`, `slow-door` | 780 | The backlog of 9 million shrank, but never cleared | |

We read these causes from the threads' use, the logs, and the bytes on each replica's sockets, four times a second.

**1. One slow host is a third fault.** From second 440 one honest replica's host withheld over half of its cores, for minutes. With two seats hostile every block needed that replica, so the cluster ran at its speed.
When the attackers voted for a while, it fell behind instead. Then they stopped, and payments waited until it had fetched a checkpoint.

**2. Doors buried the replica that was behind.** It had no use for their newest batches, and dropped them. But it reported them missing, so each door sent all of them again on every beat.
It received 250 MB a second of those, against 25 to 100 of the checkpoint that it needed, and began that fetch four times. This was one more way in which lateness added work.
*Now a replica reports as missing only what it would keep.*

**3. A new voter stopped for a checkpoint.** Over 100 million accounts one is due every 30 s, and takes 14 s to write. A successor replays twice as fast, so it catches up with one unwritten.
When the next came due 4 s after a handover, execution seems to have stopped for 2 s, and with it the cluster. We saw the stop and the busy writer, but no log line says why it stopped.
*Now a voter may have three unwritten, and a successor still two.*

**4. A new replica checked signatures on two cores for 12 s.** Doors tell gateways of it along with their answers, at most 2,000 a second but eight at once. With longer slots the answers come in fewer lumps, so that had become 330 a second.
*Now it is 48 at once.* We had first blamed the successor's derivation of 60,000 tag keys, which in fact ends long before its handover.

**5. After the stop, history starved.** On one load machine, half of the gateways had a payment from around the stop that was never answered, though their later ones were. A quarter of its statements and a tenth of its resends went unanswered too.
Every vault used two cores for its store. We take those payments for ones that had to be looked up in history, and did not confirm it. This is [S370](bugs/s370-what-an-overload-still-breaks.md), and it set p99.

**6. A lease ended.** A rebuild took 95 s at the median, and one honest successor was not seated within the 120 s of slack. That is [R1440](bugs/r1440-an-overload-outlasts-a-short-slack.md), at a period of 8 minutes. Honest leaders were deposed too, while blocks waited for the slow replica.

## Twenty minutes on nine seats, with those three changes
Three seats stood at each of three sites, 10, 20 and 30 ms apart, on 91 machines. The attacks were the same, and every seat was rebuilt at least twice. The hosts withheld 14% of the running replicas' cores, against 10% in the run before.
**All 144 million requests were answered, and the backlog cleared. But p50 was 3.1 s, p99 68 s, p99.9 159 s and the longest wait 240 s.**

| Attack | From second | The median second's p50; p99, in ms | The worst second's p99 |
|---|---|---|---|
| `slow-leader` | 0 | 168; 312 | 2,818 |
| `silent` | 180 | 4,751; 15,008 | 31,719 |
| `flood-carefully` | 420 | 2,900; 6,029 | 19,530 |
| `flood-steadily` | 660 | 692; 2,068 | 22,806 |
| `equivocate` | 780 | 6,439; 23,855 | 43,516 |
| `slow-lanes` | 900 | 7,012; 15,303 | 66,847 |
| `withhold-batches` | 1,000 | 11,993; 74,973 | 111,673 |
| `slow-door` | 1,100 | 2,003; 5,865 | 108,003 |

A row also carries the backlog of the one before, so it says little about its own attack. Two things changed at once, the seats and the code, so neither's gain is known.

- **One spare was not enough.** From second 230 two honest replicas were slow together: one's host withheld half of its cores, and the other's executor took 70 to 80% of a core.
- **Honest leases ended eight times.** A rebuild took 99 s at the median, and the slack is 120. A replica whose lease ends is restarted on its own disk, and the one that we timed took 36 s to read it. That uses up the spare, so the next slow host holds everybody, and the next successor is later still.
  Payments stopped for 27 s and for 11 s, and six times for 4 or 5. We did not match each stop with its cause.
- 165 views were begun, against 107 on seven seats.
- An honest seat's replica and doors took about 3 cores, and 3.4 on seven seats, without a successor and the tunnels.

## At peak, on one machine, beside the last release
7164d066 and 161e15fe ran in turn on a quiet machine of 32 cores, three times each, with one compilation. The second was at ledger version 3. Every answer was checked.

    bench/across_sites.py --cores 32 --rate 30000 --gateways 6000 --rebuild-period 60s --segment-bits 16 --at 5 --seconds 25 --trigger attack:KIND

| Two of seven seats, ms | p50 before; now | p99 before | p99 now | The longest before; now |
|---|---|---|---|---|
| `silent` | 105; 109 | 178, 190, 299 | **291, 295, 299** | 1,019; 960 |
| `flood-carefully` | 130; 103 | 532, 631, 770 | 287, 356, 401 | 2,606; 1,006 |

**Beside silent seats it is worse.** In so short a run the attack's first seconds set p99, and from second 10 on the two are alike: 134 to 189 before, and 127 to 181 now.
The likely causes are [the wait at a door that has just fallen silent](bugs/s1971-a-busy-door-overstates-its-wait.md), and two changes of leader in place of one. [The first was it](just-after-doors-fall-silent.md), and has since been fixed.

## What was checked
**Neither long run lost a payment or gave a wrong answer.** The checker replayed both journals, of 134.7 and 132.5 million entries, and found all 290 million answers true.
The audit had replayed each journal without a complaint. But it gave no verdict: we stopped it while it read the live balances, of which it gets under 1 MB a second between sites.

## What stands in the way
- **A rebuild at this rate nearly fills the slack.** A successor spends 20 to 25 s on fetching, and then replays only about twice as fast as the cluster runs, since it must write every checkpoint on its way. It should be able to skip those that no voter will ask for. [Later measurements](a-successor-skips-a-checkpoint.md) found less to gain there.
- **A host at half speed cannot execute 120,000 a second.** The executor takes 30 to 45% of a whole core, and most while a checkpoint is written, which is half of the time. One replica's took 70 to 80% on a host that withheld nothing: `malloc` and the kept calls led its profile.
- **A checkpoint writes every account,** though about a twentieth have changed. That takes 70% of a core, bounds a successor's replay, and is sent to the vault and to each successor.
- **Looking up history has no capacity to spare** once a backlog makes every look-up an old one.
